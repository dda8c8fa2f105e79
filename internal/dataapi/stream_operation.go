package dataapi

import (
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/security"
)

const (
	// resultOverheadBytes is the memory of an unsent result without its value.
	resultOverheadBytes = 256
	// maxUnrefusedResultBytes is the size up to which the window alone bounds the results.
	maxUnrefusedResultBytes = 1 << 10
)

// streamMethod is a keyMethod with its field in a StreamResult.
type streamMethod struct {
	*keyMethod
	resultField protoreflect.FieldDescriptor
}

var requestOneof = new(wqkvv1.StreamOperation).ProtoReflect().Descriptor().Oneofs().ByName("request")

// streamMethods is indexed by the field number that a method has in both StreamOperation and StreamResult.
var streamMethods = func() map[protoreflect.FieldNumber]streamMethod {
	methods, resultFields := map[protoreflect.FieldNumber]streamMethod{}, new(wqkvv1.StreamResult).ProtoReflect().Descriptor().Fields()
	for index := range requestOneof.Fields().Len() {
		field := requestOneof.Fields().Get(index)
		for _, method := range keyMethods {
			if method.newRequest().ProtoReflect().Descriptor() == field.Message() {
				methods[field.Number()] = streamMethod{method, resultFields.ByNumber(field.Number())}
			}
		}
	}
	return methods
}()

// checkStreamRequest returns the deadline of the request's operations, which may be zero, as callDeadline may.
func checkStreamRequest(request *wqkvv1.StreamRequest, callDeadline time.Time) (time.Time, error) {
	if err := checkUnknownFields(request); err != nil {
		return time.Time{}, err
	}
	if count := len(request.Operations); count > maxMessageOperations {
		return time.Time{}, fmt.Errorf("operations has %d entries; the limit is %d", count, maxMessageOperations)
	}
	if request.Timeout == nil {
		return callDeadline, nil
	}
	timeout := request.Timeout.AsDuration()
	if timeout <= 0 {
		return time.Time{}, fmt.Errorf("timeout is %v, expected a positive duration", timeout)
	}
	if !callDeadline.IsZero() {
		timeout = min(timeout, time.Until(callDeadline))
	}
	return time.Now().Add(timeout), nil
}

// parseOperation returns the method and the request of an operation that the caller may start.
func (s *operationStream) parseOperation(operation *wqkvv1.StreamOperation) (streamMethod, proto.Message, *connect.Error) {
	reflected := operation.ProtoReflect()
	field, err := reflected.WhichOneof(requestOneof), checkUnknownFields(operation)
	if err == nil && field == nil {
		err = errors.New("the operation has no request")
	}
	if err != nil {
		return streamMethod{}, nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	method, request := streamMethods[field.Number()], reflected.Get(field).Message().Interface()
	if err := checkUnknownFields(request); err != nil {
		return method, nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if method.role > security.RoleRead && !s.canWrite {
		return method, nil, newError(connect.CodePermissionDenied, "%s requires role %s", method.name, method.role)
	}
	return method, request, nil
}

// finishedOperation is an unsent result, with its share of the window and its charge to the meter.
type finishedOperation struct {
	result                *wqkvv1.StreamResult
	shareBytes, sizeBytes int
}

// startOperation waits for the window. It fails only if the stream is ending.
func (s *operationStream) startOperation(operation *wqkvv1.StreamOperation, deadline time.Time) error {
	shareBytes, err := s.acquireWindow(len(operation.GetPut().GetValue()) + len(operation.GetPut().GetBinaryValue()))
	if err != nil {
		return err
	}
	id := operation.Id
	method, request, refusal := s.parseOperation(operation)
	done := func(result *command.Result, err *connect.Error) {
		finished := finishedOperation{&wqkvv1.StreamResult{Id: id}, shareBytes, resultOverheadBytes}
		if err != nil {
			finished.result.Outcome = buildStreamError(err)
		} else {
			finished.sizeBytes += len(result.Value)
			finished.result.ProtoReflect().Set(method.resultField, protoreflect.ValueOfMessage(method.buildOwnedResponse(result).ProtoReflect()))
		}
		s.queueResult(finished, method.keyMethod)
	}
	if refusal != nil {
		done(nil, refusal)
	} else {
		s.service.submit(method.keyMethod, request, deadline, done)
	}
	return nil
}

func (s *operationStream) queueResult(finished finishedOperation, method *keyMethod) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return
	}
	// The estimate rises at once and falls slowly: one that is too high only costs throughput.
	s.estimatedResultBytes = max(finished.sizeBytes-resultOverheadBytes, s.estimatedResultBytes*7/8)
	if finished.sizeBytes <= maxUnrefusedResultBytes {
		s.meter.Add(finished.sizeBytes)
	} else if !s.meter.Reserve(finished.sizeBytes) {
		err := newOverloadError("unsent results have reached their memory limit")
		if method.role > security.RoleRead {
			err = ConvertRouterError(&router.Error{Status: command.StatusUnknown, Refusal: command.RefusalOverload, Message: "the result was dropped because unsent results have reached their memory limit"})
		}
		finished.result.Outcome, finished.sizeBytes = buildStreamError(err), 0
	}
	if s.unsent = append(s.unsent, finished); len(s.unsent) == 1 {
		s.wakeSender()
	}
}

func buildStreamError(err *connect.Error) *wqkvv1.StreamResult_Error {
	return &wqkvv1.StreamResult_Error{Error: &wqkvv1.StreamError{Code: uint32(err.Code()), Message: formatMessage(err), Reason: getReason(err)}}
}
