package command

import (
	"encoding/binary"
	"math"
	"time"

	"bunting.example/wqkv/internal/base/codec"
)

// Settings are the cluster's settings on which a shard's leader acts. The cluster map has the current ones. From protocol
// version 6 on each shard logs every revision that it sees, so that a leader with an older map cannot undo one.
type Settings struct {
	// Revision rises with each change of the other fields. It is 0 until the first change at protocol version 6.
	Revision uint64
	// HistoryOffRevision is that of the last change that turned history off, or 0. A shard that has missed it deletes its history.
	HistoryOffRevision uint64
	// FiniteRevision is that of the last change of IdempotencyRetention from unlimited, or 0. It starts the retention of every key again.
	FiniteRevision uint64
	// EndedHistoryRetention is the lengthened history_retention that has deleted the most, or zero.
	EndedHistoryRetention EndedRetention
	// HistoryRetention is 0 if history is off.
	HistoryRetention, IdempotencyRetention, RequestRetention time.Duration
	IsReadOnly, RequiresFirstSend                            bool
	DefaultAsset                                             string
}

// EndedRetention is a history_retention that a longer one has replaced, in Revision and at EndUnixMs.
type EndedRetention struct {
	Revision               uint64
	RetentionMs, EndUnixMs int64
}

// GetHorizonMs returns the Unix time before which r has deleted the records.
func (r EndedRetention) GetHorizonMs() int64 { return r.EndUnixMs - r.RetentionMs }

// AppendTo appends the encoding of r.
func (r EndedRetention) AppendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, r.Revision)
	dst = binary.AppendUvarint(dst, uint64(r.RetentionMs))
	return binary.AppendUvarint(dst, uint64(r.EndUnixMs))
}

// ReadEndedRetention reads what EndedRetention.AppendTo wrote.
func ReadEndedRetention(reader *codec.Reader) EndedRetention {
	return EndedRetention{Revision: reader.Uvarint(), RetentionMs: readDurationMs(reader), EndUnixMs: readDurationMs(reader)}
}

// Supersedes reports that s, from a shard's log, must replace the settings of a map: that is outdated, or was rolled back.
func (s *Settings) Supersedes(mapSettings *Settings) bool {
	return s.Revision > mapSettings.Revision || s.Revision != 0 && s.Revision == mapSettings.Revision && *s != *mapSettings
}

// AppendTo appends the encoding of s.
func (s *Settings) AppendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, s.Revision)
	dst = binary.AppendUvarint(dst, s.HistoryOffRevision)
	dst = binary.AppendUvarint(dst, s.FiniteRevision)
	dst = s.EndedHistoryRetention.AppendTo(dst)
	for _, retention := range [...]time.Duration{s.HistoryRetention, s.IdempotencyRetention, s.RequestRetention} {
		dst = binary.AppendUvarint(dst, uint64(retention))
	}
	dst = codec.AppendBool(dst, s.IsReadOnly)
	dst = codec.AppendBool(dst, s.RequiresFirstSend)
	return codec.AppendBytes(dst, s.DefaultAsset)
}

// ReadSettings reads what Settings.AppendTo wrote.
func ReadSettings(reader *codec.Reader) Settings {
	return Settings{
		Revision:              reader.Uvarint(),
		HistoryOffRevision:    reader.Uvarint(),
		FiniteRevision:        reader.Uvarint(),
		EndedHistoryRetention: ReadEndedRetention(reader),
		HistoryRetention:      time.Duration(reader.Count(math.MaxInt64)),
		IdempotencyRetention:  time.Duration(reader.Count(math.MaxInt64)),
		RequestRetention:      time.Duration(reader.Count(math.MaxInt64)),
		IsReadOnly:            reader.Bool(),
		RequiresFirstSend:     reader.Bool(),
		DefaultAsset:          string(reader.Bytes()),
	}
}

// SetSettingsArguments are those of a SetSettings. It changes nothing unless its revision is above the shard's.
type SetSettingsArguments struct {
	Settings
	// UnixMs is the leader's time, from which a history that starts with this entry is complete.
	UnixMs int64
}

// BuildCommand returns the command that carries a.
func (a SetSettingsArguments) BuildCommand() Command {
	return Command{Kind: SetSettings, Value: binary.AppendUvarint(a.AppendTo(nil), uint64(min(max(a.UnixMs, 0), maxClockMs)))}
}

// GetSetSettings returns the arguments of a SetSettings, and zeros for another kind.
func (c *Command) GetSetSettings() SetSettingsArguments {
	return getArguments(c, SetSettings, decodeSetSettings)
}

func decodeSetSettings(value []byte) (SetSettingsArguments, error) {
	reader := codec.NewReader(value)
	arguments := SetSettingsArguments{Settings: ReadSettings(&reader), UnixMs: readDurationMs(&reader)}
	return arguments, reader.Finish()
}
