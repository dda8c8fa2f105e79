package dataapi

import (
	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/frontend/h2server"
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

// operationStarter has the state of one goroutine that starts a stream's operations.
type operationStarter struct {
	stream    *operationStream
	permit    *h2server.IntakePermit
	workCount int
	// requests are reused. The index is that of streamMethods.
	requests [len(streamMethods)]proto.Message
}

// extendTurn acquires the permit, and lets the others pass after each permitWork.
func (s *operationStarter) extendTurn(work int) {
	s.workCount += work
	if s.workCount >= permitWork {
		s.workCount = 0
		s.permit.Release()
	}
	s.permit.Acquire()
}

// startOperations starts, queues or refuses each encoded StreamOperation of a message. It keeps the permit.
func (s *operationStarter) startOperations(operations [][]byte, timing *messageTiming) {
	s.extendTurn(messageWork)
	for _, encoded := range operations {
		s.extendTurn(1)
		if timing.lateness != h2server.Timely && s.stream.shedOperation(timing) && s.stream.refuseEncoded(encoded) {
			continue
		}
		s.extendTurn(decodingWork)
		operation, request, err := s.decodeOperation(encoded)
		if err != nil {
			s.stream.queueError(operation.id, windowShare{}, err)
			continue
		}
		flow := flowID{s.stream.service.config.Router.FindShard(request.Key), request.Kind.IsRead(), request.Kind.IsSettling()}
		hasSmallResult := !flow.isRead && request.Kind != command.Put // A rejected Put returns the current value.
		queued := queuedOperation{encoded, timing, hasSmallResult}
		if share, refused := s.stream.admitOperation(flow, queued); refused != nil {
			s.stream.refuseOperation(operation, &request, refused)
		} else if share.flow != nil {
			s.stream.submitOperation(operation, &request, share, queued)
		}
	}
}

// resumeOperation acquires the permit. It decodes the operation again, because a decoded one takes several times the memory.
func (s *operationStarter) resumeOperation(dequeued *dequeuedOperation) {
	s.permit.Acquire()
	switch operation, request, err := s.decodeOperation(dequeued.encoded); {
	case err != nil:
		s.stream.queueError(operation.id, dequeued.share, err)
	case dequeued.share.flow == nil:
		s.stream.refuseOperation(operation, &request, &backlogRefusal)
	default:
		s.stream.submitOperation(operation, &request, dequeued.share, dequeued.queuedOperation)
	}
}

// decodeOperation returns the operation's id also with an error.
func (s *operationStarter) decodeOperation(encoded []byte) (streamOperation, command.Command, *connect.Error) {
	operation, err := parseOperation(encoded)
	if err != nil {
		return operation, command.Command{}, connect.NewError(connect.CodeInvalidArgument, err)
	}
	field := operation.methodField
	method := streamMethods[field]
	if method.role > security.RoleRead && !s.stream.canWrite {
		return operation, command.Command{}, newDeniedError("%s requires role %s", method.name, method.role)
	}
	if s.requests[field] == nil {
		s.requests[field] = method.newRequest()
	}
	defer proto.Reset(s.requests[field]) // An idle stream would keep its fields, which no account has.
	if err := decodeRequest(operation.request, s.requests[field]); err != nil {
		return operation, command.Command{}, err
	}
	request, invalid := method.parseCommand(s.requests[field])
	return operation, request, invalid
}

// refuseEncoded reports whether it has refused an overdue StreamOperation without decoding its request.
func (s *operationStream) refuseEncoded(encoded []byte) bool {
	operation, err := parseOperation(encoded)
	if err != nil || streamMethods[operation.methodField].role > security.RoleRead && !s.canWrite {
		return false
	}
	failed := s.service.refuseEncoded(streamMethods[operation.methodField], operation.request)
	if failed != nil {
		s.queueResult(operation.id, errorField, failed.getStreamError(), windowShare{})
	}
	return failed != nil
}

func (s *operationStream) refuseOperation(operation streamOperation, request *command.Command, cause *refusal) {
	failed := s.service.refuseCommand(streamMethods[operation.methodField], request, cause)
	s.queueResult(operation.id, errorField, failed.getStreamError(), windowShare{})
}

// submitOperation returns an operation without a timeout to the backlog if the router's queue is full.
func (s *operationStream) submitOperation(operation streamOperation, request *command.Command, share windowShare, queued queuedOperation) {
	id, field, method := operation.id, operation.methodField, streamMethods[operation.methodField]
	isSubmitted := s.service.submitCommand(s.caller, method, request, queued.deadline, queued.timeout == 0, func(result *command.Result, failed *failure) {
		switch {
		case failed != nil:
			if failed.err.Code() == connect.CodeResourceExhausted {
				s.noteRefusal()
			}
			s.queueResult(id, errorField, failed.getStreamError(), share)
		case s.queueResult(id, field, mustMarshal(method.buildResponse(result)), share):
		case method.role == security.RoleRead:
			s.queueError(id, share, newOverloadError("unsent results have reached their memory limit"))
		default:
			const message = "the result was dropped because unsent results have reached their memory limit"
			s.queueError(id, share, ConvertRouterError(&router.Error{Status: command.StatusUnknown, Refusal: command.RefusalOverload, Message: message}))
		}
	})
	if !isSubmitted {
		s.deferOperation(share, queued)
	}
}

func (s *operationStream) queueError(id uint64, share windowShare, err *connect.Error) {
	s.queueResult(id, errorField, newFailure(err).getStreamError(), share)
}

// queueResult returns false, and queues nothing, if outcome is a large response that the connection's account refuses.
func (s *operationStream) queueResult(id uint64, outcomeField protowire.Number, outcome []byte, share windowShare) bool {
	header := appendResultHeader(make([]byte, 0, 32), id, outcomeField, len(outcome))
	sizeBytes := len(header) + len(outcome)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return true
	}
	if outcomeField != errorField {
		s.window.noteAnswer(share.flow, sizeBytes)
	}
	if sizeBytes <= maxUnrefusedResultBytes || outcomeField == errorField {
		s.meter.Add(sizeBytes)
	} else if !s.meter.Reserve(sizeBytes) {
		return false
	}
	if len(s.unsent) == 0 {
		sendSignal(s.hasWork)
	}
	if len(s.unsent) == 0 || len(*s.unsent[len(s.unsent)-1].message) >= maxStreamResponseBytes {
		s.unsent = append(s.unsent, unsentResponse{message: responseMessages.Get().(*responseMessage)})
	}
	response := &s.unsent[len(s.unsent)-1]
	*response.message = append(append(*response.message, header...), outcome...)
	response.shareBytes += share.sizeBytes
	response.resultCount++
	s.window.addResult(share)
	return true
}
