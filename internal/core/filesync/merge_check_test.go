package filesync

import (
	"bytes"
	"io"
	"testing"

	"bunting.example/wqkv/internal/core/archive"
)

func TestMergedFileIsComparedWithItsInputs(t *testing.T) {
	contents := map[archive.Name][]byte{}
	getData := func(name archive.Name) io.ReaderAt { return bytes.NewReader(contents[name]) }
	// Each record has its hash as its time.
	buildFile := func(extent archive.Extent, hashes ...uint64) *archive.Descriptor {
		var builder archive.Builder
		builder.Reset(extent)
		for _, hash := range hashes {
			builder.AddRecord(archive.Record{Hash: hash, Time: archive.Time(hash), Body: []byte("outcome")})
		}
		descriptor, content, err := builder.Build()
		if err != nil {
			t.Fatal(err)
		}
		contents[descriptor.Name] = content
		return &descriptor
	}
	inputs := []*archive.Descriptor{
		buildFile(archive.Extent{Tails: archive.Range{First: 2, Last: 2}, Hashes: archive.AllHashes}, 20, 40),
		buildFile(archive.Extent{Tails: archive.Range{First: 1, Last: 1}, Hashes: archive.AllHashes}, 10, 30),
	}
	firstHashes := archive.Range{Last: 35}
	for name, test := range map[string]struct {
		hashes        archive.Range
		horizon       archive.Time
		mergedHashes  []uint64
		lacksInputs   bool
		expectedError bool
	}{
		"whole inputs":                        {hashes: archive.AllHashes, mergedHashes: []uint64{10, 20, 30, 40}},
		"whole inputs and a lost record":      {hashes: archive.AllHashes, mergedHashes: []uint64{10, 20, 40}, lacksInputs: true, expectedError: true},
		"a part":                              {hashes: firstHashes, mergedHashes: []uint64{10, 20, 30}},
		"a part and a lost record":            {hashes: firstHashes, mergedHashes: []uint64{10, 30}, expectedError: true},
		"a part and a changed record":         {hashes: firstHashes, mergedHashes: []uint64{10, 21, 30}, expectedError: true},
		"a part on a substitute":              {hashes: firstHashes, mergedHashes: []uint64{10, 20, 30}, lacksInputs: true},
		"the same horizon":                    {hashes: archive.AllHashes, horizon: 25, mergedHashes: []uint64{30, 40}},
		"the builder had an earlier horizon":  {hashes: archive.AllHashes, horizon: 25, mergedHashes: []uint64{20, 30, 40}},
		"a record after the horizon was lost": {hashes: archive.AllHashes, horizon: 25, mergedHashes: []uint64{20, 40}, expectedError: true},
	} {
		merge := archive.Merge{Extent: archive.Extent{Tails: archive.Range{First: 1, Last: 2}, Hashes: test.hashes}, Inputs: inputs, Horizon: test.horizon}
		err := verifyMerged(buildFile(merge.Extent, test.mergedHashes...), merge, !test.lacksInputs, getData)
		if (err != nil) != test.expectedError {
			t.Errorf("%s: the check returned %v, expected an error: %t", name, err, test.expectedError)
		}
	}
}
