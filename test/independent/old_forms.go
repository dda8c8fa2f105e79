package main

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"bunting.example/independent/cluster"
	"bunting.example/independent/driver"
	"bunting.example/independent/record"
	api "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/client"
)

// oldForm is a request that api_version 5 refuses.
type oldForm struct {
	name, method      string
	request, response proto.Message
}

// listOldForms returns requests that change no key, since their key is missing.
//
//nolint:staticcheck // The deprecated fields are the subject.
func listOldForms() []oldForm {
	newID := func() string { return client.NewRequestID().String() }
	return []oldForm{
		{"transfer_with_hold_timeout", "Transfer", &api.TransferRequest{From: record.MissingKey, To: merchantKey, Amount: 1,
			HoldTimeout: durationpb.New(time.Second), RequestId: newID()}, &api.TransferResponse{}},
		{"capture_without_amount", "Capture", &api.CaptureRequest{From: record.MissingKey, RequestId: newID()}, &api.CaptureResponse{}},
		{"resolve_by_key", "Resolve", &api.ResolveRequest{Key: record.MissingKey, RequestId: newID()}, &api.ResolveResponse{}},
		// The bytes are what a gRPC tool decodes from "1250".
		{"decimal_value", "Put", &api.PutRequest{Key: record.MissingKey, Value: []byte{0xd7, 0x6e, 0x74},
			ExpectedVersion: new(uint64(1)), RequestId: newID()}, &api.PutResponse{}},
	}
}

// probeOldForms sends each old form to each node of c, once that node answers.
func (r *run) probeOldForms(c *cluster.Cluster) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.ctx), recoveryTimeout)
	defer cancel()
	for _, node := range c.ListMembers() {
		if err := cluster.WaitUntil(ctx, 10*time.Second, func() error {
			_, err := node.GetClusterStatus(ctx)
			return err
		}); err != nil {
			return err
		}
		for _, form := range listOldForms() {
			probe := record.OldFormProbe{Form: form.name, Node: node.Name}
			probe.Code = driver.NewGRPC(node.Connection)(ctx, form.method, form.request, form.response).Code
			r.record.OldForms = append(r.record.OldForms, probe)
		}
	}
	return nil
}
