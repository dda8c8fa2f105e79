package dataapi

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/frontend/h2server"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/router"
)

// keyMethod is a method of wqkv.v1.KV that is one command to one shard.
type keyMethod struct {
	name string
	role security.Role
	// isSettling is that of the kind of its commands.
	isSettling    bool
	newRequest    func() proto.Message
	buildCommand  func(proto.Message) (command.Command, error)
	buildResponse func(*command.Result) proto.Message
	// buildHandler serves every protocol of connect.
	buildHandler func(*Service, connect.HandlerOption) http.Handler
}

// messagePointer is the pointer type of a generated message.
type messagePointer[Message any] interface {
	*Message
	proto.Message
}

// defineMethod takes a buildCommand that fails only for an invalid argument, and a buildResponse that may alias the result's Value.
func defineMethod[Request, Response any, RequestPointer messagePointer[Request], ResponsePointer messagePointer[Response]](
	name string, role security.Role, buildCommand func(RequestPointer) (command.Command, error), buildResponse func(*command.Result) ResponsePointer,
) *keyMethod {
	method := &keyMethod{
		name: name, role: role,
		newRequest:    func() proto.Message { return RequestPointer(new(Request)) },
		buildCommand:  func(request proto.Message) (command.Command, error) { return buildCommand(request.(RequestPointer)) },
		buildResponse: func(result *command.Result) proto.Message { return buildResponse(result) },
	}
	method.buildHandler = func(s *Service, options connect.HandlerOption) http.Handler {
		return connect.NewUnaryHandlerSimple(formatProcedure(name), func(ctx context.Context, request *Request) (*Response, error) {
			response, failed := s.execute(ctx, method, RequestPointer(request))
			if failed != nil {
				return nil, copyError(failed.err)
			}
			return response.(ResponsePointer), nil
		}, options)
	}
	return method
}

func markSettling(method *keyMethod) *keyMethod {
	method.isSettling = true
	return method
}

// buildOwnedResponse returns a response that outlives result.
func (m *keyMethod) buildOwnedResponse(result *command.Result) proto.Message {
	owned := *result
	owned.Value = bytes.Clone(result.Value)
	return m.buildResponse(&owned)
}

func (m *keyMethod) parseCommand(request proto.Message) (command.Command, *connect.Error) {
	parsed, err := m.buildCommand(request)
	if err == nil {
		err = parsed.Validate(command.MaxValueBytes)
	}
	if err != nil {
		return parsed, ConvertRouterError(&router.Error{Status: command.StatusInvalid, Message: err.Error()})
	}
	return parsed, nil
}

// submit starts request and calls done exactly once, with a borrowed result or an error. done must not block.
func (s *Service) submit(from caller, method *keyMethod, request proto.Message, callerDeadline time.Time, done func(*command.Result, *failure)) {
	if parsed, err := method.parseCommand(request); err != nil {
		done(nil, newFailure(err))
	} else {
		s.submitCommand(from, method, &parsed, ComputeDeadline(time.Now(), callerDeadline, s.config.Timeout), false, done)
	}
}

// refusal is the cause for which a request is not passed to the router.
type refusal struct {
	status  command.Status
	reason  command.Refusal
	message string
}

var overdueRefusal = refusal{command.StatusExhausted, command.RefusalOverload, "the server is overloaded: it reads the calls of this connection too late"}

// refuseCommand asks the router for the error, which is unknown if an earlier call of the same write may still apply.
func (s *Service) refuseCommand(method *keyMethod, request *command.Command, cause *refusal) *failure {
	startTime := s.beginRequest()
	result := s.config.Router.RefuseRequest(request, cause.status, cause.reason, cause.message)
	failed := s.refusals.convertResult(&result, request.GetResolvableID())
	s.endRequest(method.name, startTime, failed.err)
	return failed
}

// submitCommand is submit for a valid request, and a deadline from ComputeDeadline. It returns false, and never calls done, if the router defers request.
func (s *Service) submitCommand(from caller, method *keyMethod, request *command.Command, deadline time.Time, canDefer bool, done func(*command.Result, *failure)) bool {
	if err := from.permit.CheckCommand(request); err != nil {
		done(nil, s.refuseCommand(method, request, &refusal{status: command.StatusDenied, message: err.Error()}))
		return true
	}
	from.permit.AttachScope(request)
	startTime, requestID := s.beginRequest(), request.GetResolvableID()
	kind := request.Kind
	isSubmitted := s.config.Router.SubmitOrDefer(from.id, s.config.Router.FindShard(request.Key), request, deadline, canDefer, func(result *command.Result) {
		if result.Status.IsDefinite() && checkReadValue(kind, result) != nil {
			result = &command.Result{Status: command.StatusUnavailable, Message: "the replica's answer is malformed"}
		}
		if result.Status.IsDefinite() {
			s.endRequest(method.name, startTime, nil)
			done(result, nil)
			return
		}
		failed := s.refusals.convertResult(result, requestID)
		s.endRequest(method.name, startTime, failed.err)
		done(nil, failed)
	})
	if !isSubmitted {
		s.pendingCount.Add(-1)
	}
	return isSubmitted
}

// execute is submit that waits. The router ends every request by its deadline.
func (s *Service) execute(ctx context.Context, method *keyMethod, request proto.Message) (response proto.Message, failed *failure) {
	finished := make(chan struct{})
	s.submit(getCaller(ctx), method, request, getDeadline(ctx), func(result *command.Result, outcome *failure) {
		if failed = outcome; failed == nil {
			response = method.buildOwnedResponse(result)
		}
		close(finished)
	})
	<-finished
	return response, failed
}

// buildUnaryHandler serves plain gRPC without a goroutine: the router's callback sends the response.
func (s *Service) buildUnaryHandler(method *keyMethod, from caller) h2server.UnaryHandler {
	return func(call *h2server.Call, message []byte) {
		isOverdue := call.ClassifyLateness().MustRefuse(method.isSettling)
		if isOverdue {
			if failed := s.refuseEncoded(method, message); failed != nil {
				call.Fail(failed.getGRPCStatus())
				return
			}
		}
		request := method.newRequest()
		if err := decodeRequest(message, request); err != nil {
			failCall(call, err)
			return
		}
		if isOverdue {
			if parsed, err := method.parseCommand(request); err == nil {
				call.Fail(s.refuseCommand(method, &parsed, &overdueRefusal).getGRPCStatus())
				return
			}
		}
		s.submit(from, method, request, call.GetDeadline(), func(result *command.Result, failed *failure) {
			if failed != nil {
				call.Fail(failed.getGRPCStatus())
			} else {
				call.Reply(method.buildResponse(result))
			}
		})
	}
}

func decodeRequest(message []byte, request proto.Message) *connect.Error {
	err := unmarshalRequest(message, request)
	if err == nil {
		err = checkUnknownFields(request)
	}
	if limitErr, isLimitErr := errors.AsType[*connect.Error](err); isLimitErr {
		return limitErr
	}
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	return nil
}
