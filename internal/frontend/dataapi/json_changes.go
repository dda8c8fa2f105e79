package dataapi

import (
	"encoding/base64"
	"strconv"
	"time"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
)

// appendWatchResponse exists because protojson takes 6 µs for each change, which would limit a consumer's catch-up.
func appendWatchResponse(encoded []byte, response *wqkvv1.WatchResponse) []byte {
	encoded = append(encoded, `{"changes":[`...)
	for index, change := range response.Changes {
		if index > 0 {
			encoded = append(encoded, ',')
		}
		encoded = appendChange(encoded, change)
	}
	encoded = appendJSONString(append(encoded, `],"cursor":`...), response.Cursor)
	encoded = strconv.AppendBool(append(encoded, `,"in_snapshot":`...), response.InSnapshot)
	return append(encoded, '}')
}

func appendChange(encoded []byte, change *wqkvv1.Change) []byte {
	encoded = appendJSONString(append(encoded, `{"key":`...), change.Key)
	encoded = strconv.AppendUint(append(encoded, `,"version":"`...), change.Version, 10)
	encoded = appendJSONString(append(encoded, `","kind":`...), change.Kind)
	encoded = appendJSONInteger(append(encoded, `,"delta":`...), change.Delta)
	if change.Balance != nil {
		encoded = appendJSONInteger(append(encoded, `,"balance":`...), *change.Balance)
	}
	if change.Value != nil {
		encoded = append(base64.StdEncoding.AppendEncode(append(encoded, `,"value":"`...), change.Value), '"')
	}
	encoded = appendJSONString(append(encoded, `,"counterparty":`...), change.Counterparty)
	encoded = appendJSONString(append(encoded, `,"idempotency_key":`...), change.IdempotencyKey)
	encoded = appendJSONString(append(encoded, `,"request_id":`...), change.RequestId)
	encoded = appendJSONString(append(encoded, `,"metadata":`...), change.Metadata)
	if change.Time != nil {
		encoded = appendJSONMilliseconds(append(encoded, `,"time":`...), change.Time.AsTime())
	}
	encoded = append(encoded, `,"legs":[`...)
	for index, leg := range change.Legs {
		if index > 0 {
			encoded = append(encoded, ',')
		}
		encoded = strconv.AppendUint(append(encoded, `{"leg_index":`...), uint64(leg.LegIndex), 10)
		encoded = appendJSONString(append(encoded, `,"counterparty":`...), leg.Counterparty)
		encoded = append(appendJSONInteger(append(encoded, `,"amount":`...), leg.Amount), '}')
	}
	return append(encoded, `]}`...)
}

// appendJSONInteger quotes value, as protobuf's JSON does for 64 bits.
func appendJSONInteger(encoded []byte, value int64) []byte {
	return append(strconv.AppendInt(append(encoded, '"'), value, 10), '"')
}

// appendJSONMilliseconds writes a time in UTC with no fraction or three digits, as protobuf's JSON does for whole milliseconds.
func appendJSONMilliseconds(encoded []byte, value time.Time) []byte {
	// The library formats this layout several times faster than one with a fraction.
	encoded = value.AppendFormat(append(encoded, '"'), time.RFC3339)
	milliseconds := value.Nanosecond() / int(time.Millisecond)
	if milliseconds > 0 {
		encoded = append(encoded[:len(encoded)-1], '.', byte('0'+milliseconds/100), byte('0'+milliseconds/10%10), byte('0'+milliseconds%10), 'Z')
	}
	return append(encoded, '"')
}
