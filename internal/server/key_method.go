package server

import (
	"context"
	"errors"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/h2server"
	"bunting.example/wqkv/internal/router"
)

// keyMethod defines a method on one key, for both the blocking and the callback handler.
type keyMethod[Request, Response any] struct {
	// buildCommand fails only for an invalid argument.
	buildCommand func(*Request) (command.Command, error)
	// buildResponse may alias the result.
	buildResponse func(*command.Result) *Response
}

func (m keyMethod[Request, Response]) parseRequest(request *Request) (command.Command, error) {
	parsed, err := m.buildCommand(request)
	if err == nil {
		err = parsed.Validate(command.MaxValueBytes)
	}
	return parsed, err
}

func (m keyMethod[Request, Response]) execute(ctx context.Context, service *dataService, request *Request) (*connect.Response[Response], error) {
	parsed, err := m.parseRequest(request)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	ctx, cancel := shortenDeadline(ctx, service.timeout)
	defer cancel()
	result, err := service.router.Do(ctx, &parsed)
	if err != nil {
		return nil, convertRouterError(err)
	}
	return connect.NewResponse(m.buildResponse(&result)), nil
}

func (m keyMethod[Request, Response]) decodeRequest(message []byte) (command.Command, error) {
	request := new(Request)
	decoded := any(request).(proto.Message)
	if err := errors.Join(proto.Unmarshal(message, decoded), checkUnknownFields(decoded)); err != nil {
		return command.Command{}, err
	}
	return m.parseRequest(request)
}

// buildUnaryHandler is execute for plain gRPC. The router's callback sends the response.
func (m keyMethod[Request, Response]) buildUnaryHandler(service *dataService) h2server.UnaryHandler {
	return func(call *h2server.Call, message []byte) {
		parsed, err := m.decodeRequest(message)
		if err != nil {
			failCall(call, connect.NewError(connect.CodeInvalidArgument, err))
			return
		}
		if err := service.limiter.acquire(); err != nil {
			failCall(call, err)
			return
		}
		requestID, deadline := parsed.RequestID, computeDeadline(call.GetDeadline(), service.timeout)
		service.router.Submit(service.router.FindShard(parsed.Key), &parsed, deadline, func(result *command.Result) {
			service.limiter.release()
			if !result.Status.IsDefinite() {
				failCall(call, convertRouterError(&router.Error{Status: result.Status, Message: result.Message, RequestID: requestID}))
			} else {
				call.Reply(any(m.buildResponse(result)).(proto.Message))
			}
		})
	}
}

func failCall(call *h2server.Call, err *connect.Error) { call.Fail(uint32(err.Code()), err.Message()) }

// buildConditionalWrite returns a Put without its value, or a Delete.
func buildConditionalWrite(kind command.Kind, key, requestID string, expectedVersion *uint64, overwrite bool) (write command.Command, err error) {
	if (expectedVersion != nil) == overwrite {
		return write, errors.New("exactly one of expected_version (0: the key must not exist) and overwrite is required")
	}
	write = command.Command{Kind: kind, Key: []byte(key), Overwrite: overwrite}
	if expectedVersion != nil {
		write.ExpectedVersion = *expectedVersion
	}
	write.RequestID, err = command.ParseRequestID(requestID)
	return write, err
}

var getMethod = keyMethod[wqkvv1.GetRequest, wqkvv1.GetResponse]{
	buildCommand: func(request *wqkvv1.GetRequest) (command.Command, error) {
		return command.Command{Kind: command.Get, Key: []byte(request.Key)}, nil
	},
	buildResponse: func(result *command.Result) *wqkvv1.GetResponse {
		return &wqkvv1.GetResponse{Found: result.Status == command.StatusOK, Value: result.Value, Version: result.Version}
	},
}

var putMethod = keyMethod[wqkvv1.PutRequest, wqkvv1.PutResponse]{
	buildCommand: func(request *wqkvv1.PutRequest) (command.Command, error) {
		put, err := buildConditionalWrite(command.Put, request.Key, request.RequestId, request.ExpectedVersion, request.Overwrite)
		put.Value = request.Value
		return put, err
	},
	buildResponse: func(result *command.Result) *wqkvv1.PutResponse {
		return &wqkvv1.PutResponse{Applied: result.Status == command.StatusOK, Version: result.Version, Value: result.Value}
	},
}

var deleteMethod = keyMethod[wqkvv1.DeleteRequest, wqkvv1.DeleteResponse]{
	buildCommand: func(request *wqkvv1.DeleteRequest) (command.Command, error) {
		return buildConditionalWrite(command.Delete, request.Key, request.RequestId, request.ExpectedVersion, request.Overwrite)
	},
	buildResponse: func(result *command.Result) *wqkvv1.DeleteResponse {
		return &wqkvv1.DeleteResponse{Applied: result.Status == command.StatusOK, Version: result.Version}
	},
}

var addMethod = keyMethod[wqkvv1.AddRequest, wqkvv1.AddResponse]{
	buildCommand: func(request *wqkvv1.AddRequest) (add command.Command, err error) {
		add = command.Command{
			Kind: command.Add, Key: []byte(request.Key), Delta: request.Delta, Create: request.Create,
			MinBalance: request.GetMinBalance(), MaxBalance: command.NoMaxBalance,
		}
		if request.MaxBalance != nil {
			add.MaxBalance = *request.MaxBalance
		}
		add.RequestID, err = command.ParseRequestID(request.RequestId)
		return add, err
	},
	buildResponse: func(result *command.Result) *wqkvv1.AddResponse {
		response := &wqkvv1.AddResponse{Applied: result.Status == command.StatusOK, Balance: result.Balance, Version: result.Version}
		if !response.Applied {
			response.Reason = result.Reason.String()
		}
		return response
	},
}
