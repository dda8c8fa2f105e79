package command

import (
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/base/protocol"
)

func TestExpiryOfCaptureNeedsVersion6AndIsDecoded(t *testing.T) {
	for _, scope := range []ClosingScope{nil, ClosingScope(nil).AppendPrefix("a", true)} {
		capture := Command{Kind: Capture, Key: []byte("a"), Scope: scope}
		if err := capture.SetCaptureExpiry(time.UnixMilli(7)); err != nil {
			t.Fatal(err)
		}
		for _, sent := range []Command{capture, capture.BuildResolve()} {
			var decoded Command
			err := decoded.Decode(sent.AppendTo(nil))
			if err != nil || decoded.Capture.ExpiresAtMs != 7 || string(decoded.Scope) != string(scope) || !decoded.NeedsVersion6() {
				t.Errorf("%+v is decoded as %+v with the error %v", sent, decoded, err)
			}
		}
	}
}

func TestDefaultTimestampIsNoExpiry(t *testing.T) {
	if err := new(Command).SetCaptureExpiry(time.Unix(0, 0)); err == nil {
		t.Error("expires_at is the Unix epoch and is accepted, expected an error")
	}
}

func TestVersion5RefusesExpiryOfCaptureByName(t *testing.T) {
	capture := Command{Kind: Capture, Capture: CaptureArguments{ExpiresAtMs: 7}}
	if message := capture.RefuseVersion(protocol.Version5).Message; !strings.HasPrefix(message, "expires_at in a capture requires") {
		t.Errorf("the message is %q, expected it to name expires_at", message)
	}
}
