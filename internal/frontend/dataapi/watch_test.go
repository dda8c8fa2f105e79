package dataapi

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/api/wqkv/v1/wqkvv1connect"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/router"
	"bunting.example/wqkv/internal/router/routertest"
)

func TestWatchStreamsAreLimitedAndEndAtShutdown(t *testing.T) {
	f := newFixture(t, security.RoleRead)
	f.service.responses.limitBytes = 2 * router.WatchWindowBytes
	idlePage := command.FeedPage{Next: command.FeedProgress{Position: 1}}
	for _, node := range f.cluster.ListNodes() {
		node.SetScript(func(call *routertest.Call) { call.Reply(command.Result{Value: idlePage.Encode()}) })
	}
	http1 := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	var responses []*http.Response
	for _, httpClient := range []*http.Client{f.httpClient, http1, http1} {
		response, err := httpClient.Post(f.url+wqkvv1connect.KVWatchProcedure, "application/json", strings.NewReader("{}"))
		requireNoError(t, err)
		defer response.Body.Close()
		responses = append(responses, response)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	requireNoError(t, f.port.Shutdown(ctx))
	const drained = `{"error":{"code":"unavailable","message":"the server is draining`
	for index, expected := range []string{drained, drained, "limit of 2 Watch streams"} {
		if body, err := io.ReadAll(responses[index].Body); err != nil || !strings.Contains(string(body), expected) {
			t.Errorf("stream %d has the body %s and the error %v, expected %s", index, body, err, expected)
		}
	}
}
