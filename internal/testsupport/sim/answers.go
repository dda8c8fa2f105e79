package sim

import (
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/tools/keymodel"
)

const checkerTimeout = 20 * time.Second

func (a *attempt) noteSubmission() {
	a.oldestState = len(a.operation.key.states) - 1
	a.operation.addAttemptBalance(1)
}

// addAttemptBalance checks that each log entry of a write comes from an attempt that was not refused.
func (o *operation) addAttemptBalance(delta int) {
	if o.attemptBalance += delta; o.attemptBalance < 0 {
		failf("request %v has more log entries than attempts that were not refused", o.command.RequestID)
	}
}

// handleAnswer checks a response against the committed log.
func (c *cluster) handleAnswer(responder *process, answered *attempt, result *command.Result) {
	if c.isOracleOff || answered.isRouteProbe {
		answered.onAnswer(result)
		return
	}
	subject := answered.operation
	if c.retainedWrites[subject.command.RequestID].isCanceledAfterExpiry(&subject.command, result) {
		result = &command.Result{Status: command.StatusExpired} // the models have no entry of such a write
	}
	kind, actual := subject.command.Kind, extractOutcome(subject.command.Kind, result)
	c.hashEvent([]byte{byte(actual.status), byte(actual.version), byte(actual.balance)})
	c.count(answerCountNames[result.Status])
	if c.trace != nil {
		c.tracef("shard %d %s answers %v %s #%d: %+v %s", subject.key.shard.id, responder.name, kind, subject.key.name, subject.invokedAt, actual, result.Message)
	}
	switch {
	case result.Status == command.StatusReused && hasOtherArguments(&subject.command):
	case result.Status == command.StatusReused:
		failf("%s reports that request %v was reused", responder.name, subject.command.RequestID)
	case result.Status == command.StatusExpired:
		subject.key.shard.checkExpiredAnswer(subject)
	case result.Status == command.StatusUnknown:
	case result.Status == command.StatusInvalid && subject.command.HasIdempotencyKey():
		c.count("undated write refused")
		subject.addAttemptBalance(-1)
	case !result.Status.IsDefinite():
		subject.addAttemptBalance(-1)
	default:
		c.checkDefiniteAnswer(responder.name, subject, answered.oldestState, result)
	}
	answered.onAnswer(result)
}

// checkDefiniteAnswer checks and records a result. oldestState is as in attempt.
func (c *cluster) checkDefiniteAnswer(responderName string, subject *operation, oldestState int, result *command.Result) {
	actual := extractOutcome(subject.command.Kind, result)
	switch {
	case subject.isBaseRead():
		return
	case subject.checkAnswer != nil:
		subject.checkAnswer(result)
	case subject.isCanceled && slices.Contains(subject.replayedOutcomes, actual):
		return
	case subject.command.Kind.IsRead():
		allowed := subject.key.states[oldestState:]
		if !slices.ContainsFunc(allowed, func(state keymodel.State) bool {
			_, predicted := predictOutcome(state, &subject.command, 0)
			return predicted == actual
		}) {
			failf("shard %d: %s answered read #%d of %s with %+v, expected one of %+v",
				subject.key.shard.id, responderName, subject.invokedAt, subject.key.name, actual, allowed)
		}
	case subject.committedAt == 0:
		failf("%s acknowledged request %v, which is not committed", responderName, subject.command.RequestID)
	case slices.Contains(subject.replayedOutcomes, actual):
		c.count("replayed rejection")
		actual = subject.committedOutcome
	case actual != subject.committedOutcome:
		failf("%s answered request %v with %+v, expected %+v", responderName, subject.command.RequestID, actual, subject.committedOutcome)
	}
	if subject.answeredAt == 0 {
		subject.answeredAt, subject.answeredOutcome, subject.key.seenVersion = c.takeTimestamp(), actual, actual.version
	}
}

var answerCountNames = buildStatusCountNames("answer: ")

func buildStatusCountNames(prefix string) (names [command.StatusUnknown + 1]string) {
	for status := range names {
		names[status] = prefix + command.Status(status).String()
	}
	return names
}

// checkLinearizability checks what the clients saw. It narrows each write to the instant of its commit,
// which lies between its invocation and its answer. That only makes the check stricter, and keeps the
// search linear: a stalled shard leaves dozens of writes open at once.
func (c *cluster) checkLinearizability() {
	histories := map[*key][]keymodel.Operation{}
	for _, recorded := range c.operations {
		entry := keymodel.Operation{
			Request: convertRequest(&recorded.command), Response: recorded.answeredOutcome.convertToResponse(), Call: recorded.invokedAt, Return: recorded.answeredAt,
		}
		if recorded.command.Kind.IsWrite() {
			entry.Call, entry.Return = recorded.committedAt, recorded.committedAt
		}
		if recorded.answeredAt == 0 {
			entry.Response = recorded.committedOutcome.convertToResponse()
		}
		if entry.Return != 0 {
			histories[recorded.key] = append(histories[recorded.key], entry)
		}
	}
	for _, checked := range c.keys {
		if err := keymodel.Check(histories[checked], checkerTimeout); err != nil {
			failf("the linearizability check of %d operations on %s failed: %v", len(histories[checked]), checked.name, err)
		}
	}
}
