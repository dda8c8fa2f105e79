package dataapi

import (
	"cmp"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/router"
)

// maxUnrefusedResultBytes is the size up to which the window alone bounds the results.
const maxUnrefusedResultBytes = 1 << 10

var (
	requestOneof = new(wqkvv1.StreamOperation).ProtoReflect().Descriptor().Oneofs().ByName("request")
	resultFields = new(wqkvv1.StreamResult).ProtoReflect().Descriptor().Fields()
)

// streamMethods is indexed by the field number that a method has in both StreamOperation and StreamResult.
var streamMethods = func() map[protowire.Number]*keyMethod {
	methods := map[protowire.Number]*keyMethod{}
	for index := range requestOneof.Fields().Len() {
		field := requestOneof.Fields().Get(index)
		for _, method := range keyMethods {
			if method.newRequest().ProtoReflect().Descriptor() == field.Message() {
				methods[field.Number()] = method
			}
		}
	}
	return methods
}()

// startOperation takes an operation that has shareBytes of the window.
func (s *operationStream) startOperation(operation *wqkvv1.StreamOperation, shareBytes int, deadline time.Time) {
	id, field := operation.Id, operation.ProtoReflect().WhichOneof(requestOneof)
	if field == nil {
		s.queueError(id, shareBytes, newError(connect.CodeInvalidArgument, "the operation has no request that this server knows"))
		return
	}
	method, request := streamMethods[field.Number()], operation.ProtoReflect().Get(field).Message().Interface()
	var refusal *connect.Error
	if err := cmp.Or(checkUnknownFields(operation), checkUnknownFields(request)); err != nil {
		refusal = connect.NewError(connect.CodeInvalidArgument, err)
	}
	if method.role > security.RoleRead && !s.canWrite {
		refusal = newError(connect.CodePermissionDenied, "%s requires role %s", method.name, method.role)
	}
	if refusal != nil {
		s.queueError(id, shareBytes, refusal)
		return
	}
	s.service.submit(s.caller, method, request, deadline, func(result *command.Result, failed *failure) {
		var err *connect.Error
		switch {
		case failed != nil:
			s.queueFailure(id, shareBytes, failed)
			return
		case s.queueResult(buildStreamResult(id, field.Number(), method.buildOwnedResponse(result)), shareBytes):
			return
		case method.role == security.RoleRead:
			err = newOverloadError("unsent results have reached their memory limit")
		default:
			const message = "the result was dropped because unsent results have reached their memory limit"
			err = ConvertRouterError(&router.Error{Status: command.StatusUnknown, Refusal: command.RefusalOverload, Message: message})
		}
		s.queueError(id, shareBytes, err)
	})
}

func buildStreamResult(id uint64, number protowire.Number, response proto.Message) *wqkvv1.StreamResult {
	result := &wqkvv1.StreamResult{Id: id}
	result.ProtoReflect().Set(resultFields.ByNumber(number), protoreflect.ValueOfMessage(response.ProtoReflect()))
	return result
}

func (s *operationStream) queueError(id uint64, shareBytes int, err *connect.Error) {
	s.queueFailure(id, shareBytes, newFailure(err))
}

func (s *operationStream) queueFailure(id uint64, shareBytes int, failed *failure) {
	s.queueResult(&wqkvv1.StreamResult{Id: id, Outcome: &wqkvv1.StreamResult_Error{Error: failed.getStreamError()}}, shareBytes)
}

// queueResult returns false, and does nothing, if result has a large response that the connection's account refuses.
func (s *operationStream) queueResult(result *wqkvv1.StreamResult, shareBytes int) bool {
	sizeBytes := proto.Size(result)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return true
	}
	// The estimate rises at once and falls slowly: one that is too high only costs throughput.
	s.estimatedResultBytes = max(sizeBytes, s.estimatedResultBytes*7/8)
	if sizeBytes <= maxUnrefusedResultBytes || result.GetError() != nil {
		s.meter.Add(sizeBytes)
	} else if !s.meter.Reserve(sizeBytes) {
		return false
	}
	if len(s.unsent) == 0 {
		s.wakeSender()
	}
	if len(s.unsent) == 0 || s.unsent[len(s.unsent)-1].chargedBytes >= maxStreamResponseBytes {
		s.unsent = append(s.unsent, unsentResponse{})
	}
	response := &s.unsent[len(s.unsent)-1]
	response.results = append(response.results, result)
	response.shareBytes, response.chargedBytes = response.shareBytes+shareBytes, response.chargedBytes+sizeBytes
	return true
}
