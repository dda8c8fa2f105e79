package client_test

import (
	"context"
	"errors"
	"runtime"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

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

// The function's first run outlasts a turn, and another writer changes the key during it.
func TestSlowUpdateFailsEarlyOnlyWhileItsKeyKeepsChanging(t *testing.T) {
	for _, keepsChanging := range []bool{false, true} {
		t.Run(strconv.FormatBool(keepsChanging), func(t *testing.T) {
			t.Parallel()
			cluster, c := startCluster(t)
			addDirectly(cluster, 100)
			for _, replica := range cluster.ListReplicas(testKey) {
				replica.SetScript(func(call *routertest.Call) {
					if keepsChanging && command.PeekKind(call.Request.Body) == command.Get {
						addDirectly(cluster, 1)
					}
					call.Reply(call.Execute())
				})
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			runCount := 0
			_, err := c.Update(ctx, testKey, func(value []byte, found bool) ([]byte, error) {
				runCount++
				if runCount == 1 {
					addDirectly(cluster, 1)
					time.Sleep(command.MaxTurnDuration + time.Millisecond)
				}
				return increment(value, found)
			})
			if !keepsChanging {
				expectError(t, err, nil)
				expectValue(t, c, "102")
				return
			}
			failure, isFailure := errors.AsType[*client.Error](err)
			if !isFailure || failure.Reason != "update_too_slow" || runCount != 1 {
				t.Fatalf("the error is %v after %d runs of the function, expected update_too_slow after 1", err, runCount)
			}
		})
	}
}
