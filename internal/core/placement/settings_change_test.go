package placement

import (
	"strings"
	"testing"

	"bunting.example/wqkv/internal/base/protocol"
)

// changeSettings takes the arguments of `wqkv settings set`, and passes the result through its encoding.
func changeSettings(current *Map, arguments string) (*Map, error) {
	values := map[string]string{}
	for assignment := range strings.FieldsSeq(strings.TrimSuffix(arguments, "--confirm")) {
		name, value, _ := strings.Cut(assignment, "=")
		values[name] = value
	}
	next, err := current.ChangeSettings(values, strings.HasSuffix(arguments, "--confirm"))
	if err != nil {
		return nil, err
	}
	return Decode(next.Encode())
}

func TestFirstSendIsRequiredOnceKeysMayBeForgotten(t *testing.T) {
	const unlimited = "api_version=5 idempotency_retention=unlimited"
	const finite = "api_version=5 idempotency_retention=24h"
	for _, test := range []struct {
		changes  []string
		expected bool
	}{
		{[]string{unlimited}, false},
		{[]string{"idempotency_retention=unlimited", "api_version=5"}, false},
		{[]string{"idempotency_retention=48h", "read_only=true", "request_retention=1s --confirm"}, false},
		{[]string{finite}, true},
		{[]string{"idempotency_retention=23h --confirm"}, true},
		{[]string{unlimited, "idempotency_retention=8760h --confirm"}, true},
		{[]string{finite, "idempotency_retention=unlimited"}, true},
		{[]string{unlimited, "require_first_sent_at=true"}, true},
	} {
		current := buildSettingsMap(t, protocol.Version4).RaiseProtocolVersion(protocol.Version5)
		for _, change := range test.changes {
			var err error
			current, err = changeSettings(current, change)
			if err != nil {
				t.Fatalf("%q of %q: %v", change, test.changes, err)
			}
		}
		if current.RequiresFirstSend != test.expected {
			t.Errorf("after %q RequiresFirstSend is %t, expected %t", test.changes, current.RequiresFirstSend, test.expected)
		}
	}
}

func TestUnsafeChangesOfSettingsAreRefused(t *testing.T) {
	upgraded := buildSettingsMap(t, protocol.Version4).RaiseProtocolVersion(protocol.Version5)
	for _, test := range []struct {
		current              *Map
		change, expectedText string
	}{
		{upgraded, "api_version=5", "needs a choice of idempotency_retention"},
		{upgraded, "api_version=5 --confirm", "needs a choice of idempotency_retention"},
		{upgraded, "idempotency_retention=23h", "from 24h0m0s to 23h0m0s"},
		{upgraded, "request_retention=9m idempotency_retention=unlimited", "repeat it with --confirm"},
		{upgraded, "idempotency_retention=1ms --confirm", "at least 1s"},
		{upgraded, "api_version=5 idempotency_retention=24h require_first_sent_at=false", "requires first_sent_at"},
		{upgraded.RequireFirstSend(), "require_first_sent_at=false --confirm", "cannot be turned off"},
	} {
		_, err := changeSettings(test.current, test.change)
		if err == nil || !strings.Contains(err.Error(), test.expectedText) {
			t.Errorf("%q gave the error %v, expected %q", test.change, err, test.expectedText)
		}
	}
}

func TestDefaultAssetIsSetOnce(t *testing.T) {
	current := buildSettingsMap(t, protocol.Version4).RaiseProtocolVersion(protocol.Version6)
	if _, err := changeSettings(current, "default_asset==USD"); err == nil {
		t.Error("a malformed asset is accepted")
	}
	for range 2 {
		var err error
		current, err = changeSettings(current, "default_asset=USD")
		if err != nil || current.DefaultAsset != "USD" {
			t.Fatalf("setting default_asset gave %v", err)
		}
	}
	for _, change := range []string{"default_asset=EUR --confirm", "default_asset="} {
		if _, err := changeSettings(current, change); err == nil || !strings.Contains(err.Error(), "already USD") {
			t.Errorf("%q gave the error %v, expected that the asset is already USD", change, err)
		}
	}
}
