package feed

import (
	"bytes"
	"slices"
	"testing"

	"bunting.example/wqkv/internal/base/codec"
	"bunting.example/wqkv/internal/core/command"
)

func TestEachPointOfAPageContinuesAfterItsChange(t *testing.T) {
	for _, isArchived := range []bool{false, true} {
		s := newTestShard(t)
		c := s.startConsumer("a", ^uint64(0))
		s.addChanges(1, "a1", "b", "a2", "a1", "b", "b", "a3", "b")
		if isArchived {
			s.archiveTail()
		}
		c.request.PageBytes = command.LargeFeedPageBytes
		c.request.WithPoints = true
		request := c.request.BuildCommand(nil)
		c.request = request.GetReadFeed()
		result, _ := c.readPage(s)
		page, err := command.DecodeFeedPage(result.Value)
		if err != nil || !bytes.Equal(page.Encode(), result.Value) || !slices.Equal(c.versions, []uint64{1, 3, 4, 7}) {
			t.Fatalf("the page has the versions %v and the error %v, expected 1, 3, 4 and 7", c.versions, err)
		}
		points := codec.NewReader(page.Points)
		for index := range c.versions {
			resumed := &testConsumer{prefix: c.prefix, request: c.request}
			resumed.request.FeedProgress = command.ReadFeedProgress(&points)
			result, err := resumed.readToEnd(s)
			if err != nil || result.Status != command.StatusOK || !slices.Equal(resumed.versions, c.versions[index+1:]) {
				t.Errorf("point %d continues with %v, the result %+v and the error %v, expected %v", index, resumed.versions, result, err, c.versions[index+1:])
			}
		}
		if err := points.Finish(); err != nil {
			t.Errorf("the points end with %v, expected one for each change", err)
		}
	}
}
