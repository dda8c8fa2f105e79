package engine_test

import (
	"testing"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/testsupport/kvtest"
	"bunting.example/wqkv/internal/testsupport/scripted"
)

// Each payment reserves the first payer of the other before either reaches its commit point. No caller resends.
func TestOneOfTwoPaymentsWithCrossedReservationsApplies(t *testing.T) {
	t.Parallel()
	c := startAccountCluster(t)
	shop := c.findKey("shop", sourceShard)
	create := command.CreateAccountArguments{Asset: "USD"}.BuildCommand(shop)
	create.RequestID = c.BuildWrite(command.CreateAccount).RequestID
	c.ExpectStatus(c.submitByKey(1, create), command.StatusOK)
	first, second := kvtest.BuildLeg(string(c.from), string(shop), 100), kvtest.BuildLeg(string(c.to), string(shop), 100)
	var payments []*scripted.Request
	for index, legs := range [][]command.Leg{{first, second}, {second, first}} {
		payment := c.buildPayment(command.Transfer, "a")
		if err := payment.SetLegs(legs); err != nil {
			t.Fatal(err)
		}
		payments = append(payments, c.submitByKey([]quorum.NodeID{1, destinationLeader}[index], payment))
	}
	leaders := map[quorum.ShardID]quorum.NodeID{sourceShard: 1, destinationShard: destinationLeader}
	var prepares []sentStep
	var votes []command.Result
	for range 4 {
		prepares = append(prepares, c.takeStep(command.Prepare))
	}
	for _, prepare := range prepares {
		votes = append(votes, c.deliverStep(leaders[prepare.tag.Destination], prepare))
	}
	for index, prepare := range prepares {
		prepare.complete(votes[index])
	}
	c.expectCompletion(1, "0", "0")
	loser := payments[0]
	if loser.Status == command.StatusOK {
		loser = payments[1]
	}
	if loser.Refusal != command.RefusalBalanceReserved || c.readBalance(3, shop) != "200" {
		t.Fatalf("the answers are %+v and %+v; expected applied and balance_reserved", payments[0], payments[1])
	}
}
