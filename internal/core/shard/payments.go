package shard

// The leader's part in the payments of package ledger. A write that needs votes leaves the write path at the point
// where it would be proposed, and enters it again with them, so that every check of the leader holds at its commit point.

import (
	"time"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/coordinator"
	"bunting.example/wqkv/internal/core/ledger"
	"bunting.example/wqkv/internal/core/quorum"
)

// paymentLeader lasts for one term.
type paymentLeader struct {
	// coordinator is nil until the term's first payment, decision or posting.
	coordinator *coordinator.Coordinator[paymentCaller]
	// isDefaultAssetLogged means that this leader's log has a SetDefaultAsset.
	isDefaultAssetLogged bool
	// areInheritedMarked means that this leader has applied its first entry; see markInheritedPayments.
	areInheritedMarked bool
	conversions        conversions
}

// paymentCaller is a request that waits for other shards.
type paymentCaller struct {
	request
	kind command.Kind
}

func (s *Shard) getLedger() *ledger.State { return s.machine.getPayments().GetLedger() }

// getCoordinator requires that the replica leads.
func (s *Shard) getCoordinator() *coordinator.Coordinator[paymentCaller] {
	if s.payments.coordinator == nil {
		s.payments.coordinator = coordinator.New((*coordinatorHost)(s), &s.env.Payments)
	}
	return s.payments.coordinator
}

func (s *Shard) isCoordinatorIdle() bool {
	return s.payments.coordinator == nil || s.payments.coordinator.IsIdle()
}

func (s *Shard) hasCoordinatorWork() bool {
	state := s.getLedger()
	return !s.isCoordinatorIdle() || state.CountDecisions()+state.CountPendingPostings() > 0 && !s.machine.getStore().IsRestoring()
}

func (s *Shard) tickCoordinator() {
	if s.hasCoordinatorWork() && s.env.DataShardCount > 0 {
		s.getCoordinator().Tick(s.machine.getStore().ConvertToVersion(s.GetAppliedIndex() + 1))
	}
}

// CompletePaymentStep takes the result of a step that this shard has sent, in any term.
func (s *Shard) CompletePaymentStep(result *coordinator.StepResult) {
	if s.payments.coordinator != nil {
		s.payments.coordinator.CompleteStep(result)
	}
}

func (s *Shard) abandonPayments() {
	abandoned := s.payments.coordinator
	s.payments = paymentLeader{}
	if abandoned != nil {
		abandoned.Abandon()
	}
}

// proposeDefaultAsset logs the setting if this replica leads and the shard lacks it. It precedes each write.
func (s *Shard) proposeDefaultAsset() {
	if s.env.Settings.DefaultAsset == "" || s.payments.isDefaultAssetLogged || !s.IsLeader() || s.GetShard() == quorum.SystemShard {
		return
	}
	if s.getVersion() < protocol.Version6 || !s.canProposeChange() {
		return
	}
	s.payments.isDefaultAssetLogged = true
	if !s.getLedger().HasDefaultAsset() {
		s.replica.Propose(new(command.BuildSetDefaultAsset(s.env.Settings.DefaultAsset)).AppendTo(nil))
	}
}

// needsDecision reports whether write is a Transfer or a Capture that no link may carry, by the applied state.
func (s *Shard) needsDecision(write *command.Command, keyHash uint64) bool {
	return (write.Kind == command.Transfer || write.Kind == command.Capture) &&
		(len(write.Votes) > 0 || s.isConverting(keyHash) || !s.machine.getPayments().UsesLink(write, keyHash) || s.exceedsLinkLimit(write))
}

// routeToDecision proposes write, whose encoding is body, unless it first needs votes.
func (s *Shard) routeToDecision(admitted request, write *command.Command, body []byte) {
	if !s.startAttempt(admitted, write, command.PeekCheck(body)) {
		s.proposeWrite(admitted, body)
	}
}

// startAttempt reports whether it has taken admitted, because write lacks votes that it needs.
// If the applied state misjudges that, the store refuses the entry without effect, and the write is routed again.
func (s *Shard) startAttempt(admitted request, write *command.Command, check command.Check) bool {
	if len(write.Votes) > 0 {
		return false
	}
	var plan ledger.Plan
	if !s.machine.getPayments().PlanAttempt(write, admitted.keyHash, check, &plan) {
		return false
	}
	if s.refuseOverloadingAttempt(admitted, write.Kind, &plan) {
		return true
	}
	s.getCoordinator().StartAttempt(paymentCaller{admitted, write.Kind}, encodeChecked(write, check), &plan, s.env.Host.GetAnchorBootID())
	return true
}

func getAttemptID(write *command.Command) command.AttemptID {
	reader := codec.NewReader(write.Votes)
	return command.ReadVotes(&reader).AttemptID
}

func (s *Shard) isAttemptRunning(id command.AttemptID) bool {
	return s.payments.coordinator != nil && s.payments.coordinator.IsRunning(id)
}

// dropEndedVotes removes the votes of an attempt that has ended from write, and returns its encoding, which was body.
// An Inquire may have aborted their postings while the write was queued.
func (s *Shard) dropEndedVotes(write *command.Command, body []byte) []byte {
	if len(write.Votes) == 0 || s.isAttemptRunning(getAttemptID(write)) {
		return body
	}
	write.Votes = nil
	return encodeChecked(write, command.PeekCheck(body))
}

// answerRunningAttempt reports whether it has told an Inquire to wait, since its attempt can still get a decision.
func (s *Shard) answerRunningAttempt(admitted request, body []byte) bool {
	inquire := s.decodeWrite(body)
	if !s.isAttemptRunning(inquire.PeekAttemptID()) {
		return false
	}
	s.env.result = command.Result{}
	s.respond(admitted)
	return true
}

// respondAfterFinishes answers the applied entry payload with env.result, once all keys of its payment show that.
func (s *Shard) respondAfterFinishes(applied request, payload []byte) {
	if s.env.result.Refusal == command.RefusalBalanceReserved && command.PeekKind(payload) == command.CreateAccount {
		s.noteRefusedConversion(applied.keyHash)
	}
	if s.isCoordinatorIdle() && s.getLedger().CountDecisions() == 0 {
		s.respond(applied)
		return
	}
	kind := command.PeekKind(payload)
	if kind != command.Transfer && !kind.NamesEarlierWrite() {
		s.respond(applied)
		return
	}
	write, result := s.decodeWrite(payload), s.env.result
	var decision *ledger.Decision
	if len(write.Votes) > 0 {
		if result.Refusal == command.RefusalBalanceReserved && s.getCoordinator().RetryCommitPoint(getAttemptID(&write), paymentCaller{applied, kind}) {
			return
		}
		result.IsCongested = s.getCoordinator().EndVotedAttempt(getAttemptID(&write))
		decision = s.getLedger().FindDecision(getAttemptID(&write))
	}
	if decision == nil && (result.Status == command.StatusOK || result.Status == command.StatusRejected) {
		decision = s.machine.getPayments().FindAwaitedDecision(&write, applied.keyHash)
	}
	if decision == nil {
		s.env.result = result
		s.respond(applied)
		return
	}
	s.awaitFinishes(decision, paymentCaller{applied, kind}, &result)
}

func (s *Shard) awaitFinishes(decision *ledger.Decision, caller paymentCaller, result *command.Result) {
	timeout := transferTimeout + 8*s.replica.GetLatency(quorum.Write)
	if caller.kind == command.Resolve || caller.kind == command.Lookup {
		timeout = resolveTimeout
	}
	s.getCoordinator().AwaitFinishes(decision, caller, result, caller.receivedAt+timeout)
}

// coordinatorHost implements coordinator.Host without adding its methods to the Shard's API.
type coordinatorHost Shard

func (h *coordinatorHost) GetNow() time.Duration     { return h.env.Now }
func (h *coordinatorHost) GetShard() quorum.ShardID  { return (*Shard)(h).GetShard() }
func (h *coordinatorHost) GetLedger() *ledger.State  { return (*Shard)(h).getLedger() }
func (h *coordinatorHost) GetAppliedIndex() uint64   { return (*Shard)(h).GetAppliedIndex() }
func (h *coordinatorHost) GetSnapshotNumber() uint64 { return h.machine.getStore().GetSnapshotNumber() }

func (h *coordinatorHost) FindShard(keyHash uint64) quorum.ShardID {
	return command.FindDataShard(keyHash, h.env.DataShardCount)
}

func (h *coordinatorHost) GetSilenceTimeout() time.Duration {
	return linkStallTimeout + 4*h.replica.GetLatency(quorum.Write)
}

func (h *coordinatorHost) GetPathAllowance(id quorum.ShardID) time.Duration {
	return h.env.getPathAllowance(id)
}

func (h *coordinatorHost) SendPaymentStep(tag coordinator.Tag, step *command.Command) {
	h.env.addTransitRequest(tag.Destination)
	h.env.Host.SendPaymentStep(tag, step)
}

func (h *coordinatorHost) IsExpired(caller paymentCaller) bool {
	return caller.deadline != 0 && h.env.Now >= caller.deadline
}

// SubmitVotes restarts the caller's timeouts, as the end of a search does: it has been in no queue.
func (h *coordinatorHost) SubmitVotes(caller paymentCaller, body, votes []byte) {
	s := (*Shard)(h)
	write := s.decodeWrite(body)
	write.Votes = votes
	caller.receivedAt = s.env.Now
	s.submitWrite(caller.request, encodeChecked(&write, command.PeekCheck(body)))
}

func (h *coordinatorHost) ProposeEntry(entry *command.Command) uint64 {
	if !(*Shard)(h).canProposeChange() {
		return 0
	}
	return h.replica.Propose(entry.AppendTo(nil))
}

func (h *coordinatorHost) Respond(caller paymentCaller, result *command.Result) {
	h.env.result = *result
	(*Shard)(h).respond(caller.request)
}

func (h *coordinatorHost) FailWaiter(caller paymentCaller, cause coordinator.WaitFailure) {
	s, isLeaderChanged := (*Shard)(h), cause == coordinator.FailureLeaderChanged
	switch {
	case isLeaderChanged && caller.kind == command.Lookup:
		s.redirect(caller.request, 0)
	case isLeaderChanged:
		s.fail(caller.request, command.StatusUnknown, command.RefusalLeaderChanged, "the leader stepped down before every key showed the payment")
	case caller.kind == command.Lookup:
		s.answerUnconfirmedLookup(caller.request, cause == coordinator.FailureInheritedTimeout)
	case caller.kind == command.Resolve:
		h.Respond(caller, &command.Result{Status: command.StatusNotFound, Reason: command.ReasonPending})
	default:
		s.fail(caller.request, command.StatusUnknown, command.RefusalTransferPending,
			"the payment is decided, and the shard of one of its keys has yet to show it; the cluster will finish it")
	}
}
