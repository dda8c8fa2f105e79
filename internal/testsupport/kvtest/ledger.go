package kvtest

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/ledger"
)

// BuildLeg returns a leg for BuildPayment.
func BuildLeg(from, to string, amount int64) command.Leg {
	return command.Leg{From: []byte(from), To: []byte(to), Amount: amount}
}

// BuildPayment returns a Transfer with idempotencyKey.
func BuildPayment(idempotencyKey string, holdTimeoutMs int64, legs ...command.Leg) command.Command {
	transfer := command.Command{Kind: command.Transfer, Transfer: command.TransferArguments{HoldTimeoutMs: holdTimeoutMs}}
	if err := transfer.SetLegs(legs); err != nil {
		panic(err)
	}
	transfer = WithKey(idempotencyKey, transfer)
	transfer.AnnotateIdentity()
	return transfer
}

// CreateAccount makes key an account, which has the balance that it had as a plain key, or 0.
func (c *Cluster) CreateAccount(key, asset string, rules command.RuleChanges) command.Result {
	version := c.Execute(command.Command{Kind: command.Get, Key: []byte(key)}).Version
	create := command.CreateAccountArguments{Asset: asset, Rules: rules, ExpectedVersion: version}.BuildCommand([]byte(key))
	create.RequestID = command.NewRequestID()
	return c.Execute(create)
}

func (c *Cluster) UpdateAccount(key string, rules command.RuleChanges) command.Result {
	update := command.UpdateAccountArguments{Rules: rules}.BuildCommand([]byte(key))
	update.RequestID = command.NewRequestID()
	return c.Execute(update)
}

func (c *Cluster) GetAccount(key string) command.Account {
	c.T.Helper()
	result := c.Execute(command.Command{Kind: command.GetAccount, Key: []byte(key)})
	account, err := result.GetAccount()
	if err != nil {
		c.T.Fatalf("get_account of %s gave %s: %v", key, DescribeOutcome(result), err)
	}
	return account
}

func (c *Cluster) SetDefaultAsset(asset string) {
	for _, shard := range c.Shards {
		shard.Execute(command.BuildSetDefaultAsset(asset))
	}
}

// ListPrepares returns the Prepares of a new attempt of write, which has none if it needs no votes, and the first leg of each key.
func (c *Cluster) ListPrepares(write command.Command) (id command.AttemptID, prepares []command.Command, legIndexes []uint8) {
	c.attemptCount++
	id = command.AttemptID(xxh3.Hash(binary.AppendUvarint(nil, c.attemptCount)))
	var plan ledger.Plan
	first, keyHash := c.FindShard(write.Key), command.HashKey(write.Key)
	mayNeedVotes := (write.Kind == command.Transfer || write.Kind == command.Capture) && len(write.Votes) == 0
	if !mayNeedVotes || !first.GetPayments().PlanAttempt(&write, keyHash, first.CheckWrite(write), &plan) {
		return id, nil, nil
	}
	for index, party := range plan.GetParties() {
		if plan.IsVoter(index) {
			arguments := plan.BuildPrepare(index)
			arguments.AttemptID = id
			arguments.CoordinatorHash = keyHash
			prepares = append(prepares, command.Command{Kind: command.Prepare, Key: party.Key, Value: arguments.AppendTo(nil)})
			legIndexes = append(legIndexes, party.GetFirstLegIndex())
		}
	}
	return id, prepares, legIndexes
}

// CollectVotes runs an attempt of write, and returns write with its votes. isReserved means that a leader would refuse it instead.
func (c *Cluster) CollectVotes(write command.Command) (voted command.Command, isReserved bool) {
	id, prepares, legIndexes := c.ListPrepares(write)
	votes := command.Votes{AttemptID: id}
	var acceptances []command.Acceptance
	for index, prepare := range prepares {
		result := c.Execute(prepare)
		answer := result.GetStepAnswer()
		votes.SnapshotNumber = max(votes.SnapshotNumber, answer.SnapshotNumber)
		acceptances = append(acceptances, command.Acceptance{Version: result.Version, Asset: answer.Asset})
		if result.Status != command.StatusOK {
			votes.Rejection = result.Reason
			votes.RejectedLegIndex = legIndexes[index]
			acceptances = nil
			break
		}
	}
	if len(prepares) > 0 {
		write.Votes = votes.AppendTo(nil, acceptances)
	}
	return write, votes.Rejection == command.ReasonReserved
}

// ListFinishes returns the Finishes of all decisions.
func (c *Cluster) ListFinishes() (finishes []command.Command) {
	for _, shard := range c.Shards {
		for decision := range shard.GetPayments().GetLedger().IterateDecisions {
			for _, finish := range decision.IterateFinishes {
				value := command.AppendFinish(nil, shard.GetSnapshotNumber(), &finish.PostingChange, decision.GetContext())
				finishes = append(finishes, command.Command{Kind: command.Finish, Key: slices.Clone(finish.Key), Value: value})
			}
		}
	}
	return finishes
}

// FinishDecisions sends the Finishes of all decisions, and settles them.
func (c *Cluster) FinishDecisions(isUnanswered bool) {
	finishes := c.ListFinishes()
	for _, finish := range slices.Concat(finishes, finishes) { // a closing is refused until its opening is finished
		c.Execute(finish)
	}
	for _, shard := range c.Shards {
		value := []byte{0}
		for decision := range shard.GetPayments().GetLedger().IterateDecisions {
			value = command.SettledDecision{AttemptID: decision.ID, IsUnanswered: isUnanswered}.AppendTo(value)
		}
		shard.Execute(command.Command{Kind: command.SettleDecisions, Value: value})
	}
}

// InquirePostings aborts each pending posting whose attempt has no decision.
func (c *Cluster) InquirePostings() {
	var aborts []command.Command
	for _, shard := range c.Shards {
		for posting := range shard.GetPayments().GetLedger().IteratePendingPostings {
			coordinator := c.Shards[command.FindDataShard(posting.CoordinatorHash, len(c.Shards))-1]
			if coordinator.Execute(command.Command{Kind: command.Inquire, Value: posting.AttemptID.AppendTo(nil)}).Status == command.StatusRejected {
				aborts = append(aborts, BuildAbort(posting))
			}
		}
	}
	for _, abort := range aborts {
		c.Execute(abort)
	}
}

// BuildAbort returns the Finish that drops a pending posting.
func BuildAbort(posting *ledger.Posting) command.Command {
	change := command.PostingChange{AttemptID: posting.AttemptID, Version: posting.Version, Step: command.FinishAbort}
	return command.Command{Kind: command.Finish, Key: slices.Clone(posting.GetKey()), Value: command.AppendFinish(nil, 0, &change, nil)}
}

// ExpectPayment runs write with an attempt if it needs one, and compares its outcome like ExpectOutcome. It ends all other attempts.
func (c *Cluster) ExpectPayment(write command.Command, expected string) command.Result {
	c.T.Helper()
	voted, isReserved := c.CollectVotes(write)
	if isReserved {
		c.T.Fatalf("a key of the %v of %s is reserved, expected %s", write.Kind, write.Key, expected)
	}
	result := c.ExpectOutcome(voted, expected)
	c.FinishDecisions(false)
	c.InquirePostings()
	return result
}
