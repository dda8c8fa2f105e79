package rpcclient

import (
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
)

// BuildOperation converts a command that KVStream carries. The result has no Id. A command has only the
// digest of an idempotency key, so with command.FlagIdempotencyKey the text of RequestID is sent as that key.
func BuildOperation(request *command.Command) *wqkvv1.StreamOperation {
	key := string(request.Key)
	if request.Kind == command.Get {
		return &wqkvv1.StreamOperation{Request: &wqkvv1.StreamOperation_Get{Get: &wqkvv1.GetRequest{Key: key}}}
	}
	operation, id, expectedVersion := &wqkvv1.StreamOperation{}, request.RequestID.String(), new(request.Condition.ExpectedVersion)
	var idempotencyKey string
	if request.HasIdempotencyKey() {
		id, idempotencyKey = "", id
	}
	var firstSentAt *timestamppb.Timestamp
	if request.FirstSentMs != 0 {
		firstSentAt = timestamppb.New(time.UnixMilli(request.FirstSentMs))
	}
	if request.Condition.Overwrite {
		expectedVersion = nil
	}
	switch request.Kind {
	case command.Put:
		operation.Request = &wqkvv1.StreamOperation_Put{Put: &wqkvv1.PutRequest{
			Key: key, BinaryValue: append([]byte{}, request.Value...), RequestId: id, IdempotencyKey: idempotencyKey, FirstSentAt: firstSentAt,
			ExpectedVersion: expectedVersion, Overwrite: request.Condition.Overwrite,
		}}
	case command.Delete:
		operation.Request = &wqkvv1.StreamOperation_Delete{Delete: &wqkvv1.DeleteRequest{
			Key: key, RequestId: id, IdempotencyKey: idempotencyKey, FirstSentAt: firstSentAt,
			ExpectedVersion: expectedVersion, Overwrite: request.Condition.Overwrite,
		}}
	case command.Add:
		minBalance := new(request.Add.MinBalance)
		if request.Flags&command.FlagDefaultMinimum != 0 {
			minBalance = nil
		}
		operation.Request = &wqkvv1.StreamOperation_Add{Add: &wqkvv1.AddRequest{
			Key: key, Delta: new(request.Add.Delta), RequestId: id, IdempotencyKey: idempotencyKey, FirstSentAt: firstSentAt,
			MinBalance: minBalance, MaxBalance: new(request.Add.MaxBalance), Create: request.Add.Create,
		}}
	case command.Resolve:
		operation.Request = &wqkvv1.StreamOperation_Resolve{Resolve: buildResolveRequest(request)}
	case command.Transfer:
		transfer := buildTransferRequest(request)
		transfer.RequestId, transfer.IdempotencyKey, transfer.FirstSentAt = id, idempotencyKey, firstSentAt
		operation.Request = &wqkvv1.StreamOperation_Transfer{Transfer: transfer}
		if request.Transfer.HoldTimeoutMs != 0 {
			operation.Request = &wqkvv1.StreamOperation_Hold{Hold: &wqkvv1.HoldRequest{
				From: transfer.From, To: transfer.To, Amount: transfer.Amount, Legs: transfer.Legs,
				MinBalance: transfer.MinBalance, RequestId: id, IdempotencyKey: idempotencyKey, FirstSentAt: firstSentAt,
				HoldTimeout: durationpb.New(time.Duration(request.Transfer.HoldTimeoutMs) * time.Millisecond),
			}}
		}
	case command.Capture:
		capture := &wqkvv1.CaptureRequest{From: key, RequestId: id, IdempotencyKey: idempotencyKey, FirstSentAt: firstSentAt}
		if legAmounts := request.AppendLegAmounts(nil); len(legAmounts) > 1 {
			capture.LegAmounts = legAmounts
		} else if request.Capture.Amount != 0 {
			capture.Amount = new(request.Capture.Amount)
		} else {
			capture.CaptureAll = new(true)
		}
		operation.Request = &wqkvv1.StreamOperation_Capture{Capture: capture}
	case command.Void:
		operation.Request = &wqkvv1.StreamOperation_Void{Void: &wqkvv1.VoidRequest{From: key, RequestId: id, IdempotencyKey: idempotencyKey, FirstSentAt: firstSentAt}}
	default:
		panic("rpcclient: no method for the command kind " + request.Kind.String())
	}
	return operation
}

// buildTransferRequest returns the legs and the minimum of a Transfer, in the short form if it has one leg.
func buildTransferRequest(transfer *command.Command) *wqkvv1.TransferRequest {
	request := &wqkvv1.TransferRequest{}
	if transfer.HasMinBalance() {
		request.MinBalance = new(transfer.Transfer.MinBalance)
	}
	legs := transfer.AppendLegs(nil)
	if len(legs) == 1 {
		request.From = string(legs[0].From)
		request.To = string(legs[0].To)
		request.Amount = legs[0].Amount
		return request
	}
	for _, leg := range legs {
		request.Legs = append(request.Legs, &wqkvv1.Leg{From: string(leg.From), To: string(leg.To), Amount: leg.Amount})
	}
	return request
}

// buildResolveRequest takes the result of command.Command.BuildResolve.
func buildResolveRequest(resolve *command.Command) *wqkvv1.ResolveRequest {
	if !resolve.HasResolvedWrite() {
		panic("rpcclient: the Resolve carries no write")
	}
	// A write's field has the same name in both messages.
	operation := BuildOperation(new(resolve.GetResolvedWrite())).ProtoReflect()
	field := operation.WhichOneof(operation.Descriptor().Oneofs().ByName("request"))
	request := &wqkvv1.ResolveRequest{}
	request.ProtoReflect().Set(request.ProtoReflect().Descriptor().Fields().ByName(field.Name()), operation.Get(field))
	return request
}

// ConvertResult converts the response to an operation. An error that is no refusal has StatusUnknown.
func ConvertResult(result *wqkvv1.StreamResult) command.Result {
	switch outcome := result.Outcome.(type) {
	case *wqkvv1.StreamResult_Get:
		return buildReadResult(outcome.Get.Found, outcome.Get.Value, outcome.Get.Version)
	case *wqkvv1.StreamResult_Put:
		return command.Result{Status: getWriteStatus(outcome.Put.Applied), Version: outcome.Put.Version, Value: outcome.Put.Value}
	case *wqkvv1.StreamResult_Delete:
		return command.Result{Status: getWriteStatus(outcome.Delete.Applied), Version: outcome.Delete.Version}
	case *wqkvv1.StreamResult_Add:
		return command.Result{Status: getWriteStatus(outcome.Add.Applied), Version: outcome.Add.Version, Balance: outcome.Add.Balance}
	case *wqkvv1.StreamResult_Resolve:
		resolved := resolveResults[outcome.Resolve.Outcome]
		resolved.Version, resolved.Balance = outcome.Resolve.Version, outcome.Resolve.Balance
		if resolved.Status == command.StatusRejected {
			resolved.Reason = parseReason(outcome.Resolve.Reason)
		}
		return resolved
	case *wqkvv1.StreamResult_Transfer:
		return convertDebitResponse(outcome.Transfer)
	case *wqkvv1.StreamResult_Hold:
		return convertDebitResponse(outcome.Hold)
	case *wqkvv1.StreamResult_Capture:
		return command.Result{Status: getWriteStatus(outcome.Capture.Applied), Reason: parseReason(outcome.Capture.Reason)}
	case *wqkvv1.StreamResult_Void:
		return command.Result{Status: getWriteStatus(outcome.Void.Applied), Reason: parseReason(outcome.Void.Reason)}
	}
	status, isRefusal := FindRefusalStatus(connect.Code(result.GetError().GetCode()))
	if !isRefusal {
		status = command.StatusUnknown
	}
	return command.Result{Status: status, Message: result.GetError().GetMessage()}
}

// debitResponse is the response of a Transfer or a Hold.
type debitResponse interface {
	GetApplied() bool
	GetReason() string
	GetFromBalance() int64
	GetVersion() uint64
}

func convertDebitResponse(response debitResponse) command.Result {
	return command.Result{
		Status: getWriteStatus(response.GetApplied()), Reason: parseReason(response.GetReason()),
		Balance: response.GetFromBalance(), Version: response.GetVersion(),
	}
}

var resolveResults = map[string]command.Result{
	"applied":  {Status: command.StatusOK},
	"rejected": {Status: command.StatusRejected},
	"canceled": {Status: command.StatusRejected},
	"pending":  {Status: command.StatusNotFound, Reason: command.ReasonPending},
	"expired":  {Status: command.StatusNotFound, Reason: command.ReasonExpired},
}

// parseReason returns ReasonNone for an empty or unknown name.
func parseReason(name string) command.Reason {
	for reason := command.ReasonNone; name != "" && reason < command.ReasonReserved; reason++ {
		if reason.String() == name {
			return reason
		}
	}
	return command.ReasonNone
}

func getWriteStatus(isApplied bool) command.Status {
	if isApplied {
		return command.StatusOK
	}
	return command.StatusRejected
}

func buildReadResult(isFound bool, value []byte, version uint64) command.Result {
	if !isFound {
		return command.Result{Status: command.StatusNotFound}
	}
	return command.Result{Value: value, Version: version}
}

var statusByCode = map[connect.Code]command.Status{
	connect.CodeInvalidArgument:    command.StatusInvalid,
	connect.CodeUnauthenticated:    command.StatusDenied,
	connect.CodePermissionDenied:   command.StatusDenied,
	connect.CodeUnavailable:        command.StatusUnavailable,
	connect.CodeResourceExhausted:  command.StatusExhausted,
	connect.CodeFailedPrecondition: command.StatusExpired,
}

// FindRefusalStatus returns the status of a node's error code, if that code means that the attempt had no effect.
func FindRefusalStatus(code connect.Code) (status command.Status, isRefusal bool) {
	status, isRefusal = statusByCode[code]
	return status, isRefusal
}
