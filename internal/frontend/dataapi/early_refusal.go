package dataapi

// A server that is late must refuse far faster than it serves, and decoding a request is a quarter of a refusal.
// Only a write that has ended as unknown here needs that, since its resend must not be told "never applied".

import (
	"google.golang.org/protobuf/encoding/protowire"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/security"
)

// keyField is the number of `key` or `from` in the request of each write that settles no other.
const keyField = 1

// refuseEncoded returns the failure of an overdue request, or nil if refuseCommand must decide on it.
func (s *Service) refuseEncoded(method *keyMethod, request []byte) *failure {
	if method.isSettling {
		return nil
	}
	if method.role != security.RoleRead {
		key := findKey(request)
		if len(key) == 0 || s.config.Router.HasUnknownWrite(key) {
			return nil
		}
	}
	result := command.Result{Status: overdueRefusal.status, Refusal: overdueRefusal.reason, Message: overdueRefusal.message}
	failed := s.refusals.convertResult(&result, command.RequestID{})
	if s.config.ObserveCall != nil {
		s.config.ObserveCall(method.name, failed.err.Code().String(), 0)
	}
	return failed
}

// findKey returns nil if request is malformed or has no keyField. As in protobuf, the last value counts.
func findKey(request []byte) (key []byte) {
	for len(request) > 0 {
		number, wireType, content, sizeBytes := consumeField(request)
		if sizeBytes < 0 {
			return nil
		}
		if number == keyField && wireType == protowire.BytesType {
			key = content
		}
		request = request[sizeBytes:]
	}
	return key
}
