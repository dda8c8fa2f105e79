package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"
	"golang.org/x/time/rate"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/transport"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/tools/bulk"
)

// bulkFlags are the flags of import, export, backup and restore.
type bulkFlags struct {
	*clientFlags
	retryTimeout time.Duration
	maxInFlight  uint16
	// reportStall is that of bulk.Cluster.
	reportStall func(error)
}

func addBulkFlags(command *cobra.Command) *bulkFlags {
	f := &bulkFlags{clientFlags: addClientFlags(command)}
	command.Flags().DurationVar(&f.retryTimeout, "retry-timeout", time.Minute, "how long a request is retried while the cluster is overloaded or unavailable")
	return f
}

func (f *bulkFlags) addMaxInFlightFlag(command *cobra.Command) {
	command.Flags().Uint16Var(&f.maxInFlight, "max-in-flight", bulk.DefaultMaxInFlight, "maximum number of unanswered writes; lower it to spare a busy cluster")
}

// runOnCluster connects to the cluster and calls run.
func (f *bulkFlags) runOnCluster(ctx context.Context, run func(bulk.Cluster) error) error {
	connection := router.New(router.Config{Endpoints: f.endpoints, ClusterID: f.getClusterID(), Dialer: transport.Dialer{TLS: f.tlsConfig}, Timeout: f.timeout})
	defer connection.Close()
	cluster := bulk.Cluster{Router: connection, RetryTimeout: f.retryTimeout, ReportStall: f.reportStall}
	err := cluster.RetryCall(ctx, func() error {
		loadContext, cancel := context.WithTimeout(ctx, f.timeout)
		defer cancel()
		_, err := connection.LoadMap(loadContext)
		return err
	})
	if err == nil {
		err = run(cluster)
	}
	if failure, isFailure := errors.AsType[*router.Error](err); isFailure {
		return classifiedError{err, connect.NewError(bulkErrorCodes[failure.Status], nil)}
	}
	return err
}

// bulkErrorCodes select the exit code. An unknown outcome is a general failure, since the
// remedy is to rerun the command and not to resend one request ID.
var bulkErrorCodes = map[command.Status]connect.Code{
	command.StatusDenied:      connect.CodePermissionDenied,
	command.StatusUnavailable: connect.CodeUnavailable,
	command.StatusExhausted:   connect.CodeResourceExhausted,
	command.StatusInvalid:     connect.CodeInvalidArgument,
	command.StatusExpired:     connect.CodeFailedPrecondition,
	command.StatusReused:      connect.CodeFailedPrecondition,
	command.StatusUnknown:     connect.CodeAborted,
}

// classifiedError is an error with the class that classifyError looks for.
type classifiedError struct {
	error
	class *connect.Error
}

func (e classifiedError) Unwrap() error { return e.class }

// createSpoolFile returns an unlinked file, so that even a killed command leaves no balances behind.
func createSpoolFile(directory string) (*os.File, error) {
	file, err := os.CreateTemp(directory, ".wqkv-spool-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

const progressSteps = 1000

// phaseProgress draws one progress bar per phase. Outside a terminal it redraws rarely, to keep logs short.
type phaseProgress struct {
	output io.Writer
	mutex  sync.Mutex
	phase  string
	step   int
	bar    *progressbar.ProgressBar
	stalls rate.Sometimes
}

func newPhaseProgress(command *cobra.Command) *phaseProgress {
	return &phaseProgress{output: command.ErrOrStderr(), stalls: rate.Sometimes{Interval: 10 * time.Second}}
}

func (p *phaseProgress) reportProgress(phase string, fraction float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if phase != p.phase {
		p.endLine()
		interval := 10 * time.Second
		if isTerminal(p.output) {
			interval = 100 * time.Millisecond
		}
		p.phase, p.step = phase, -1
		p.bar = progressbar.NewOptions(progressSteps, progressbar.OptionSetWriter(p.output), progressbar.OptionSetDescription(phase),
			progressbar.OptionSetWidth(30), progressbar.OptionThrottle(interval), progressbar.OptionShowElapsedTimeOnFinish())
	}
	if step := int(fraction * progressSteps); step > p.step {
		p.step = step
		_ = p.bar.Set(step) // a failure to draw does not stop the work
	}
}

func (p *phaseProgress) reportStall(err error) {
	p.stalls.Do(func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.endLine()
		fmt.Fprintf(p.output, "retrying until --retry-timeout: %s; 'wqkv status' shows the nodes to start or repair\n", escapeMessage(err.Error()))
	})
}

// endLine must be called before anything else is printed.
func (p *phaseProgress) endLine() {
	if p.phase != "" {
		p.phase = ""
		fmt.Fprintln(p.output)
	}
}

// isTerminal takes an io.Reader or an io.Writer.
func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}
