package router

import (
	"errors"
	"strings"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/router/routertest"
)

func refuseUnreadable(call *routertest.Call) {
	call.Reply(command.Result{Status: command.StatusUnavailable, Refusal: command.RefusalArchiveUnreadable, Message: "unreadable"})
}

// serveChanges answers with one change per page, from version 5 down.
func serveChanges(call *routertest.Call) {
	var request command.Command
	_ = request.Decode(call.Request.Body)
	version := min(request.GetListChanges().Cursor.BeforePosition-1, 5)
	next := command.ChangeCursor{BeforePosition: version}
	if version == 1 {
		next = command.ChangeCursor{}
	}
	change := command.Change{Key: request.Key, Version: version}
	call.Reply(command.Result{Value: command.EncodeChangePage(change.AppendTo(nil), next, 1)})
}

func expectListError(t *testing.T, f *fixture, request ListChangesRequest, status command.Status, refusal command.Refusal) {
	t.Helper()
	_, err := f.router.ListChanges(t.Context(), request)
	if failure, ok := errors.AsType[*Error](err); !ok || failure.Status != status || failure.Refusal != refusal || failure.Cause != nil {
		t.Errorf("%+v has the error %v, expected %v with the refusal %v", request, err, status, refusal)
	}
}

func TestListChangesFindsTheOnlyGoodCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	for _, intact := range f.replicas {
		setScripts(f.replicas, refuseUnreadable)
		intact.SetScript(serveChanges)
		page, err := f.router.ListChanges(t.Context(), ListChangesRequest{Key: testKey, Limit: 1})
		if err != nil || len(page.Changes) != 1 {
			t.Fatalf("the page is %+v with the error %v, expected the change of node %d", page, err, intact.ID)
		}
	}
	setScripts(f.replicas, refuseUnreadable)
	expectListError(t, f, ListChangesRequest{Key: testKey}, command.StatusUnavailable, command.RefusalArchiveUnreadable)
}

func TestChangeCursorIsBoundToItsKeyAndCluster(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	setScripts(f.replicas, serveChanges)
	request := ListChangesRequest{Key: testKey, Limit: 2}
	var cursor string
	for expected := uint64(5); expected > 0; {
		page, err := f.router.ListChanges(t.Context(), request)
		if err != nil || len(page.Changes) > 2 || page.Changes[0].Version != expected {
			t.Fatalf("the page is %+v with the error %v, expected version %d first", page, err, expected)
		}
		expected -= uint64(len(page.Changes))
		cursor = request.Cursor
		request.Cursor = page.Cursor
	}
	if request.Cursor != "" {
		t.Errorf("the last page has the cursor %q", request.Cursor)
	}
	for _, invalid := range []ListChangesRequest{
		{Key: "other", Cursor: cursor},
		{Key: testKey, Cursor: cursor[:16] + "01" + cursor[18:]},
		{Key: testKey, Cursor: cursor[:len(cursor)-2]},
		{Key: testKey, Cursor: strings.Repeat("0", 64)},
		{Key: testKey, Limit: command.MaxListChangesLimit + 1},
		{},
	} {
		expectListError(t, f, invalid, command.StatusInvalid, command.RefusalNone)
	}
	foreign := formatChangeCursor(command.ChangeCursor{BeforePosition: 3}, f.cluster.GetMap().ClusterID+1, []byte(testKey))
	expectListError(t, f, ListChangesRequest{Key: testKey, Cursor: foreign}, command.StatusExpired, command.RefusalCursorExpired)
}

func TestHistoryIsNotRequestedDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	f.cluster.SetProtocolVersion(protocol.Version5 - 1)
	routertest.WaitUntil(t, "the router has the map", func() bool {
		f.mustDo(buildGet())
		return !f.router.GetMap().Supports(protocol.Version5)
	})
	expectListError(t, f, ListChangesRequest{Key: testKey}, command.StatusUnavailable, command.RefusalUpgradeIncomplete)
	annotated := buildAdd(testKey)
	annotated.Metadata = []byte("note")
	for _, request := range []*command.Command{annotated, new(annotated.BuildLookup())} {
		if failure := f.expectFailure(request, DefaultTimeout, command.StatusUnavailable); failure.Refusal != command.RefusalUpgradeIncomplete {
			t.Errorf("the %v has the error %+v, expected upgrade_incomplete", request.Kind, failure)
		}
	}
}
