package client

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// GetAsync is Get without a waiting goroutine, limited by Config.Timeout.
//
// Every asynchronous method calls callback exactly once: on one of the client's
// goroutines, or possibly before it returns if the request is refused at once.
// The callback must not block. It may start further asynchronous calls. The Value
// that it receives is valid only until it returns.
func (c *Client) GetAsync(key string, callback func(Entry, error)) {
	request := command.Command{Kind: command.Get, Key: []byte(key)}
	c.router.Submit(c.router.FindShard(request.Key), &request, time.Time{}, func(result *command.Result) {
		runCallback(c, callback, buildEntry(key, result), checkResult(result, command.RequestID{}))
	})
}

// PutAsync is the asynchronous Put; see [Client.GetAsync]. It does not retain request.Value.
func (c *Client) PutAsync(request PutRequest, callback func(WriteResult, error)) {
	c.writeAsync(request.prepareWrite(), callback)
}

// DeleteAsync is the asynchronous Delete; see [Client.GetAsync].
func (c *Client) DeleteAsync(request DeleteRequest, callback func(WriteResult, error)) {
	c.writeAsync(request.prepareWrite(), callback)
}

// AddAsync is the asynchronous Add; see [Client.GetAsync].
func (c *Client) AddAsync(request AddRequest, callback func(WriteResult, error)) {
	c.writeAsync(request.prepareWrite(), callback)
}

// TransferAsync is the asynchronous Transfer; see [Client.GetAsync].
func (c *Client) TransferAsync(request TransferRequest, callback func(WriteResult, error)) {
	c.writeAsync(request.prepareTransfer(false), callback)
}

// HoldAsync is the asynchronous Hold; see [Client.GetAsync].
func (c *Client) HoldAsync(request TransferRequest, callback func(WriteResult, error)) {
	c.writeAsync(request.prepareTransfer(true), callback)
}

// CaptureAsync is the asynchronous Capture; see [Client.GetAsync].
func (c *Client) CaptureAsync(request CaptureRequest, callback func(WriteResult, error)) {
	c.writeAsync(request.prepareWrite(), callback)
}

// VoidAsync is the asynchronous Void; see [Client.GetAsync].
func (c *Client) VoidAsync(request VoidRequest, callback func(WriteResult, error)) {
	c.writeAsync(request.prepareWrite(), callback)
}

// CreateAccountAsync is the asynchronous CreateAccount; see [Client.GetAsync].
func (c *Client) CreateAccountAsync(request CreateAccountRequest, callback func(WriteResult, error)) {
	c.writeAsync(request.prepareWrite(), callback)
}

// UpdateAccountAsync is the asynchronous UpdateAccount; see [Client.GetAsync].
func (c *Client) UpdateAccountAsync(request UpdateAccountRequest, callback func(WriteResult, error)) {
	c.writeAsync(request.prepareWrite(), callback)
}

// maxNestedCallbacks bounds the stack of a chain of calls that are each refused inside the previous one's callback.
const maxNestedCallbacks = 1024

// runCallback moves a failure's callback to a new stack once too many are running. A failure's result borrows no Value.
func runCallback[Result any](c *Client, callback func(Result, error), result Result, err error) {
	if err != nil {
		defer c.failureCallbackCount.Add(-1)
		if c.failureCallbackCount.Add(1) > maxNestedCallbacks {
			go callback(result, err)
			return
		}
	}
	callback(result, err)
}

func (c *Client) writeAsync(request preparedWrite, callback func(WriteResult, error)) {
	if request.err != nil {
		runCallback(c, callback, WriteResult{}, request.err)
		return
	}
	c.completeIdentity(&request)
	kind, id, resolvableID := request.Kind, request.GetRequestID(), request.GetResolvableID()
	c.router.Submit(c.router.FindShard(request.Key), &request.Command, time.Time{}, func(result *command.Result) {
		runCallback(c, callback, buildWriteResult(result, kind, id), checkResult(result, resolvableID))
	})
}
