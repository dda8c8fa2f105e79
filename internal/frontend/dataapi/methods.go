package dataapi

import (
	"errors"
	"strconv"

	"google.golang.org/protobuf/types/known/timestamppb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/security"
)

// keyMethods lists the single-key methods. Each also has a field in both oneofs of stream.proto.
var keyMethods = []*keyMethod{
	defineMethod("Get", security.RoleRead, buildGetCommand, buildGetResponse),
	defineMethod("Put", security.RoleWrite, buildPutCommand, buildPutResponse),
	defineMethod("Delete", security.RoleWrite, buildDeleteCommand, buildDeleteResponse),
	defineMethod("Add", security.RoleWrite, buildAddCommand, buildAddResponse),
	markSettling(defineMethod("Resolve", security.RoleWrite, buildResolveCommand, buildResolveResponse)),
	defineMethod("Transfer", security.RoleWrite, buildTransferCommand, buildTransferResponse),
	defineMethod("Hold", security.RoleWrite, buildHoldCommand, buildHoldResponse),
	markSettling(defineMethod("Capture", security.RoleWrite, buildCaptureCommand, buildCaptureResponse)),
	markSettling(defineMethod("Void", security.RoleWrite, buildVoidCommand, buildVoidResponse)),
	defineMethod("Lookup", security.RoleRead, buildLookupCommand, buildLookupResponse),
	defineMethod("CreateAccount", security.RoleWrite, buildCreateAccountCommand, buildCreateAccountResponse),
	defineMethod("UpdateAccount", security.RoleWrite, buildUpdateAccountCommand, buildUpdateAccountResponse),
	defineMethod("GetAccount", security.RoleRead, buildGetAccountCommand, buildGetAccountResponse),
	defineMethod("ListHolds", security.RoleRead, buildListHoldsCommand, buildListHoldsResponse),
}

// identifiedRequest is the request of a write, or one that names a write.
type identifiedRequest interface {
	GetRequestId() string
	GetIdempotencyKey() string
	GetFirstSentAt() *timestamppb.Timestamp
}

func buildWrite(kind command.Kind, key string, request identifiedRequest) (write command.Command, err error) {
	return completeWrite(command.Command{Kind: kind, Key: []byte(key)}, request)
}

// completeWrite adds the identity and the metadata of request.
func completeWrite(write command.Command, request identifiedRequest) (_ command.Command, err error) {
	if annotated, ok := request.(interface{ GetMetadata() string }); ok && annotated.GetMetadata() != "" {
		write.Metadata = []byte(annotated.GetMetadata())
	}
	err = write.ParseIdentity(request.GetRequestId(), request.GetIdempotencyKey())
	if err == nil && request.GetFirstSentAt() != nil {
		write.SetFirstSend(request.GetFirstSentAt().AsTime())
		err = request.GetFirstSentAt().CheckValid()
	}
	return write, err
}

// buildConditionalWrite returns a Put without its value, or a Delete.
func buildConditionalWrite(kind command.Kind, key string, request identifiedRequest, expectedVersion *uint64, overwrite bool) (write command.Command, err error) {
	if (expectedVersion != nil) == overwrite {
		return write, errors.New("exactly one of expected_version (0: the key must not exist) and overwrite is required")
	}
	write, err = buildWrite(kind, key, request)
	write.Condition.Overwrite = overwrite
	if expectedVersion != nil {
		write.Condition.ExpectedVersion = *expectedVersion
	}
	return write, err
}

func isApplied(result *command.Result) bool { return result.Status == command.StatusOK }

func buildGetCommand(request *wqkvv1.GetRequest) (command.Command, error) {
	return command.Command{Kind: command.Get, Key: []byte(request.Key)}, nil
}

func buildGetResponse(result *command.Result) *wqkvv1.GetResponse {
	return &wqkvv1.GetResponse{Found: result.Status == command.StatusOK, Value: result.Value, Version: result.Version, Balance: findBalance(result.Value)}
}

// findBalance returns nil unless value is a balance.
func findBalance(value []byte) *int64 {
	if balance, ok := command.ParseBalance(value); ok {
		return new(balance)
	}
	return nil
}

func buildPutCommand(request *wqkvv1.PutRequest) (command.Command, error) {
	put, err := buildConditionalWrite(command.Put, request.Key, request, request.ExpectedVersion, request.Overwrite)
	valueCount := 0
	for _, value := range [...][]byte{request.Value, request.BinaryValue, request.CompiledValue} { //nolint:staticcheck // old programs send it
		if value != nil {
			put.Value = value
			valueCount++
		}
	}
	if request.Balance != nil {
		put.Value = strconv.AppendInt(nil, *request.Balance, 10)
		valueCount++
	}
	if err == nil && valueCount != 1 {
		err = errors.New("exactly one of value, binary_value and balance is required; an empty value must be explicit")
	}
	if err == nil && isDecodedDecimal(request.Value) {
		err = errors.New(`value is bytes whose base64 is a decimal number, as from "value": "1250" in grpcurl: ` +
			`use balance to store the number, or binary_value for these bytes`)
	}
	return put, err
}

func buildPutResponse(result *command.Result) *wqkvv1.PutResponse {
	return &wqkvv1.PutResponse{Applied: isApplied(result), Version: result.Version, Value: result.Value, Reason: result.GetRejection()}
}

func buildDeleteCommand(request *wqkvv1.DeleteRequest) (command.Command, error) {
	return buildConditionalWrite(command.Delete, request.Key, request, request.ExpectedVersion, request.Overwrite)
}

func buildDeleteResponse(result *command.Result) *wqkvv1.DeleteResponse {
	return &wqkvv1.DeleteResponse{Applied: isApplied(result), Version: result.Version, Reason: result.GetRejection()}
}

func buildAddCommand(request *wqkvv1.AddRequest) (add command.Command, err error) {
	if request.Delta == nil {
		return add, errors.New("delta is required; a delta of 0 must be explicit")
	}
	add, err = buildWrite(command.Add, request.Key, request)
	add.Add.Delta, add.Add.Create = *request.Delta, request.Create
	add.SetBounds(request.MinBalance, request.MaxBalance)
	return add, err
}

func buildAddResponse(result *command.Result) *wqkvv1.AddResponse {
	return &wqkvv1.AddResponse{Applied: isApplied(result), Balance: result.Balance, Version: result.Version, Reason: result.GetRejection()}
}
