package main

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"bunting.example/independent/cluster"
	"bunting.example/independent/driver"
	"bunting.example/independent/record"
	"bunting.example/wqkv/client"
)

// target is an interface at an address.
type target struct {
	driver.Driver
	name, address string
}

// targets holds the drivers of a run.
type targets struct {
	client          driver.GoClient
	goClient        target
	proxy           []target
	proxyConnection driver.Connection
	byAddress       sync.Map // From a node's address to its []target.
}

func pickRandom[T any](items []T) T { return items[rand.N(len(items))] }

func (r *run) connectTargets() error {
	store, err := client.New(r.ctx, client.Config{Endpoints: r.cluster.ListEndpoints(), ClusterID: r.cluster.ID})
	if err != nil {
		return err
	}
	context.AfterFunc(r.ctx, func() { store.Close() })
	r.targets.client = driver.GoClient{Client: store}
	r.targets.goClient = target{r.targets.client, "go", ""}
	for _, node := range r.cluster.ListMembers() {
		r.addNodeTargets(node)
	}
	conn, err := driver.Connect(r.proxy.Address, r.cluster.ID)
	if err == nil {
		r.targets.proxyConnection = conn
		r.targets.proxy = r.buildTargets("proxy-", r.proxy.Address, conn)
	}
	return err
}

func (r *run) buildTargets(prefix, address string, conn driver.Connection) []target {
	return []target{
		{driver.NewGRPC(conn), prefix + "grpc", address},
		{driver.NewJSON(address, r.cluster.ID), prefix + "json", address},
		{driver.NewStream(r.ctx, conn), prefix + "stream", address},
	}
}

func (r *run) addNodeTargets(node *cluster.Node) {
	r.targets.byAddress.Store(node.Address, r.buildTargets("", node.Address, node.Connection))
}

// getNodeTargets returns gRPC, JSON and the stream, in that order.
func (r *run) getNodeTargets(node *cluster.Node) []target {
	found, _ := r.targets.byAddress.Load(node.Address)
	return found.([]target)
}

// pickTarget ignores faults: a failed node gets its share of the calls.
func (r *run) pickTarget() target {
	switch rand.N(10) {
	case 0, 1, 2:
		return r.targets.goClient
	case 3, 4:
		return pickRandom(r.targets.proxy)
	}
	return pickRandom(r.getNodeTargets(pickRandom(r.cluster.ListMembers())))
}

// pickTimeout includes timeouts that abandon a call in flight.
func pickTimeout() time.Duration {
	const ms = time.Millisecond
	return pickRandom([]time.Duration{3 * ms, 15 * ms, 80 * ms, 300 * ms, 300 * ms, 600 * ms, 600 * ms, 1000 * ms, 1000 * ms, 2000 * ms})
}

// measureCall returns a call of t with the interval that action took.
func (r *run) measureCall(t target, timeout time.Duration, action func(context.Context)) record.Call {
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	start := r.getTime()
	action(ctx)
	return record.Call{Interface: t.name, Address: t.address, Interval: record.Interval{Start: start, End: r.getTime()}}
}

func (r *run) sendUnrecorded(t target, request record.Request, timeout time.Duration) record.Call {
	var response record.Response
	call := r.measureCall(t, timeout, func(ctx context.Context) { response = t.Send(ctx, request) })
	call.Request, call.Response = request, response
	return call
}

func (r *run) addCall(call record.Call) {
	r.updateRecord(func(rec *record.Record) { rec.Calls = append(rec.Calls, call) })
}

// send makes and records one attempt.
func (r *run) send(t target, request record.Request, timeout time.Duration) record.Response {
	call := r.sendUnrecorded(t, request, timeout)
	r.addCall(call)
	return call.Response
}

func (r *run) sendAnywhere(request record.Request) record.Response {
	if request.ResolvedMethod == record.Update { // Only the Go client has that method.
		return r.send(r.targets.goClient, request, pickTimeout())
	}
	return r.send(r.pickTarget(), request, pickTimeout())
}

// uuidVersionIndex is the index of the version digit in the text of a UUID.
const uuidVersionIndex = 14

func setUUIDVersion(id, version string) string {
	return id[:uuidVersionIndex] + version + id[uuidVersionIndex+1:]
}

// addIdentity gives request a new UUIDv7, a new UUIDv8, or a new idempotency key with or without first_sent_at.
func addIdentity(request record.Request) record.Request {
	id := client.NewRequestID().String()
	if rand.N(2) == 0 {
		request.RequestID = setUUIDVersion(id, pickRandom([]string{"7", "8"}))
		return request
	}
	request.IdempotencyKey = "order " + id
	request.FirstSentUnixMs = pickRandom([]int64{0, time.Now().UnixMilli()})
	return request
}

func copyIdentity(method record.Method, from record.Request) record.Request {
	return record.Request{Method: method, Key: from.Key, RequestID: from.RequestID, IdempotencyKey: from.IdempotencyKey,
		FirstSentUnixMs: from.FirstSentUnixMs}
}

// getUnresolvedCloser returns the method that is never resolved for the hold of request. So it can always close that hold.
func getUnresolvedCloser(request record.Request) record.Method {
	identity := request.RequestID + request.IdempotencyKey
	return []record.Method{record.Capture, record.Void}[identity[len(identity)-1]%2]
}

// pickRetry returns one of the two documented ways to settle request.
func pickRetry(request record.Request) record.Request {
	if request.Method == getUnresolvedCloser(request) || rand.N(2) == 0 {
		return request
	}
	return request.BuildResolve()
}

// settleWrite continues from response until request has a final outcome or the run gives up.
func (r *run) settleWrite(request record.Request, response record.Response) record.Response {
	for !response.IsFinal() && r.ctx.Err() == nil {
		r.sleep(rand.N(40 * time.Millisecond))
		response = r.sendAnywhere(pickRetry(request))
	}
	return response
}

// executeWrite sends and settles request. Some writes race with a copy or a Resolve, and some are repeated afterward.
func (r *run) executeWrite(request record.Request) record.Response {
	var race sync.WaitGroup
	if rand.N(8) == 0 {
		race.Go(func() { r.sendAnywhere(pickRetry(request)) })
	}
	response := r.settleWrite(request, r.sendAnywhere(request))
	race.Wait()
	if rand.N(10) == 0 {
		r.sendAnywhere(pickRetry(request))
	}
	return response
}
