package main

// Steps share keys, and each begins by reading the initial balances. A write of an earlier step that
// is applied after that read looks like a wrong balance. So no generator reads before all generators
// of its tenant have declared that each of their earlier writes has a definite outcome.

import (
	"context"
	"fmt"
)

// A generator adds one of these to its own key of a step. A restarted one adds twice, so that
// the sum is not fenceResolved: the outcomes of its previous process's writes are unknown.
const (
	fenceResolved   = 1
	fenceUnresolved = 2
)

// waitForFence returns nil only if no write of the tenant's earlier steps can still be applied.
func (g *generator) waitForFence(ctx context.Context, next *step) error {
	ownIndex, state := g.getGeneratorIndex(), int64(fenceResolved)
	if g.hasUnresolvedWrites {
		state = fenceUnresolved
	}
	buildField := func(generatorIndex int) string { return fmt.Sprint("fence/", generatorIndex) }
	checkGenerator := func(ctx context.Context, index int) error {
		var declared int64
		if err := pollUntil(ctx, func() bool { declared = g.readNumber(ctx, next.Name, buildField(index)); return declared != 0 }); err != nil {
			return fmt.Errorf("wait until generator %d has ended its earlier steps: %w", index, err)
		}
		if declared != fenceResolved {
			return fmt.Errorf("generator %d has writes with an unknown outcome, or was restarted", index)
		}
		return nil
	}
	err := g.addNumber(ctx, next.Name, buildField(ownIndex), state)
	if err == nil {
		err = checkGenerator(ctx, ownIndex)
	}
	if g.hasUnresolvedWrites = err != nil; err != nil || next == &g.plan.Steps[0] {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, g.fenceTimeout)
	defer cancel()
	tenantCount := g.countTenants(next)
	for index := ownIndex % tenantCount; index < g.countGenerators(); index += tenantCount {
		if err := checkGenerator(ctx, index); err != nil {
			return err
		}
	}
	return nil
}
