package command

// The commands that stop and reset links; payment/link_recovery.go explains them. They need protocol version 3.

import (
	"encoding/binary"
	"math"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/quorum"
)

const (
	// epochShift divides a sequence into its link's epoch and a count, which lasts 89 years at 100,000 transfers per second.
	epochShift = 48
	// MaxLinkEpoch keeps sequences below math.MaxInt64.
	MaxLinkEpoch = 1<<(63-epochShift) - 1
	// MaxReportedTransfers bounds each list of a LinkReport or a LinkReset.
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
	// SuspensionOverridingDoubt, in a Suspend from protocol version 4 on, sets SuspensionInDoubt also on an undelivered transfer.
	SuspensionOverridingDoubt
)

// AppendSuspension appends one delivery to the Value of a Suspend.
func AppendSuspension(dst []byte, delivery Delivery, cause Suspension) []byte {
	return append(delivery.appendTo(dst), byte(cause))
}

// ReadSuspension reads what AppendSuspension wrote.
func ReadSuspension(reader *codec.Reader) (Delivery, Suspension) {
	return readDelivery(reader), Suspension(reader.Count(int(SuspensionOverridingDoubt)))
}

// LinkReset is the Value of a ResetLinks command. Its zero value changes nothing.
type LinkReset struct {
	// Epoch is the new epoch of each link from the shard that has a lower one and no credit that waits for an answer.
	Epoch LinkEpoch
	// WriteOffs are transfers in doubt, which end with neither a credit nor a refund. Only Peer and Sequence count.
	WriteOffs []Delivery
	// KeepsWriteOffs makes the shard keep a list of the transfers that it writes off, and report it. It needs protocol version 4.
	KeepsWriteOffs bool
	// Acknowledged, with KeepsWriteOffs, names the transfers to remove from that list.
	Acknowledged []Delivery
}

// From protocol version 4 on, a LinkReset can end with nonzero flags, and then the fields of each flag.
const (
	keepsWriteOffsFlag = 1 << iota
	linkResetFlagLimit
)

func (r LinkReset) getFlags() (flags uint64) {
	if r.KeepsWriteOffs {
		flags |= keepsWriteOffsFlag
	}
	return flags
}

// BuildCommand returns the command that carries r.
func (r LinkReset) BuildCommand() Command {
	value := appendDeliveries(binary.AppendUvarint(nil, uint64(r.Epoch)), r.WriteOffs)
	if flags := r.getFlags(); flags != 0 {
		value = binary.AppendUvarint(value, flags)
	}
	if r.KeepsWriteOffs {
		value = appendDeliveries(value, r.Acknowledged)
	}
	return Command{Kind: ResetLinks, Value: value}
}

func appendDeliveries(dst []byte, deliveries []Delivery) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(deliveries)))
	for _, delivery := range deliveries {
		dst = delivery.appendTo(dst)
	}
	return dst
}

func readDeliveries(reader *codec.Reader) (deliveries []Delivery) {
	for range reader.Count(MaxReportedTransfers) {
		deliveries = append(deliveries, readDelivery(reader))
	}
	return deliveries
}

// DecodeLinkReset parses the Value of a ResetLinks command.
func DecodeLinkReset(value []byte) (LinkReset, error) {
	reader := codec.NewReader(value)
	reset := LinkReset{Epoch: LinkEpoch(reader.Count(MaxLinkEpoch)), WriteOffs: readDeliveries(&reader)}
	if reader.Len() > 0 {
		flags := reader.Count(linkResetFlagLimit - 1)
		if flags == 0 { // it would pass for a command of version 3, which refuses the byte
			reader.Fail()
		}
		if reset.KeepsWriteOffs = flags&keepsWriteOffsFlag != 0; reset.KeepsWriteOffs {
			reset.Acknowledged = readDeliveries(&reader)
		}
	}
	return reset, reader.Finish()
}

func validateLinkReset(value []byte, _ int) error {
	_, err := DecodeLinkReset(value)
	return err
}

// LinkReport is the Value of the result of a ResetLinks command. It describes the shard after the command.
type LinkReport struct {
	// HighestEpoch covers the links from and to the shard.
	HighestEpoch LinkEpoch
	// StoppedCount is the number of stopped links from the shard.
	StoppedCount int
	InDoubt      []ReportedTransfer
	// WrittenOff is the start of the shard's list, which has WrittenOffCount transfers. Both need LinkReset.KeepsWriteOffs.
	WrittenOff      []ReportedTransfer
	WrittenOffCount int
}

// ReportedTransfer is a transfer in a LinkReport.
type ReportedTransfer struct {
	Destination quorum.ShardID
	Sequence    uint64
	From, To    string
	Amount      int64
}

// AppendReportedTransfers appends at most MaxReportedTransfers transfers.
func AppendReportedTransfers(dst []byte, transfers []ReportedTransfer) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(transfers)))
	for _, transfer := range transfers {
		dst = Delivery{Peer: transfer.Destination, Sequence: transfer.Sequence}.appendTo(dst)
		dst = binary.AppendUvarint(codec.AppendBytes(codec.AppendBytes(dst, transfer.From), transfer.To), uint64(transfer.Amount))
	}
	return dst
}

// ReadReportedTransfers reads what AppendReportedTransfers wrote.
func ReadReportedTransfers(reader *codec.Reader) (transfers []ReportedTransfer) {
	for range reader.Count(MaxReportedTransfers) {
		delivery := readDelivery(reader)
		transfers = append(transfers, ReportedTransfer{delivery.Peer, delivery.Sequence, string(reader.Bytes()), string(reader.Bytes()), readAmount(reader)})
	}
	return transfers
}

// AppendTo appends the encoding of r.
func (r *LinkReport) AppendTo(dst []byte) []byte {
	dst = AppendReportedTransfers(binary.AppendUvarint(binary.AppendUvarint(dst, uint64(r.HighestEpoch)), uint64(r.StoppedCount)), r.InDoubt)
	if r.WrittenOffCount > 0 {
		dst = AppendReportedTransfers(binary.AppendUvarint(dst, uint64(r.WrittenOffCount)), r.WrittenOff)
	}
	return dst
}

// DecodeLinkReport parses what LinkReport.AppendTo wrote.
func DecodeLinkReport(value []byte) (LinkReport, error) {
	reader := codec.NewReader(value)
	report := LinkReport{HighestEpoch: LinkEpoch(reader.Uvarint()), StoppedCount: reader.Count(maxShardID), InDoubt: ReadReportedTransfers(&reader)}
	if reader.Len() > 0 {
		report.WrittenOffCount, report.WrittenOff = reader.Count(math.MaxInt), ReadReportedTransfers(&reader)
	}
	return report, reader.Finish()
}
