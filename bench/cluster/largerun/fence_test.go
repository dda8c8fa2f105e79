package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/router/routertest"
	"bunting.example/wqkv/internal/tools/loadgen"
)

// Of four generators, these two form tenant 1. The test takes the role of generator 0, the coordinator.
const (
	skipperIndex = 1
	writerIndex  = 3
)

func newTestGenerator(t *testing.T, cluster *routertest.Cluster, index int) *generator {
	m := &machine{index: index, storageCount: 4, outputDirectory: t.TempDir()}
	for _, name := range []string{"first", "second"} {
		m.plan.Steps = append(m.plan.Steps, step{
			Name: name, Rate: 500, KeySet: "account", KeyCount: 50, TenantSize: 2, HotKey: "unused", HotOperation: loadgen.HotAdd,
			Phases: []phase{{Name: "load", Seconds: 1}},
		})
	}
	g := &generator{schedule: schedule{m, router.New(router.Config{Endpoints: cluster.ListEndpoints()})}, verifyTimeout: 4 * time.Second, fenceTimeout: time.Minute}
	t.Cleanup(func() { g.router.Close() })
	if _, err := g.router.LoadMap(t.Context()); err != nil {
		t.Fatal(err)
	}
	return g
}

// blockFirstAdd discards every attempt of the first Add to an account of the skipper. The returned function applies it.
func blockFirstAdd(t *testing.T, cluster *routertest.Cluster) (applyBlockedAdd func()) {
	var blocked atomic.Pointer[command.Command]
	var isReleased atomic.Bool
	for _, node := range cluster.ListNodes() {
		node.SetScript(func(call *routertest.Call) {
			var request command.Command
			if request.Decode(call.Request.Body) == nil && request.Kind == command.Add && string(request.Key) < "account/1/00000050" {
				blocked.CompareAndSwap(nil, &request)
				if blocked.Load().RequestID == request.RequestID && !isReleased.Load() {
					call.Reply(command.Result{Status: command.StatusUnknown})
					return
				}
			}
			call.Reply(call.Execute())
		})
	}
	return func() {
		if blocked.Load() == nil {
			t.Fatal("no Add was blocked")
		}
		if result := cluster.Apply(*blocked.Load()); result.Status != command.StatusOK {
			t.Fatalf("the blocked Add has the status %v", result.Status)
		}
		isReleased.Store(true)
	}
}

// runWithLateWrite makes one generator skip the first step, and returns the verdict on the second. A write of the
// other generator is applied 2 s after the first step if isResent, and otherwise after that generator's last resend.
func runWithLateWrite(t *testing.T, isResent bool) error {
	ctx, cluster := t.Context(), routertest.NewCluster(t, 6, 4)
	skipper, writer := newTestGenerator(t, cluster, skipperIndex), newTestGenerator(t, cluster, writerIndex)
	applyBlockedAdd := blockFirstAdd(t, cluster)
	waitUntilReady := func(stepName string, expectedCount int64) {
		if err := pollUntil(ctx, func() bool { return writer.readNumber(ctx, stepName, "ready") == expectedCount }); err != nil {
			t.Fatal(err)
		}
	}
	publishStart := func(stepName string) time.Time {
		start := time.Now().Add(startDelay).Round(time.Second)
		if err := writer.addNumber(ctx, stepName, "start", start.Unix()); err != nil {
			t.Fatal(err)
		}
		return start
	}
	config, _ := skipper.buildConfig(&skipper.plan.Steps[0])
	errLoaded := errors.New("the keys are loaded")
	config.WaitForStart = func() (time.Time, error) { return time.Time{}, errLoaded }
	if _, err := loadgen.Generate(ctx, config, newTenantStore(skipper.router, 1, 0)); !errors.Is(err, errLoaded) {
		t.Fatal(err)
	}

	var generators sync.WaitGroup
	t.Cleanup(generators.Wait)
	generators.Go(func() { t.Log("writer:", writer.runSteps(ctx)) })
	waitUntilReady("first", 1)
	start := publishStart("first")
	sleepUntil(ctx, start)
	generators.Go(func() { t.Log("skipper:", skipper.runSteps(ctx)) })
	if isResent {
		sleepUntil(ctx, start.Add(3*time.Second))
		applyBlockedAdd()
	}
	waitUntilReady("second", 2)
	if !isResent {
		applyBlockedAdd()
	}
	publishStart("second")
	generators.Wait()

	results, _ := readResults([]string{skipper.outputDirectory, writer.outputDirectory}, "second")
	if len(results) != 2 {
		t.Fatalf("the second step has %d results, expected 2", len(results))
	}
	var outcome verdict
	outcome.verifyStep("second", results, 0)
	return outcome.buildError()
}

func TestInitialBalancesAreReadAfterAnotherGeneratorsResend(t *testing.T) {
	t.Parallel()
	if err := runWithLateWrite(t, true); err != nil {
		t.Errorf("error is %v, expected a verified step", err)
	}
}

func TestUnresolvedWriteMakesTheNextStepInconclusive(t *testing.T) {
	t.Parallel()
	if err := runWithLateWrite(t, false); !errors.Is(err, errInconclusive) {
		t.Errorf("error is %v, expected an inconclusive step", err)
	}
}

func TestFenceFailsForAbsentAndRestartedGenerators(t *testing.T) {
	t.Parallel()
	cluster := routertest.NewCluster(t, 6, 4)
	checkFence := func(g *generator, stepIndex int, expectedText string) {
		t.Helper()
		err := g.waitForFence(t.Context(), &g.plan.Steps[stepIndex])
		if (err == nil) != (expectedText == "") || err != nil && !strings.Contains(err.Error(), expectedText) {
			t.Errorf("generator %d, step %d: error is %v, expected %q", g.index, stepIndex, err, expectedText)
		}
	}
	checkFence(newTestGenerator(t, cluster, writerIndex), 0, "")
	restarted := newTestGenerator(t, cluster, writerIndex)
	checkFence(restarted, 0, "generator 3 has writes with an unknown outcome")
	checkFence(restarted, 1, "generator 3 has writes with an unknown outcome")
	checkFence(newTestGenerator(t, cluster, skipperIndex), 1, "generator 3 has writes with an unknown outcome")

	withAbsentPeer := newTestGenerator(t, cluster, 0)
	withAbsentPeer.fenceTimeout = 2 * time.Second
	checkFence(withAbsentPeer, 1, "wait until generator 2 has ended")
	checkFence(newTestGenerator(t, cluster, 2), 1, "") // the other tenant's writes are irrelevant
}

func TestPlanRejectsTwoTenantSizesForOneKeySet(t *testing.T) {
	path, stepText := filepath.Join(t.TempDir(), "plan.toml"), "[[step]]\nname = 's'\nphases = [{ seconds = 1 }]\ntenant_size = "
	if err := os.WriteFile(path, []byte(stepText+"3\n"+stepText+"4\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := readPlan(path); err == nil || !strings.Contains(err.Error(), "step 2 has tenant_size 4, expected 3") {
		t.Errorf("error is %v, expected a rejected tenant_size", err)
	}
}
