package filesync

import (
	"reflect"
	"testing"

	"bunting.example/wqkv/internal/core/archive"
	"bunting.example/wqkv/internal/core/historyfile"
	"bunting.example/wqkv/internal/core/quorum"
)

func buildSamples(t testing.TB) (offer, report) {
	var builder archive.Builder
	extent := archive.Extent{Tails: archive.Range{First: 3, Last: 9}, Hashes: archive.AllHashes}
	builder.Reset(extent)
	builder.AddRecord(archive.Record{Hash: 1, Time: 2, Body: []byte("body")})
	built, _, err := builder.Build()
	if err != nil {
		t.Fatal(err)
	}
	sampleOffer := offer{sequence: 1, index: 2, needsAllFiles: true, holders: []quorum.NodeID{7, 1 << 63}}
	sampleOffer.tasks[mergeStage] = task{id: 4, builder: 1 << 62, extent: extent, file: built}
	sampleOffer.tasks[laneCount-1] = task{id: 5, builder: 1, extent: historyfile.GetExtent(2, 7)}
	sampleReport := report{offerSequence: 1, coverage: coversAll, completeIndex: 3, freezeTails: [...]uint64{4, 5}}
	sampleReport.progress = [laneCount]taskProgress{{built: built, hasFile: true}, {hasBuildFailed: true}}
	return sampleOffer, sampleReport
}

func TestMessagesRoundTrip(t *testing.T) {
	expectedOffer, expectedReport := buildSamples(t)
	decodedOffer, err := decodeOffer(expectedOffer.appendTo(nil))
	if err != nil || !reflect.DeepEqual(decodedOffer, expectedOffer) {
		t.Errorf("got the offer %+v and the error %v, expected %+v", decodedOffer, err, expectedOffer)
	}
	decodedReport, err := decodeReport(expectedReport.appendTo(nil))
	if err != nil || decodedReport != expectedReport {
		t.Errorf("got the report %+v and the error %v, expected %+v", decodedReport, err, expectedReport)
	}
}

func TestTruncatedReportIsRefused(t *testing.T) {
	_, sample := buildSamples(t)
	encoded := sample.appendTo(nil)
	for size := range encoded {
		if _, err := decodeReport(encoded[:size]); err == nil {
			t.Errorf("the first %d of %d bytes were accepted", size, len(encoded))
		}
	}
}

func TestReportWithOldFilesRoundTrips(t *testing.T) {
	_, expected := buildSamples(t)
	expected.oldFiles = oldFiles{catalog: catalogID{appliedIndex: 6, nameSum: 1 << 63}, otherFilesIndex: 7}
	prefix := []byte("prefix")
	decoded, err := decodeReport(expected.appendTo(prefix)[len(prefix):])
	if err != nil || decoded != expected {
		t.Errorf("got the report %+v and the error %v, expected %+v", decoded, err, expected)
	}
}

func TestReportOfASlowFetchRoundTrips(t *testing.T) {
	_, expected := buildSamples(t)
	expected.progress[laneCount-1].fetchedBytes = 1 << 20
	decoded, err := decodeReport(expected.appendTo(nil))
	if err != nil || decoded != expected {
		t.Errorf("got the report %+v and the error %v, expected %+v", decoded, err, expected)
	}
}
