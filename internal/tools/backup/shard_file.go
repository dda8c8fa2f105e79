package backup

// A shard file is a run of ShardPart messages, each preceded by its size as a varint.

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protodelim"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

func buildShardPath(directory string, shardIndex int) string {
	return filepath.Join(directory, fmt.Sprintf("shard-%05d.pb", shardIndex+1))
}

// writeShardFile replaces the file at path with the messages that produce passes to write, and flushes it.
func writeShardFile(path string, produce func(write partVisitor) error) (ShardFile, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, fileMode)
	if err != nil {
		return ShardFile{}, err
	}
	defer file.Close()
	var description ShardFile
	hasher := sha256.New()
	err = produce(func(message *wqkvv1.ShardPart) error {
		description.AppliedIndex, description.MaxVersion = message.GetAppliedIndex(), message.GetMaxVersion()
		description.RequestHorizonMs, description.IdempotencyHorizonMs = message.GetRequestHorizonMs(), message.GetIdempotencyHorizonMs()
		description.KeyCount += int64(len(message.GetEntries()))
		_, err := protodelim.MarshalTo(io.MultiWriter(file, hasher), message)
		return err
	})
	if err != nil {
		return ShardFile{}, err
	}
	description.SHA256 = fmt.Sprintf("%x", hasher.Sum(nil))
	return description, file.Sync()
}

// readShardFile calls visit with each part, which visit may retain, and then compares the file with expected.
func readShardFile(path string, expected ShardFile, visit partVisitor) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("the backup is incomplete: %w", err)
	}
	defer file.Close()
	hasher := sha256.New()
	reader := bufio.NewReader(io.TeeReader(file, hasher))
	for {
		message := &wqkvv1.ShardPart{}
		if err := protodelim.UnmarshalFrom(reader, message); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return fmt.Errorf("%s is corrupt: %w", path, err)
		}
		if err := visit(message); err != nil {
			return err
		}
	}
	if checksum := fmt.Sprintf("%x", hasher.Sum(nil)); checksum != expected.SHA256 {
		return fmt.Errorf("%s is corrupt: its SHA-256 is %s, expected %s", path, checksum, expected.SHA256)
	}
	return nil
}
