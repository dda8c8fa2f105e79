package core

import (
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

func TestWriteToAnUnreadableArchiveIsResentOnce(t *testing.T) {
	f := newFixture(t)
	for _, link := range f.links {
		link.answer = answerWith(command.Result{Status: command.StatusRedirect, Leader: f.clusterMap.Shards[testShard].Members[0]})
	}
	f.links[0].answer = answerWith(command.Result{Status: command.StatusUnavailable, Refusal: command.RefusalArchiveUnreadable, Message: "lost"})
	result := f.submitRequest(buildTransfer(), Options{Timeout: time.Second})
	f.runFor(maxUnavailableBackoff + 2*maxPollInterval)
	f.expectResult(result, command.StatusUnavailable, command.RefusalArchiveUnreadable)
	if count := f.links[0].requestCount; count != 2 {
		t.Errorf("the leader received %d attempts, expected 2", count)
	}
}
