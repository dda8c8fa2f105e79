package server

import (
	"context"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/internal/network/grant"
)

// GetImportGrants lets `wqkv import` refuse a file before its first write. Each row is still checked when it arrives.
func (s *server) GetImportGrants(ctx context.Context, _ *connect.Request[wqkvv1.GetImportGrantsRequest]) (*connect.Response[wqkvv1.ImportGrants], error) {
	permit := ctx.Value(permitContextKey{}).(grant.Permit) // the route requires the write role, for which attachCaller sets it
	return connect.NewResponse(&wqkvv1.ImportGrants{
		ImportPrefixes: permit.ListPrefixes(grant.Import), CreateAccountPrefixes: permit.ListPrefixes(grant.CreateAccount),
	}), nil
}
