package placement

import (
	"testing"
	"time"
)

func TestRetentionSurvivesTextAndMilliseconds(t *testing.T) {
	for _, expected := range []time.Duration{time.Second, MaxFiniteRetention, UnlimitedRetention} {
		parsed, err := ParseIdempotencyRetention(FormatRetention(expected))
		converted := ConvertRetentionMs(expected.Milliseconds())
		if err != nil || parsed != expected || converted != expected {
			t.Errorf("%d was parsed as %d with error %v, and converted to %d", expected, parsed, err, converted)
		}
	}
}
