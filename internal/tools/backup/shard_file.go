package backup

// A shard file is a run of ShardPart messages, each preceded by its size as a varint.

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	"google.golang.org/protobuf/encoding/protodelim"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

func buildShardName(shardIndex int) string { return fmt.Sprintf("shard-%05d.pb", shardIndex+1) }

// writeShardFile replaces the file name with the messages that produce passes to write.
func (d *outputDirectory) writeShardFile(name string, produce func(write partVisitor) error) (description ShardFile, err error) {
	hasher := sha256.New()
	err = d.writeFile(name, func(file io.Writer) error {
		return produce(func(message *wqkvv1.ShardPart) error {
			description.AppliedIndex, description.MaxVersion = message.GetAppliedIndex(), message.GetMaxVersion()
			description.RequestHorizonMs, description.IdempotencyHorizonMs = message.GetRequestHorizonMs(), message.GetIdempotencyHorizonMs()
			description.KeyCount += int64(len(message.GetEntries()))
			_, err := protodelim.MarshalTo(io.MultiWriter(file, hasher), message)
			return err
		})
	})
	description.SHA256 = fmt.Sprintf("%x", hasher.Sum(nil))
	return description, err
}

// prefixDigest is the SHA-256 of a file up to the end of one of its parts.
type prefixDigest [sha256.Size]byte

// verifiedFile is a shard file that has matched its checksum once. It may have changed since.
type verifiedFile struct {
	path    string
	digests []prefixDigest
}

// verifyFile compares the file at path with expected. visit gets each part before that, and must not act on it.
func verifyFile(path string, expected ShardFile, visit partVisitor) (verifiedFile, error) {
	file, checksum := verifiedFile{path: path}, prefixDigest(sha256.Sum256(nil))
	err := readParts(path, func(part *wqkvv1.ShardPart, digest prefixDigest) error {
		file.digests, checksum = append(file.digests, digest), digest
		if err := visit(part); err != nil {
			return fmt.Errorf("%s is corrupt: %w", path, err)
		}
		return nil
	})
	if err == nil && fmt.Sprintf("%x", checksum) != expected.SHA256 {
		err = fmt.Errorf("%s is corrupt: its SHA-256 is %x, expected %s", path, checksum, expected.SHA256)
	}
	return file, err
}

// visitParts reads the file again, and calls visit only with parts that verifyFile has read. visit may retain them.
func (f verifiedFile) visitParts(visit partVisitor) error {
	remaining, changedError := f.digests, fmt.Errorf("%s has changed since its checksum was verified", f.path)
	err := readParts(f.path, func(part *wqkvv1.ShardPart, digest prefixDigest) error {
		if len(remaining) == 0 || digest != remaining[0] {
			return changedError
		}
		remaining = remaining[1:]
		return visit(part)
	})
	if err == nil && len(remaining) > 0 {
		return changedError
	}
	return err
}

func readParts(path string, visit func(*wqkvv1.ShardPart, prefixDigest) error) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("the backup is incomplete: %w", err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	// The repeated proofs in backups of commit 6a4e5e2 can exceed the default limit of 4 MiB.
	options, hasher := protodelim.UnmarshalOptions{MaxSize: info.Size()}, sha256.New()
	reader := exactReader{io.TeeReader(bufio.NewReader(file), hasher)}
	for {
		part := &wqkvv1.ShardPart{}
		if err := options.UnmarshalFrom(reader, part); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s is corrupt: %w", path, err)
		}
		if err := visit(part, prefixDigest(hasher.Sum(nil))); err != nil {
			return err
		}
	}
}

// exactReader is a protodelim.Reader that does not read ahead, so that a digest ends with its part.
type exactReader struct{ io.Reader }

func (r exactReader) ReadByte() (byte, error) {
	var buffer [1]byte
	_, err := io.ReadFull(r.Reader, buffer[:])
	return buffer[0], err
}
