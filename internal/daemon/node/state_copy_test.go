package node

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/kv"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/daemon/storage"
)

// slowStore calls beforeWrite for each part of a checkpoint.
type slowStore struct {
	storage.Store
	beforeWrite func()
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func (s slowStore) WriteCheckpoint(id uint64, source io.WriterTo) (int64, error) {
	return s.Store.WriteCheckpoint(id, writerToFunc(func(file io.Writer) error {
		_, err := source.WriteTo(writerFunc(func(data []byte) (int, error) {
			s.beforeWrite()
			return file.Write(data)
		}))
		return err
	}))
}

// sendToSlowDisk sends a state copy that fits in the socket buffers, with a header that the engine refuses once the copy is saved.
func sendToSlowDisk(t *testing.T, progressTimeout time.Duration, beforeWrite func()) error {
	running := startNode(t, "n1")
	n := &Node{id: 2, config: running.config, logger: running.logger, store: slowStore{running.store, beforeWrite}, ctx: t.Context(), inbox: running.inbox, loop: running.loop, stateCopies: newStateCopyLimits()}
	n.stateCopies.progressTimeout = progressTimeout
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { n.serveStateCopy(writer, request, 1) }))
	t.Cleanup(server.Close)
	n.maps.current.Store(&encodedMap{decoded: &placement.Map{Nodes: []placement.Node{{ID: 2, Name: "n2", Address: server.Listener.Addr().String()}}}})
	state := kv.NewStore()
	for index := range 1000 {
		put := command.Command{
			Kind: command.Put, Key: buildKey(index), Value: make([]byte, 1000), RequestID: command.NewRequestID(),
			Condition: command.Condition{Overwrite: true},
		}
		state.Apply(uint64(index+1), put.AppendTo(nil), command.HashKey(put.Key), new(command.Result))
	}
	return n.sendStateCopy(2, nil, state.OpenView())
}

func TestSlowSaveOfStateCopyOutlastsProgressTimeout(t *testing.T) {
	// The save must be slow and never stall, and the machine's load decides which timeout separates the two.
	for progressTimeout := 2 * time.Second; progressTimeout <= 32*time.Second; progressTimeout *= 4 {
		if checkSlowSaveOutlastsTimeout(t, progressTimeout) {
			return
		}
	}
	t.Fatal("the save stalled for half of every timeout")
}

// checkSlowSaveOutlastsTimeout returns false if the state copy has failed after a real stall of half of progressTimeout.
func checkSlowSaveOutlastsTimeout(t *testing.T, progressTimeout time.Duration) (isChecked bool) {
	var mutex sync.Mutex
	eventTimes := []time.Time{time.Now()}
	err := sendToSlowDisk(t, progressTimeout, func() {
		mutex.Lock()
		eventTimes = append(eventTimes, time.Now())
		mutex.Unlock()
		time.Sleep(progressTimeout / 20)
	})
	mutex.Lock()
	defer mutex.Unlock()
	writeCount := len(eventTimes) - 1
	if err != nil && strings.Contains(err.Error(), "names no shard") && writeCount >= 30 {
		return true
	}
	eventTimes = append(eventTimes, time.Now())
	for index, eventTime := range eventTimes[1:] {
		if eventTime.Sub(eventTimes[index]) > progressTimeout/2 {
			return false
		}
	}
	t.Errorf("sendStateCopy returned %v after %d writes, expected the engine's refusal of the header after at least 30", err, writeCount)
	return true
}

func TestStalledSaveOfStateCopyTimesOut(t *testing.T) {
	if err := sendToSlowDisk(t, 500*time.Millisecond, func() { <-t.Context().Done() }); !errors.Is(err, errStateCopyStalled) {
		t.Fatalf("sendStateCopy returned %v, expected errStateCopyStalled", err)
	}
}

func TestOldStateIsFreedOnlyIfThatMakesStateCopyFit(t *testing.T) {
	const limitMiB = 1000
	for name, sizes := range map[string]struct {
		liveMiB, replacedMiB, copyMiB int64
		expected                      bool
	}{
		"fits beside":                 {200, 100, 100, false},
		"half of the memory":          {550, 500, 510, true},
		"all that admits writes":      {750, 700, 700, true},
		"small shard of a full node":  {760, 10, 10, false},
		"no old state":                {400, 0, 300, false},
		"too large even in its place": {700, 100, 400, false},
	} {
		if actual := shouldFreeOldState(sizes.liveMiB<<20, limitMiB<<20, sizes.replacedMiB<<20, sizes.copyMiB<<20); actual != sizes.expected {
			t.Errorf("%s: shouldFreeOldState returned %t", name, actual)
		}
	}
}
