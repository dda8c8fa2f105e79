package dataapi

import (
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/router"
)

// maxUnrefusedResultBytes is the size up to which the window alone bounds the results.
const maxUnrefusedResultBytes = 1 << 10

var requestOneof = new(wqkvv1.StreamOperation).ProtoReflect().Descriptor().Oneofs().ByName("request")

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

// startOperation takes an encoded StreamOperation that has shareBytes of the window.
func (s *operationStream) startOperation(operation []byte, shareBytes int, deadline time.Time) {
	id, encoded, err := parseOperation(operation)
	if err != nil {
		s.queueError(id, shareBytes, connect.NewError(connect.CodeInvalidArgument, err))
		return
	}
	number, method := encoded.number, streamMethods[encoded.number]
	request := method.newRequest()
	refusal := decodeRequest(encoded.content, request)
	if method.role > security.RoleRead && !s.canWrite {
		refusal = newError(connect.CodePermissionDenied, "%s requires role %s", method.name, method.role)
	}
	if refusal != nil {
		s.queueError(id, shareBytes, refusal)
		return
	}
	s.service.submit(method, request, deadline, func(result *command.Result, err *connect.Error) {
		switch {
		case err != nil:
		case s.queueResult(id, shareBytes, number, method.buildResponse(result)):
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

func (s *operationStream) queueError(id uint64, shareBytes int, err *connect.Error) {
	s.queueResult(id, shareBytes, errorField, &wqkvv1.StreamError{Code: uint32(err.Code()), Message: formatMessage(err), Reason: getReason(err)})
}

// queueResult returns false, and does nothing, if outcome is a large response that the connection's account refuses.
func (s *operationStream) queueResult(id uint64, shareBytes int, number protowire.Number, outcome proto.Message) bool {
	sizeBytes := proto.Size(outcome)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return true
	}
	// The estimate rises at once and falls slowly: one that is too high only costs throughput.
	s.estimatedResultBytes = max(sizeBytes, s.estimatedResultBytes*7/8)
	if sizeBytes <= maxUnrefusedResultBytes || number == errorField {
		s.meter.Add(sizeBytes)
	} else if !s.meter.Reserve(sizeBytes) {
		return false
	}
	if len(s.unsent) == 0 {
		s.wakeSender()
	}
	if len(s.unsent) == 0 || len(s.unsent[len(s.unsent)-1].data) >= maxStreamResponseBytes {
		message := responseBuffers.Get().(*encodedMessage)
		message.data, s.unsent = message.data[:0], append(s.unsent, unsentResponse{encodedMessage: message})
	}
	response := &s.unsent[len(s.unsent)-1]
	response.data = appendResult(response.data, id, number, outcome, sizeBytes)
	response.shareBytes, response.chargedBytes = response.shareBytes+shareBytes, response.chargedBytes+sizeBytes
	return true
}
