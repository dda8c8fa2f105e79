package transport

import (
	"bufio"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// progressHeader asks for responses with status 102. A caller without it would take one for a refusal.
const progressHeader = "Wqkv-Progress"

// refusalTimeout is the wait for a response after a failed upload: a handler that refuses one closes the connection.
const refusalTimeout = time.Second

// exchangeWithProgress reads responses while it sends message, because socket buffers hide the progress of a slow upload.
func exchangeWithProgress(stream net.Conn, reader *bufio.Reader, message *http.Request, noteProgress func()) (*http.Response, error) {
	message.Header.Set(progressHeader, "1")
	var sender errgroup.Group
	sender.Go(func() error {
		if err := message.Write(stream); err != nil {
			return errors.Join(err, stream.SetReadDeadline(time.Now().Add(refusalTimeout)))
		}
		return nil
	})
	response, err := http.ReadResponse(reader, message)
	for err == nil && response.StatusCode == http.StatusProcessing {
		noteProgress()
		response, err = http.ReadResponse(reader, message)
	}
	_ = stream.SetWriteDeadline(time.Now()) // It fails only on a closed socket.
	if sendErr := sender.Wait(); err != nil {
		return nil, errors.Join(err, sendErr)
	}
	return response, nil
}

// ProgressReporter calls Request.NoteProgress of a handler's caller while the handler advances.
type ProgressReporter struct {
	startTime time.Time
	// activeUntil is a time.Duration since startTime.
	activeUntil atomic.Int64
	stopped     chan struct{}
	sender      sync.WaitGroup
}

// StartProgressReporter reports at most once per interval. The handler must call Stop before it uses writer.
func StartProgressReporter(writer http.ResponseWriter, request *http.Request, interval time.Duration) *ProgressReporter {
	p := &ProgressReporter{startTime: time.Now(), stopped: make(chan struct{})}
	if request.Header.Get(progressHeader) != "" {
		p.sender.Go(func() { p.sendReports(writer, interval) })
	}
	return p
}

func (p *ProgressReporter) sendReports(writer http.ResponseWriter, interval time.Duration) {
	for {
		intervalStart := time.Since(p.startTime)
		select {
		case <-p.stopped:
			return
		case <-time.After(interval):
			if time.Duration(p.activeUntil.Load()) > intervalStart {
				writer.WriteHeader(http.StatusProcessing)
			}
		}
	}
}

// NoteProgress also counts the next allowance as progress, for a step that cannot report any.
func (p *ProgressReporter) NoteProgress(allowance time.Duration) {
	p.activeUntil.Store(int64(time.Since(p.startTime) + allowance))
}

// Stop returns once no report is being written.
func (p *ProgressReporter) Stop() {
	close(p.stopped)
	p.sender.Wait()
}
