package examples_test

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
)

func TestWalletStatement(t *testing.T) {
	endpoints := startCluster(t, requestRetention).ListEndpoints()
	url, _ := startWallet(t, buildBinary(t, "wallet"), endpoints)
	request := connect.NewRequest(&wqkvv1.SetSettingsRequest{Values: map[string]string{"history_retention": "720h"}})
	_, err := wqkvv1connect.NewAdminClient(http.DefaultClient, endpoints[0]).SetSettings(t.Context(), request)
	requireNoError(t, err)
	expectResponse(t, "PUT", url+"alice", `{"id":"s1","balance":100}`, "200")
	expectResponse(t, "PUT", url+"bob", `{"id":"s2","balance":5}`, "200")
	expectResponse(t, "GET", url+"alice/payments/p1", "", `200 {"state":"not_found"}`)
	expectResponse(t, "PUT", url+"alice/payments/p1", `{"to":"bob","amount":30,"note":"lunch"}`, `200 {"applied":true}`)
	expectResponse(t, "PUT", url+"alice/payments/p2", `{"to":"bob","amount":10,"hold":true}`, heldResponse)
	expectResponse(t, "GET", url+"alice/payments/p1", "", `200 {"state":"applied"}`)
	expectResponse(t, "GET", url+"alice/payments/p2", "", `200 {"state":"held"}`)
	expectResponse(t, "GET", url+"alice/statement", "", `"kind":"hold","amount":-10,"balance":60,"counterparty":"bob","payment_id":"p2"}`)
	expectResponse(t, "GET", url+"bob/statement", "", `"kind":"transfer_in","amount":30,"balance":35,"counterparty":"alice","payment_id":"p1","note":"lunch"}`)
	expectResponse(t, "GET", url+"bob/statement", "", `"kind":"put","amount":5,"balance":5}],"cursor":""`)
	expectResponse(t, "GET", url+"bob/statement?cursor=x", "", "400")
}
