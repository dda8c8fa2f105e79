package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/feedcursor"
	"bunting.example/wqkv/internal/tools/bulk"
)

const (
	watchRetryDelay = time.Second
	// A response is encoded by up to maxWatchEncoders goroutines, each with at least minEncoderChanges.
	maxWatchEncoders  = 8
	minEncoderChanges = 256
)

type jsonCursor struct {
	Cursor     string `json:"cursor"`
	InSnapshot bool   `json:"in_snapshot,omitempty"`
}

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch",
		Short: "Print committed changes as JSON lines, until interrupted",
		Long: "Print committed changes, in order per key and with no gap, until interrupted. Each line is JSON: a change, or a\n" +
			"cursor that continues after the earlier lines. Without a cursor it starts now. Once it has one, it waits out any outage.\n" +
			"If --cursor-file is the output file too, the lines after its last cursor are removed first, so no change repeats.\n" +
			"The exit code is 6 if the setting history_retention is off, or if the cursor has expired.",
		Example: `  wqkv watch --prefix account/
  wqkv watch --with-snapshot >feed.jsonl
  wqkv watch --cursor-file feed.jsonl >>feed.jsonl`,
		Args: expectArguments(),
	}
	flags := addClientFlags(command)
	var request client.WatchRequest
	command.Flags().StringVar(&request.Prefix, "prefix", "", "only the keys that start with this")
	command.Flags().StringVar(&request.Cursor, "cursor", "", "continue after a cursor of watch, export or backup")
	cursorPath := command.Flags().String("cursor-file", "", "continue after the last cursor in this file, which has a cursor or the output of watch")
	command.Flags().BoolVar(&request.WithSnapshot, "with-snapshot", false, "also print the current value of every key")
	command.Flags().IntVar(&request.PartitionIndex, "partition-index", 0, "only the keys of this partition, from 0")
	command.Flags().IntVar(&request.PartitionCount, "partition-count", 1, "number of disjoint partitions of the keys")
	command.MarkFlagsMutuallyExclusive("cursor", "cursor-file", "with-snapshot")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("cursor") && request.Cursor == "" {
			return newUsageError("--cursor is empty; omit it to start now, which skips all earlier changes")
		}
		output := findFeedOutput(command.OutOrStdout())
		if err := prepareResumption(&request, *cursorPath, output); err != nil {
			return err
		}
		if output != nil {
			_, _ = output.lock.TryRLock() // a file that cannot be locked is still good for the output
			defer output.lock.Close()
		}
		return followFeed(command, flags, request)
	}
	return command
}

// prepareResumption sets request.Cursor from cursorPath, unless that is empty. output may be nil.
func prepareResumption(request *client.WatchRequest, cursorPath string, output *feedOutput) (err error) {
	if cursorPath != "" {
		request.Cursor, err = readCursorFile(cursorPath, output)
	}
	if err != nil || request.Cursor == "" {
		return err
	}
	// No outage should be waited out for a cursor that cannot work.
	if _, err := feedcursor.Parse(request.Cursor); err != nil {
		return usageError{err}
	}
	if output != nil {
		return output.removePartialLine()
	}
	return nil
}

// followFeed returns nil when the command is interrupted.
func followFeed(command *cobra.Command, flags *clientFlags, request client.WatchRequest) error {
	var store *client.Client
	defer func() {
		if store != nil {
			store.Close()
		}
	}()
	for {
		// A client stays with its cluster, so only a new one learns of a restore. The old one may know nodes that the endpoints lack.
		opened, err := flags.openClient(command.Context())
		if err == nil {
			if store != nil {
				store.Close()
			}
			store = opened
		}
		if store != nil {
			err = printFeed(command, store, &request)
		}
		if command.Context().Err() != nil && errors.Is(err, client.ErrUnavailable) {
			return nil
		}
		if request.Cursor == "" || !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, client.ErrResourceExhausted) {
			return err
		}
		command.PrintErrf("Continuing from the last cursor after: %s\n", escapeText(err.Error()))
		select {
		case <-command.Context().Done():
			return nil
		case <-time.After(watchRetryDelay):
		}
	}
}

// printFeed makes request continue after each cursor that it has printed.
func printFeed(command *cobra.Command, store *client.Client, request *client.WatchRequest) error {
	output := command.OutOrStdout()
	buffers := make([]bytes.Buffer, min(runtime.GOMAXPROCS(0), maxWatchEncoders))
	for response, err := range store.Watch(command.Context(), *request) {
		if err == nil {
			err = printChangeLines(output, response.Changes, buffers)
		}
		if err == nil && response.Cursor != "" {
			request.Cursor = response.Cursor
			request.WithSnapshot = false
			err = json.NewEncoder(output).Encode(jsonCursor{Cursor: response.Cursor, InSnapshot: response.InSnapshot})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// printChangeLines encodes into buffers in parallel, because encoding takes several times as long as receiving.
func printChangeLines(output io.Writer, changes []client.Change, buffers []bytes.Buffer) error {
	var group errgroup.Group
	chunks := slices.Collect(slices.Chunk(changes, max(len(changes)/len(buffers)+1, minEncoderChanges)))
	lines := make([][]byte, len(chunks))
	for index, chunk := range chunks {
		group.Go(func() error {
			buffers[index].Reset()
			encoder := json.NewEncoder(&buffers[index])
			encoder.SetEscapeHTML(false)
			for _, change := range chunk {
				if err := encoder.Encode(new(buildJSONChange(change))); err != nil {
					return err
				}
			}
			lines[index] = bulk.EscapeJSON(buffers[index].Bytes())
			return nil
		})
	}
	err := group.Wait()
	for index := 0; err == nil && index < len(chunks); index++ {
		_, err = output.Write(lines[index])
	}
	return err
}
