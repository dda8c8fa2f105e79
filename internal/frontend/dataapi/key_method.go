package dataapi

import (
	"bytes"
	"context"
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
	name          string
	role          security.Role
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
			response, err := s.execute(method, RequestPointer(request), getDeadline(ctx))
			if err != nil {
				return nil, err
			}
			return response.(ResponsePointer), nil
		}, options)
	}
	return method
}

// buildOwnedResponse returns a response that outlives result.
func (m *keyMethod) buildOwnedResponse(result *command.Result) proto.Message {
	owned := *result
	owned.Value = bytes.Clone(result.Value)
	return m.buildResponse(&owned)
}

// submit starts request and calls done exactly once, with a borrowed result or an error. done must not block.
func (s *Service) submit(method *keyMethod, request proto.Message, callerDeadline time.Time, done func(*command.Result, *connect.Error)) {
	parsed, err := method.buildCommand(request)
	if err == nil {
		err = parsed.Validate(command.MaxValueBytes)
	}
	if err != nil {
		done(nil, ConvertRouterError(&router.Error{Status: command.StatusInvalid, Message: err.Error()}))
		return
	}
	startTime, requestID := time.Now(), parsed.GetResolvableID()
	shard := s.config.Router.FindShard(parsed.Key)
	if err := s.beginRequest(method.name, shard); err != nil {
		done(nil, err)
		return
	}
	s.config.Router.Submit(shard, &parsed, ComputeDeadline(startTime, callerDeadline, s.config.Timeout), func(result *command.Result) {
		var err *connect.Error
		if !result.Status.IsDefinite() {
			err = ConvertRouterError(&router.Error{Status: result.Status, Refusal: result.Refusal, Message: result.Message, RequestID: requestID})
		}
		s.endRequest(method.name, shard, startTime, err)
		done(result, err)
	})
}

// execute is submit that waits. The router ends every request by its deadline.
func (s *Service) execute(method *keyMethod, request proto.Message, callerDeadline time.Time) (response proto.Message, err *connect.Error) {
	finished := make(chan struct{})
	s.submit(method, request, callerDeadline, func(result *command.Result, failure *connect.Error) {
		if err = failure; err == nil {
			response = method.buildOwnedResponse(result)
		}
		close(finished)
	})
	<-finished
	return response, err
}

// buildUnaryHandler serves plain gRPC without a goroutine: the router's callback sends the response.
func (s *Service) buildUnaryHandler(method *keyMethod) h2server.UnaryHandler {
	return func(call *h2server.Call, message []byte) {
		request := method.newRequest()
		if err := decodeRequest(message, request); err != nil {
			failCall(call, err)
			return
		}
		s.submit(method, request, call.GetDeadline(), func(result *command.Result, err *connect.Error) {
			if err != nil {
				failCall(call, err)
			} else {
				call.Reply(method.buildResponse(result))
			}
		})
	}
}

func decodeRequest(message []byte, request proto.Message) *connect.Error {
	err := proto.Unmarshal(message, request)
	if err == nil {
		err = checkUnknownFields(request)
	}
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	return nil
}
