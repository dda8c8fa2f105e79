package cli

import (
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"bunting.example/wqkv/client"
)

const (
	exitSuccess = iota
	exitFailure
	exitUsage
	exitRejected
	exitUnavailable
	exitUnknown
	exitFailedPrecondition
)

const exitCodeHelp = `Exit codes:
  0  success
  1  any other failure
  2  invalid usage or argument
  3  the key was not found, or a write's condition failed
  4  unavailable or overloaded; a write to one key had no effect in this attempt, other commands may be partly done
  5  unknown outcome; repeat the command, with the printed identity if it is a write
  6  failed precondition, such as an expired or reused request ID`

// usageError is an error in the command line.
type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// rejectionError is a negative answer whose result has already been printed.
type rejectionError struct{ error }

// printedOutcomeError is like rejectionError, with another exit code.
type printedOutcomeError struct {
	error
	exitCode int
}

// errorClasses maps the error classes of both client libraries to exit codes.
var errorClasses = []struct {
	clientError error
	code        connect.Code
	exitCode    int
}{
	{client.ErrUnknown, connect.CodeUnknown, exitUnknown},
	{client.ErrInvalidArgument, connect.CodeInvalidArgument, exitUsage},
	{client.ErrPermissionDenied, connect.CodePermissionDenied, exitFailure},
	{client.ErrUnavailable, connect.CodeUnavailable, exitUnavailable},
	{client.ErrResourceExhausted, connect.CodeResourceExhausted, exitUnavailable},
	{client.ErrFailedPrecondition, connect.CodeFailedPrecondition, exitFailedPrecondition},
}

func classifyError(err error) (class string, exitCode int) {
	if _, isUsageError := errors.AsType[usageError](err); isUsageError {
		return connect.CodeInvalidArgument.String(), exitUsage
	}
	connectError, isConnectError := errors.AsType[*connect.Error](err)
	for _, entry := range errorClasses {
		if errors.Is(err, entry.clientError) || isConnectError && connectError.Code() == entry.code {
			return entry.code.String(), entry.exitCode
		}
	}
	if isConnectError {
		return connectError.Code().String(), exitFailure
	}
	return "failure", exitFailure
}

type jsonError struct {
	Error   string `json:"error"`
	Reason  string `json:"reason,omitempty"`
	Message string `json:"message"`
	jsonIdentity
}

func buildJSONError(err error) (report jsonError, exitCode int) {
	report.Message = err.Error()
	report.Error, exitCode = classifyError(err)
	if clientError, isClientError := errors.AsType[*client.Error](err); isClientError {
		report.Reason, report.RequestID = clientError.Reason, clientError.RequestID
	}
	if failedWrite, isWriteError := errors.AsType[writeError](err); isWriteError {
		report.jsonIdentity = failedWrite.identity.convertToJSON()
	}
	return report, exitCode
}

// reportError prints err to stderr, and with --json also to stdout, and returns the exit code.
func reportError(command *cobra.Command, err error) int {
	for line := range strings.SplitSeq("wqkv: "+strings.TrimSpace(err.Error()), "\n") {
		command.PrintErrln(escapeMessage(line))
	}
	if _, isRejection := errors.AsType[rejectionError](err); isRejection {
		return exitRejected
	} else if printed, isPrinted := errors.AsType[printedOutcomeError](err); isPrinted {
		return printed.exitCode
	}
	report, exitCode := buildJSONError(err)
	if _, isUsageError := errors.AsType[usageError](err); isUsageError {
		command.PrintErrf("Run '%s --help' for usage.\n", command.CommandPath())
	}
	if isJSONOutput(command) {
		_ = printJSON(command.OutOrStdout(), report) // the error is already on stderr
	}
	return exitCode
}
