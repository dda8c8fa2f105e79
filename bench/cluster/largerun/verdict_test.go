package main

import (
	"errors"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/tools/loadgen"
)

func TestWrongAnswerOutranksMissingEvidence(t *testing.T) {
	buildResult := func(prefix string) *loadgen.Result {
		result := &loadgen.Result{Plan: loadgen.DefaultConfig().Plan, Observed: new(loadgen.Checksums)}
		result.Plan.KeyPrefix = prefix
		return result
	}
	var outcome verdict
	if outcome.verifyStep("complete", []*loadgen.Result{buildResult("a/")}, 0); outcome.buildError() != nil {
		t.Errorf("a complete step gave the error %v", outcome.buildError())
	}
	unfinished, wrong := buildResult("a/"), buildResult("b/")
	unfinished.IsUnfinished, wrong.Violations = true, loadgen.Violations{Count: 1, Examples: []string{"stale read"}}
	outcome.verifyStep("unfinished", []*loadgen.Result{unfinished}, 0)
	outcome.verifyStep("absent", nil, 0)
	if err := outcome.buildError(); !errors.Is(err, errInconclusive) || !strings.HasSuffix(err.Error(), "unfinished, absent") {
		t.Errorf("error is %v, expected two inconclusive steps", err)
	}
	// The first tenant cannot be merged, which must not hide the second.
	outcome.verifyStep("wrong", []*loadgen.Result{unfinished, unfinished, wrong}, 0)
	if err := outcome.buildError(); err == nil || errors.Is(err, errInconclusive) || !strings.Contains(err.Error(), "wrong: stale read") {
		t.Errorf("error is %v, expected the violation", err)
	}
}
