package payment

// If a shard loses committed entries, as when all its disks are rolled back, the two ends of its links disagree.
// A destination notices that in three ways, and its answer then makes the source stop the link:
//
//	The sequence has the answer to another transfer.   The source was rolled back. The transfer is undelivered.
//	The floor passes a sequence without an answer.     The destination was rolled back. The transfer is undelivered.
//	The sequence is below the destination's floor.     The source was rolled back. The stamp decides.
//
// A stamp is the wall time of the leader's term in which a transfer was debited, and a rollback starts a new term. A transfer
// with a higher stamp than all forgotten ones is undelivered, and any other is in doubt. So a wrong clock only adds doubt.
//
// A stopped link takes no debit until an operator resets it. It then starts a new epoch, in which its undelivered transfers
// get new sequences. One in doubt is written off: it ends with neither a credit nor a refund, and its outcome is "expired".

import (
	"slices"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/history"
	"bunting.example/wqkv/internal/core/outcome"
	"bunting.example/wqkv/internal/core/quorum"
)

// ApplySuspend ignores a transfer that is settled: the destination's answer was then to a delayed copy of its credit.
func (s *State) ApplySuspend(suspensions []byte) {
	for reader := codec.NewReader(suspensions); reader.Len() > 0; {
		delivery, cause := command.ReadSuspension(&reader)
		isOverriding := cause == command.SuspensionOverridingDoubt
		if isOverriding {
			cause = command.SuspensionInDoubt
		}
		switch unsettled := s.FindTransfer(delivery.Peer, delivery.Sequence); {
		case unsettled == nil || reader.Err() != nil || cause == command.SuspensionNone || unsettled.Suspension != command.SuspensionNone && !isOverriding:
		case cause == command.SuspensionStalled:
			s.transit.setStalled(delivery.Peer, true)
		default:
			suspended := *unsettled
			suspended.Suspension = cause
			s.transit.removeTransfer(unsettled)
			s.transit.insertTransfer(&suspended)
			s.transit.stopLink(delivery.Peer)
		}
	}
}

func (t *transitState) stopLink(destination quorum.ShardID) {
	if link := t.findOrAddOutbox(destination); !link.isStopped {
		link.isStopped = true
		t.stoppedCount++
	}
}

// ApplyLinkReset executes a ResetLinks, and answers with a command.LinkReport.
func (s *State) ApplyLinkReset(request *command.Command, version uint64, result *command.Result) {
	reset, err := command.DecodeLinkReset(request.Value)
	if err != nil {
		result.SetError(command.StatusInvalid, "the reset of links is malformed")
		return
	}
	for _, delivery := range reset.WriteOffs {
		if doubted := s.FindTransfer(delivery.Peer, delivery.Sequence); doubted != nil && doubted.Suspension == command.SuspensionInDoubt {
			s.finishTransfer(doubted, outcome.First{Fingerprint: doubted.Fingerprint, Reason: command.ReasonExpired}, true)
			location := s.keys.FindKey(doubted.KeyHash, doubted.From)
			s.keys.RecordStep(&location, doubted.From, version, new(doubted.buildCause(history.KindWriteOff)))
			if reset.KeepsWriteOffs {
				s.writtenOff = append(s.writtenOff, doubted.buildReport())
			}
		}
	}
	if len(reset.Acknowledged) > 0 {
		s.writtenOff = slices.DeleteFunc(slices.Clone(s.writtenOff), func(transfer command.ReportedTransfer) bool {
			return slices.Contains(reset.Acknowledged, command.Delivery{Peer: transfer.Destination, Sequence: transfer.Sequence})
		})
	}
	if reset.Epoch > 0 {
		s.transit.resetLinks(quorum.ShardID(request.ShardCount), reset.Epoch)
	}
	report := s.buildLinkReport()
	if reset.KeepsWriteOffs {
		report.WrittenOffCount, report.WrittenOff = len(s.writtenOff), s.writtenOff[:min(len(s.writtenOff), command.MaxReportedTransfers)]
	}
	s.scratch = report.AppendTo(s.scratch[:0])
	result.Value = s.scratch
}

// RestoreWriteOffs returns false, and adds nothing, if encoded is malformed.
func (s *State) RestoreWriteOffs(encoded []byte) bool {
	var transfers []command.ReportedTransfer
	reader := codec.NewReader(encoded)
	for reader.Len() > 0 && reader.Err() == nil {
		transfers = append(transfers, command.ReadReportedTransfers(&reader)...)
	}
	if reader.Err() != nil {
		return false
	}
	for _, transfer := range transfers {
		if !slices.Contains(s.writtenOff, transfer) {
			s.writtenOff = append(s.writtenOff, transfer)
		}
	}
	return true
}

// resetLinks calls resetLink for the shards 1 to shardCount, in a time that depends only on the listed outboxes.
// A link without a transfer gets the epoch too: its destination may remember some that the source has lost.
func (t *transitState) resetLinks(shardCount quorum.ShardID, epoch command.LinkEpoch) {
	floor := epoch.GetFirstSequence()
	if floor >= t.implied.Floor && shardCount >= t.implied.ShardCount {
		t.implied = ImpliedLinks{Floor: floor, ShardCount: shardCount}
	} else {
		t.addOutboxes(shardCount) // a delayed command, whose epoch can still be new to a link
	}
	for destination := range t.outboxes.IterateEnds {
		if destination >= 1 && destination <= shardCount {
			t.resetLink(destination, epoch)
		}
	}
	t.compactOutboxes()
}

// resetLink starts epoch, unless the link has a transfer that the destination may have credited.
func (t *transitState) resetLink(destination quorum.ShardID, epoch command.LinkEpoch) {
	link := t.findOrAddOutbox(destination)
	unsettled := slices.DeleteFunc(slices.Clone(link.transfers), func(transfer *Transfer) bool { return transfer == nil })
	if epoch <= command.GetLinkEpoch(link.floor) || slices.ContainsFunc(unsettled, func(transfer *Transfer) bool { return transfer.Suspension != command.SuspensionUndelivered }) {
		return
	}
	for _, undelivered := range unsettled {
		t.removeTransfer(undelivered)
	}
	if link.isStopped {
		t.stoppedCount--
	}
	t.setStalled(destination, false)
	*link = outbox{floor: epoch.GetFirstSequence()}
	for _, undelivered := range unsettled {
		t.addTransfer(undelivered.debit, destination)
	}
}

func (s *State) buildLinkReport() command.LinkReport {
	report := command.LinkReport{StoppedCount: s.transit.stoppedCount, HighestEpoch: command.GetLinkEpoch(s.transit.implied.Floor)}
	for _, link := range s.transit.inboxes.IterateEnds {
		report.HighestEpoch = max(report.HighestEpoch, command.GetLinkEpoch(link.floor))
	}
	for _, link := range s.transit.outboxes.IterateEnds {
		report.HighestEpoch = max(report.HighestEpoch, command.GetLinkEpoch(link.floor))
		for _, transfer := range link.transfers {
			if transfer != nil && transfer.Suspension == command.SuspensionInDoubt && len(report.InDoubt) < command.MaxReportedTransfers {
				report.InDoubt = append(report.InDoubt, transfer.buildReport())
			}
		}
	}
	return report
}

func (t *Transfer) buildReport() command.ReportedTransfer {
	return command.ReportedTransfer{Destination: t.Destination, Sequence: t.Sequence, From: string(t.From), To: string(t.To), Amount: t.Amount}
}
