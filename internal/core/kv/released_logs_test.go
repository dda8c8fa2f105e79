package kv_test

// testdata/released_logs.zip has logs that commit cc1d362a has applied in its simulator and its tests, selected to cover
// each kind of entry with each of its results. journal/version-6.md says how they were recorded.
//
// A log starts with a view stream (bytes), which is empty for a new store. Each entry then has its index, its command (bytes),
// the status (1), reason (1), refusal (1), version and signed balance of its result, and the low bits of the digest after it (2).

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"io/fs"
	"testing"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
)

var releasedLogsPath = flag.String("released-logs", "testdata/released_logs.zip", "replay the logs in this zip `file`")

// entryEffect is what a log records of an applied entry.
type entryEffect struct {
	Status     command.Status
	Reason     command.Reason
	Refusal    command.Refusal
	Version    uint64
	Balance    int64
	DigestBits uint16
}

func readEntryEffect(reader *codec.Reader) entryEffect {
	return entryEffect{
		command.Status(reader.Byte()), command.Reason(reader.Byte()), command.Refusal(reader.Byte()),
		reader.Uvarint(), reader.Varint(), binary.LittleEndian.Uint16(reader.Take(2)),
	}
}

func replayReleasedLog(log []byte) (err error) {
	reader := codec.NewReader(log)
	store := kv.NewStore()
	stream := reader.Bytes()
	if len(stream) > 0 {
		store, err = kv.ReadStore(bytes.NewReader(stream))
		if err != nil {
			return err
		}
	}
	for reader.Len() > 0 {
		index := reader.Uvarint()
		encoded := reader.Bytes()
		expected := readEntryEffect(&reader)
		var result command.Result
		store.Apply(index, encoded, command.HashEncodedKey(encoded), &result)
		view := store.OpenView()
		actual := entryEffect{result.Status, result.Reason, result.Refusal, result.Version, result.Balance, uint16(view.Digest())}
		view.Release()
		if actual != expected {
			return fmt.Errorf("the %v at index %d and protocol version %d has the effect %+v, expected %+v",
				command.PeekKind(encoded), index, store.GetVersion(), actual, expected)
		}
	}
	return reader.Finish()
}

// The replicas of a mixed cluster diverge if an entry of a released version changes its effect. A new rule belongs to a new version.
func TestLogsOfVersion5ReplayAsReleased(t *testing.T) {
	logs, err := zip.OpenReader(*releasedLogsPath)
	if err != nil {
		t.Fatal(err)
	}
	defer logs.Close()
	if len(logs.File) == 0 {
		t.Fatalf("%s has no log", *releasedLogsPath)
	}
	for _, file := range logs.File {
		log, err := fs.ReadFile(logs, file.Name)
		if err == nil {
			err = replayReleasedLog(log)
		}
		if err != nil {
			t.Errorf("log %s: %v", file.Name, err)
		}
	}
}
