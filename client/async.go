package client

import (
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// GetAsync is Get without a waiting goroutine, limited by Config.Timeout.
//
// Every asynchronous method calls callback exactly once: on one of the client's
// goroutines, or before it returns if the request is refused at once. The
// callback must not block. It may start further asynchronous calls. The Value
// that it receives is valid only until it returns.
func (c *Client) GetAsync(key string, callback func(Entry, error)) {
	request := command.Command{Kind: command.Get, Key: []byte(key)}
	c.router.Submit(c.router.FindShard(request.Key), &request, time.Time{}, func(result *command.Result) {
		callback(buildEntry(key, result), checkResult(result, command.RequestID{}))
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
	c.writeAsync(request.prepareWrite(), callback)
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

func (c *Client) writeAsync(request preparedWrite, callback func(WriteResult, error)) {
	if request.err != nil {
		callback(WriteResult{}, request.err)
		return
	}
	kind, id, resolvableID := request.Kind, request.GetRequestID(), request.GetResolvableID()
	c.router.Submit(c.router.FindShard(request.Key), &request.Command, time.Time{}, func(result *command.Result) {
		callback(buildWriteResult(result, kind, id), checkResult(result, resolvableID))
	})
}
