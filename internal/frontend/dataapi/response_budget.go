package dataapi

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/core/command"
)

const (
	// DefaultMaxResponseBytes admits two of the largest responses. Encoding them takes as much again, or a third more for JSON.
	DefaultMaxResponseBytes = 2 * maxBatchValueBytes
	// unchargedResponseBytes is the size of a Get, so that large responses never cause the refusal of small ones.
	unchargedResponseBytes = command.MaxValueBytes
	// batchKeyOverheadBytes is the result of one key, and its message.
	batchKeyOverheadBytes = 256
)

// responseBudget bounds the values that BatchGet and Scan responses retain until they are written, and separately the keys of unfinished BatchGets.
// A response is charged as its values arrive and never waits, so responses cannot deadlock.
type responseBudget struct {
	limitBytes int64
	usedBytes  atomic.Int64
	keyBytes   atomic.Int64
}

// getMaxValueBytes returns the limit of one response, above which no retry would succeed.
func (b *responseBudget) getMaxValueBytes() int64 { return min(maxBatchValueBytes, b.limitBytes) }

// responseCharge is the share of one response. Its methods are safe for concurrent use.
type responseCharge struct {
	budget *responseBudget
	// isJSON means that the response will be encoded as JSON.
	isJSON bool
	// valueBytes includes refused and uncharged values.
	valueBytes, chargedBytes atomic.Int64
	keyBytes                 atomic.Int64
}

type responseChargeKey struct{}

func getResponseCharge(ctx context.Context) *responseCharge {
	return ctx.Value(responseChargeKey{}).(*responseCharge)
}

// reserveBytes reports whether the response may retain sizeBytes more.
func (c *responseCharge) reserveBytes(sizeBytes int) bool {
	size := int64(sizeBytes)
	switch totalBytes := c.valueBytes.Add(size); {
	case totalBytes <= unchargedResponseBytes:
		return true
	case totalBytes > c.budget.getMaxValueBytes():
		return false
	case c.budget.usedBytes.Add(size) > c.budget.limitBytes:
		c.budget.usedBytes.Add(-size)
		return false
	}
	c.chargedBytes.Add(size)
	return true
}

// reserveKeys reports whether the call may keep keys and their results. A further quarter of the limit is open to small calls.
func (c *responseCharge) reserveKeys(keys []string) bool {
	sizeBytes, limitBytes := int64(0), c.budget.limitBytes
	for _, key := range keys {
		sizeBytes += int64(batchKeyOverheadBytes + len(key))
	}
	if sizeBytes <= unchargedResponseBytes {
		limitBytes += limitBytes / 4
	}
	if c.budget.keyBytes.Add(sizeBytes) > limitBytes {
		c.budget.keyBytes.Add(-sizeBytes)
		return false
	}
	c.keyBytes.Add(sizeBytes)
	return true
}

func (c *responseCharge) release() {
	c.budget.usedBytes.Add(-c.chargedBytes.Load())
	c.budget.keyBytes.Add(-c.keyBytes.Load())
}

// describeRefusal returns the error for a response whose reserveBytes has failed.
func (c *responseCharge) describeRefusal() *connect.Error {
	if limitBytes := c.budget.getMaxValueBytes(); c.valueBytes.Load() > limitBytes {
		return newInvalidError("the values exceed the limit of %d bytes per response; request fewer keys", limitBytes)
	}
	return newOverloadError("unsent responses have reached their limit of %d bytes", c.budget.limitBytes)
}

// limitResponses gives each request a responseCharge.
func limitResponses(next http.Handler, budget *responseBudget) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		charge := &responseCharge{budget: budget, isJSON: strings.Contains(strings.ToLower(request.Header.Get("Content-Type")), "json")}
		defer charge.release()
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), responseChargeKey{}, charge)))
	})
}
