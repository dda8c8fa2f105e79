package dataapi

import (
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/router"
)

// maxUnrefusedResultBytes is the size up to which the window alone bounds the results.
const maxUnrefusedResultBytes = 1 << 10

var requestOneof = new(wqkvv1.StreamOperation).ProtoReflect().Descriptor().Oneofs().ByName("request")

// streamMethods is indexed by the field number that a method has in both StreamOperation and StreamResult.
var streamMethods = func() (methods [maxMethodField + 1]*keyMethod) {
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

// startOperation takes an encoded StreamOperation that has shareBytes of the window.
func (s *operationStream) startOperation(encoded []byte, shareBytes int, deadline time.Time) {
	operation, err := parseOperation(encoded)
	id, field := operation.id, operation.methodField
	if err != nil {
		s.queueError(id, shareBytes, connect.NewError(connect.CodeInvalidArgument, err))
		return
	}
	method := streamMethods[field]
	if method.role > security.RoleRead && !s.canWrite {
		s.queueError(id, shareBytes, newError(connect.CodePermissionDenied, "%s requires role %s", method.name, method.role))
		return
	}
	if s.requests[field] == nil {
		s.requests[field] = method.newRequest()
	}
	if err := decodeRequest(operation.request, s.requests[field]); err != nil {
		s.queueError(id, shareBytes, err)
		return
	}
	s.service.submit(s.caller, method, s.requests[field], deadline, func(result *command.Result, failed *failure) {
		switch {
		case failed != nil:
			s.queueResult(id, errorField, failed.getStreamError(), shareBytes)
		case s.queueResult(id, field, mustMarshal(method.buildResponse(result)), shareBytes):
		case method.role == security.RoleRead:
			s.queueError(id, shareBytes, newOverloadError("unsent results have reached their memory limit"))
		default:
			const message = "the result was dropped because unsent results have reached their memory limit"
			s.queueError(id, shareBytes, ConvertRouterError(&router.Error{Status: command.StatusUnknown, Refusal: command.RefusalOverload, Message: message}))
		}
	})
}

func (s *operationStream) queueError(id uint64, shareBytes int, err *connect.Error) {
	s.queueResult(id, errorField, newFailure(err).getStreamError(), shareBytes)
}

// queueResult returns false, and does nothing, if outcome is a large response that the connection's account refuses.
func (s *operationStream) queueResult(id uint64, outcomeField protowire.Number, outcome []byte, shareBytes int) bool {
	header := appendResultHeader(make([]byte, 0, 32), id, outcomeField, len(outcome))
	sizeBytes := len(header) + len(outcome)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return true
	}
	// The estimate rises at once and falls slowly: one that is too high only costs throughput.
	s.estimatedResultBytes = max(sizeBytes, s.estimatedResultBytes*7/8)
	if sizeBytes <= maxUnrefusedResultBytes || outcomeField == errorField {
		s.meter.Add(sizeBytes)
	} else if !s.meter.Reserve(sizeBytes) {
		return false
	}
	if len(s.unsent) == 0 {
		s.wakeSender()
	}
	if len(s.unsent) == 0 || len(*s.unsent[len(s.unsent)-1].message) >= maxStreamResponseBytes {
		s.unsent = append(s.unsent, unsentResponse{message: responseMessages.Get().(*responseMessage)})
	}
	response := &s.unsent[len(s.unsent)-1]
	*response.message = append(append(*response.message, header...), outcome...)
	response.shareBytes += shareBytes
	return true
}
