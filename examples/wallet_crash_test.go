package examples_test

import (
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	wqkvv1 "bunting.example/wqkv/api/wqkv/v1"
	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/tools/devcluster"
	"bunting.example/wqkv/internal/tools/devcluster/clustertest"
)

const walletAccountPrefix = "wallet/account/"

// findPayee returns an account, and three nodes without which its shard has no quorum and the shard of payer has four members.
func findPayee(t *testing.T, endpoint, payer string) (payee string, nodes []string) {
	listMembers := func(account string) (names []string) {
		request := &wqkvv1.ShowShardRequest{Target: &wqkvv1.ShowShardRequest_Key{Key: walletAccountPrefix + account}}
		response, err := wqkvv1connect.NewAdminClient(http.DefaultClient, endpoint).ShowShard(t.Context(), connect.NewRequest(request))
		requireNoError(t, err)
		for _, member := range response.Msg.Members {
			names = append(names, member.Node)
		}
		return names
	}
	payerMembers := listMembers(payer)
	for index := range 1000 {
		payee = fmt.Sprint("payee", index)
		members := listMembers(payee)
		if nodes = slices.DeleteFunc(slices.Clone(members), func(name string) bool { return slices.Contains(payerMembers, name) }); len(nodes) == 2 {
			return payee, append(nodes, members[slices.IndexFunc(members, func(name string) bool { return slices.Contains(payerMembers, name) })])
		}
	}
	t.Fatalf("no shard has two members outside %q", payerMembers)
	return "", nil
}

func waitForResponse(t *testing.T, url, expected string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); callWallet("GET", url, "") != expected && time.Now().Before(deadline); {
		time.Sleep(20 * time.Millisecond)
	}
	expectResponse(t, "GET", url, "", expected)
}

// The payee's shard has no quorum, so the service is killed after the debit and before the credit on any machine.
func TestWalletPaymentsSurviveCrashAfterDebit(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{
		BinaryPath: buildBinary(t, "../cmd/wqkv"), NodeCount: 7, ServerArguments: []string{"--reweighting", "off"},
		Settings: &wqkvv1.ClusterSettings{ReplicaCount: 5, ShardCount: 32, RequestRetention: durationpb.New(requestRetention)},
	})
	endpoints, binary := cluster.ListEndpoints(), buildBinary(t, "wallet")
	crashingURL, crashingProcess := startWallet(t, binary, endpoints)
	url, _ := startWallet(t, binary, endpoints)
	payee, pausedNodes := findPayee(t, endpoints[0], "payer")
	expectResponse(t, "PUT", url+"payer", `{"id":"s1","balance":100}`, "200")
	expectResponse(t, "PUT", url+payee, `{"id":"s1","balance":0}`, "200")
	store, err := client.New(t.Context(), client.Config{Endpoints: endpoints, Timeout: time.Minute})
	requireNoError(t, err)
	defer store.Close()
	signalNodes := func(signal syscall.Signal) {
		for _, name := range pausedNodes {
			requireNoError(t, cluster.SignalNode(name, signal))
		}
	}
	setDiskDelay := func(delay time.Duration) {
		for _, name := range pausedNodes {
			request := &wqkvv1.SetFaultRequest{Node: name, DiskDelay: durationpb.New(delay)}
			_, err := wqkvv1connect.NewAdminClient(http.DefaultClient, endpoints[0]).SetFault(t.Context(), connect.NewRequest(request))
			requireNoError(t, err)
		}
	}

	// A transfer to a silent shard is not debited, so the nodes first lose only their disks.
	setDiskDelay(time.Minute)
	order := fmt.Sprintf(`{"to":%q,"amount":30}`, payee)
	go callWallet("PUT", crashingURL+"payer/payments/p1", order)
	waitForResponse(t, url+"payer", `200 {"balance":70}`)
	signalNodes(syscall.SIGSTOP)
	requireNoError(t, crashingProcess.Kill())
	time.Sleep(requestRetention + time.Second)
	transfer := client.TransferRequest{From: walletAccountPrefix + "payer", To: walletAccountPrefix + payee, Amount: 30, IdempotencyKey: "payment/p1"}
	if result, err := store.Resolve(t.Context(), transfer); err != nil || result.Outcome != client.OutcomePending {
		t.Errorf("Resolve returned %+v, %v after the crash; expected a debit and no credit", result, err)
	}

	// No caller takes part in the recovery.
	signalNodes(syscall.SIGCONT)
	setDiskDelay(0)
	waitForResponse(t, url+payee, `200 {"balance":30}`)
	expectResponse(t, "PUT", url+"payer/payments/p1", order, `200 {"applied":true}`)
	expectResponse(t, "GET", url+"payer", "", `200 {"balance":70}`)
	expectResponse(t, "GET", url+payee, "", `200 {"balance":30}`)
}
