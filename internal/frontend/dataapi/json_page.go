package dataapi

// The router limits a page by its binary size. In JSON a value takes a third more, and an escaped character six bytes.

import (
	"encoding/base64"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/core/command"
)

const (
	// maxJSONPageBytes leaves room below 4 MiB for the other fields, and for keys whose hash equals that of the last.
	maxJSONPageBytes = 4<<20 - 256<<10
	// These bound the names, numbers, times and spaces of one object.
	jsonEntryOverheadBytes  = 96
	jsonChangeOverheadBytes = 384
	jsonLegOverheadBytes    = 96
)

// fitJSONPage returns how many of elements fit in a page, and an upper bound of their size. Any one element fits.
func fitJSONPage[Element any](elements []Element, measureElement func(Element) int) (count, sizeBytes int) {
	for index, element := range elements {
		elementBytes := measureElement(element)
		if sizeBytes+elementBytes > maxJSONPageBytes {
			return index, sizeBytes
		}
		sizeBytes += elementBytes
	}
	return len(elements), sizeBytes
}

func measureJSONEntry(entry command.ScanEntry) int {
	return jsonEntryOverheadBytes + measureJSONText(entry.Key) + base64.StdEncoding.EncodedLen(len(entry.Value))
}

func measureJSONChange(change *wqkvv1.Change) int {
	sizeBytes := jsonChangeOverheadBytes + base64.StdEncoding.EncodedLen(len(change.Value))
	for _, text := range [...]string{change.Key, change.Kind, change.Counterparty, change.IdempotencyKey, change.RequestId, change.Metadata} {
		sizeBytes += measureJSONText(text)
	}
	for _, leg := range change.Legs {
		sizeBytes += jsonLegOverheadBytes + measureJSONText(leg.Counterparty)
	}
	return sizeBytes
}

// measureJSONText returns the size of text in appendJSONString, which is no less than in protojson.
func measureJSONText[Text string | []byte](text Text) int {
	sizeBytes := len(text)
	for index := range len(text) {
		if needsJSONEscape(text[index]) {
			sizeBytes += len(`\u0000`) - 1
		}
	}
	return sizeBytes
}

func needsJSONEscape(character byte) bool {
	return character < ' ' || character == '"' || character == '\\'
}
