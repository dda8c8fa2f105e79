package client_test

import (
	"errors"
	"runtime"
	"sync/atomic"
	"testing"

	"bunting.example/wqkv/client"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router/routertest"
)

// answerTurnsWith makes the leader of testKey give base to every TurnTry, whatever the key's value.
func answerTurnsWith(cluster *routertest.Cluster, base command.Result) {
	cluster.ListReplicas(testKey)[0].SetScript(func(call *routertest.Call) {
		if body := call.Request.Body; command.PeekKind(body) == command.Turn && command.PeekTurnStep(body) == command.TurnTry {
			call.Reply(base)
		} else {
			call.Reply(call.Execute())
		}
	})
}

func TestUpdateDeclinesOnlyOnAConfirmedValue(t *testing.T) {
	cluster, c := startCluster(t)
	addDirectly(cluster, 100)
	answerTurnsWith(cluster, command.Result{Value: []byte("0")})
	errNoFunds := errors.New("no funds")
	_, err := c.Update(t.Context(), testKey, func(value []byte, found bool) ([]byte, error) {
		if string(value) == "0" {
			return nil, errNoFunds
		}
		return increment(value, found)
	})
	expectError(t, err, nil)
	expectValue(t, c, "101")
}

func TestUpdateContinuesFromARejectionWhileAFollowerLags(t *testing.T) {
	cluster, c := startCluster(t)
	addDirectly(cluster, 100)
	answerTurnsWith(cluster, command.Result{Value: []byte("0"), Version: 1, Leader: cluster.ListReplicas(testKey)[0].ID})
	expectError(t, <-startUpdate(t.Context(), c, increment), nil)
	expectValue(t, c, "101")
}

func TestUpdateWaitsForItsTurnAndRunsOnce(t *testing.T) {
	cluster, c := startCluster(t)
	addDirectly(cluster, 100)
	answerTurnsWith(cluster, command.Result{Status: command.StatusRejected})
	var runCount atomic.Int64
	expectError(t, <-startUpdate(t.Context(), c, func(value []byte, found bool) ([]byte, error) {
		runCount.Add(1)
		return increment(value, found)
	}), nil)
	if expectValue(t, c, "101"); runCount.Load() != 1 {
		t.Errorf("the function ran %d times; expected once", runCount.Load())
	}
}

func TestUpdatePanicsOnlyOnAConfirmedValue(t *testing.T) {
	cluster, c := startCluster(t)
	addDirectly(cluster, 100)
	answerTurnsWith(cluster, command.Result{Status: command.StatusNotFound})
	_, err := c.Update(t.Context(), testKey, func(value []byte, _ bool) ([]byte, error) { return value[:2], nil })
	expectError(t, err, nil)
	expectValue(t, c, "10")
}

func TestUpdateFunctionThatEndsItsGoroutineBlocksNoOtherCall(t *testing.T) {
	_, c := startCluster(t)
	expectError(t, <-startUpdate(t.Context(), c, func([]byte, bool) ([]byte, error) {
		runtime.Goexit()
		return nil, nil
	}), client.ErrInvalidArgument)
	expectError(t, <-startUpdate(t.Context(), c, increment), nil)
	expectValue(t, c, "1")
}
