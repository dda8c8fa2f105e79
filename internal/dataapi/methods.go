package dataapi

import (
	"errors"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/command"
	"bunting.example/wqkv/internal/security"
)

// keyMethods lists the single-key methods. Each also has a field in both oneofs of stream.proto.
var keyMethods = []*keyMethod{
	defineMethod("Get", security.RoleRead, buildGetCommand, buildGetResponse),
	defineMethod("Put", security.RoleWrite, buildPutCommand, buildPutResponse),
	defineMethod("Delete", security.RoleWrite, buildDeleteCommand, buildDeleteResponse),
	defineMethod("Add", security.RoleWrite, buildAddCommand, buildAddResponse),
}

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

func buildGetCommand(request *wqkvv1.GetRequest) (command.Command, error) {
	return command.Command{Kind: command.Get, Key: []byte(request.Key)}, nil
}

func buildGetResponse(result *command.Result) *wqkvv1.GetResponse {
	return &wqkvv1.GetResponse{Found: result.Status == command.StatusOK, Value: result.Value, Version: result.Version}
}

func buildPutCommand(request *wqkvv1.PutRequest) (command.Command, error) {
	put, err := buildConditionalWrite(command.Put, request.Key, request.RequestId, request.ExpectedVersion, request.Overwrite)
	put.Value = request.Value
	return put, err
}

func buildPutResponse(result *command.Result) *wqkvv1.PutResponse {
	return &wqkvv1.PutResponse{Applied: result.Status == command.StatusOK, Version: result.Version, Value: result.Value}
}

func buildDeleteCommand(request *wqkvv1.DeleteRequest) (command.Command, error) {
	return buildConditionalWrite(command.Delete, request.Key, request.RequestId, request.ExpectedVersion, request.Overwrite)
}

func buildDeleteResponse(result *command.Result) *wqkvv1.DeleteResponse {
	return &wqkvv1.DeleteResponse{Applied: result.Status == command.StatusOK, Version: result.Version}
}

func buildAddCommand(request *wqkvv1.AddRequest) (add command.Command, err error) {
	add = command.Command{
		Kind: command.Add, Key: []byte(request.Key), Delta: request.Delta, Create: request.Create,
		MinBalance: request.GetMinBalance(), MaxBalance: command.NoMaxBalance,
	}
	if request.MaxBalance != nil {
		add.MaxBalance = *request.MaxBalance
	}
	add.RequestID, err = command.ParseRequestID(request.RequestId)
	return add, err
}

func buildAddResponse(result *command.Result) *wqkvv1.AddResponse {
	response := &wqkvv1.AddResponse{Applied: result.Status == command.StatusOK, Balance: result.Balance, Version: result.Version}
	if !response.Applied {
		response.Reason = result.Reason.String()
	}
	return response
}
