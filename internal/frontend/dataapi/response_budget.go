package dataapi

import (
	"context"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect"

	"bunting.example/wqkv/internal/core/command"
)

const (
	// defaultMaxResponseBytes admits two of the largest responses. Encoding them takes as much again, or a third more for JSON.
	defaultMaxResponseBytes = 2 * maxBatchValueBytes
	// unchargedResponseBytes is the size of a Get, so that large responses never cause the refusal of small ones.
	unchargedResponseBytes = command.MaxValueBytes
	// maxBatchKeyBytes bounds the keys of all unfinished BatchGets. batchKeyOverheadBytes is the result of one, and its message.
	maxBatchKeyBytes      = 128 << 20
	batchKeyOverheadBytes = 256
)

// responseBudget bounds the values that BatchGet and Scan responses retain until they are written.
// A response is charged as its values arrive and never waits, so responses cannot deadlock.
type responseBudget struct {
	limitBytes int64
	usedBytes  atomic.Int64
	keyBytes   atomic.Int64
}

// responseCharge is the share of one response. Its methods are safe for concurrent use.
type responseCharge struct {
	budget *responseBudget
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
	case totalBytes > maxBatchValueBytes:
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
	sizeBytes, limitBytes := int64(0), int64(maxBatchKeyBytes)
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
	if c.valueBytes.Load() > maxBatchValueBytes {
		return newInvalidError("the values exceed the limit of %d bytes per response; request fewer keys", maxBatchValueBytes)
	}
	return newOverloadError("unsent responses have reached their limit of %d bytes", c.budget.limitBytes)
}

// limitResponses gives each request a responseCharge.
func limitResponses(next http.Handler, budget *responseBudget) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		charge := &responseCharge{budget: budget}
		defer charge.release()
		next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), responseChargeKey{}, charge)))
	})
}
