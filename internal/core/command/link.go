package command

// The commands that stop and reset links; kv/link_recovery.go explains them. They need protocol version 3.

import (
	"encoding/binary"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// epochShift divides a sequence into its link's epoch and a count, which lasts 89 years at 100,000 transfers per second.
	epochShift = 48
	// MaxLinkEpoch keeps sequences below math.MaxInt64.
	MaxLinkEpoch = 1<<(63-epochShift) - 1
	// MaxReportedTransfers bounds LinkReport.InDoubt and LinkReset.WriteOffs.
	MaxReportedTransfers = 1024
)

// LinkEpoch counts the resets of a link. It is the high bits of each of its sequences.
type LinkEpoch uint64

// GetLinkEpoch returns the epoch that sequence belongs to.
func GetLinkEpoch(sequence uint64) LinkEpoch { return LinkEpoch(sequence >> epochShift) }

// GetFirstSequence returns the sequence with which a link starts e.
func (e LinkEpoch) GetFirstSequence() uint64 { return uint64(e) << epochShift }

// Suspension says why a transfer is not being delivered. Its numeric values are a stored format.
type Suspension uint8

const (
	SuspensionNone Suspension = iota
	// SuspensionStalled means that the destination's shard does not answer.
	SuspensionStalled
	// SuspensionUndelivered means that the destination has not credited the transfer, and never will under its sequence.
	SuspensionUndelivered
	// SuspensionInDoubt means that the destination has forgotten whether it credited the transfer.
	SuspensionInDoubt
)

// AppendSuspension appends one delivery to the Value of a Suspend.
func AppendSuspension(dst []byte, delivery Delivery, cause Suspension) []byte {
	return append(delivery.appendTo(dst), byte(cause))
}

// ReadSuspension reads what AppendSuspension wrote.
func ReadSuspension(reader *codec.Reader) (Delivery, Suspension) {
	return readDelivery(reader), Suspension(reader.Count(int(SuspensionInDoubt)))
}

// LinkReset is the Value of a ResetLinks command. Its zero value changes nothing.
type LinkReset struct {
	// Epoch is the new epoch of each link from the shard that has a lower one and no credit that waits for an answer.
	Epoch LinkEpoch
	// WriteOffs are transfers in doubt, which end with neither a credit nor a refund. Only Peer and Sequence count.
	WriteOffs []Delivery
}

// BuildCommand returns the command that carries r.
func (r LinkReset) BuildCommand() Command {
	value := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(r.Epoch)), uint64(len(r.WriteOffs)))
	for _, delivery := range r.WriteOffs {
		value = delivery.appendTo(value)
	}
	return Command{Kind: ResetLinks, Value: value}
}

// DecodeLinkReset parses the Value of a ResetLinks command.
func DecodeLinkReset(value []byte) (LinkReset, error) {
	reader := codec.NewReader(value)
	reset := LinkReset{Epoch: LinkEpoch(reader.Count(MaxLinkEpoch))}
	for range reader.Count(MaxReportedTransfers) {
		reset.WriteOffs = append(reset.WriteOffs, readDelivery(&reader))
	}
	return reset, reader.Finish()
}

// LinkReport is the Value of the result of a ResetLinks command. It describes the shard after the command.
type LinkReport struct {
	// HighestEpoch covers the links from and to the shard.
	HighestEpoch LinkEpoch
	// StoppedCount is the number of stopped links from the shard.
	StoppedCount int
	InDoubt      []ReportedTransfer
}

// ReportedTransfer is an unsettled transfer in a LinkReport.
type ReportedTransfer struct {
	Destination quorum.ShardID
	Sequence    uint64
	From, To    string
	Amount      int64
}

// AppendTo appends the encoding of r.
func (r *LinkReport) AppendTo(dst []byte) []byte {
	for _, field := range [...]uint64{uint64(r.HighestEpoch), uint64(r.StoppedCount), uint64(len(r.InDoubt))} {
		dst = binary.AppendUvarint(dst, field)
	}
	for _, transfer := range r.InDoubt {
		dst = Delivery{Peer: transfer.Destination, Sequence: transfer.Sequence}.appendTo(dst)
		dst = binary.AppendUvarint(codec.AppendBytes(codec.AppendBytes(dst, transfer.From), transfer.To), uint64(transfer.Amount))
	}
	return dst
}

// DecodeLinkReport parses what LinkReport.AppendTo wrote.
func DecodeLinkReport(value []byte) (LinkReport, error) {
	reader := codec.NewReader(value)
	report := LinkReport{HighestEpoch: LinkEpoch(reader.Uvarint()), StoppedCount: reader.Count(maxShardID)}
	for range reader.Count(MaxReportedTransfers) {
		delivery := readDelivery(&reader)
		report.InDoubt = append(report.InDoubt, ReportedTransfer{delivery.Peer, delivery.Sequence, string(reader.Bytes()), string(reader.Bytes()), readAmount(&reader)})
	}
	return report, reader.Finish()
}
