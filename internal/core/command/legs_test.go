package command

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func buildLeg(from, to string, amount int64) Leg { return Leg{[]byte(from), []byte(to), amount} }

func buildTransferWithLegs(t *testing.T, legs ...Leg) Command {
	t.Helper()
	transfer := Command{Kind: Transfer, RequestID: NewRequestID()}
	if err := transfer.SetLegs(legs); err != nil {
		t.Fatal(err)
	}
	return transfer
}

func TestOneLegKeepsItsEncoding(t *testing.T) {
	withLegs := buildTransferWithLegs(t, buildLeg("a", "b", 5))
	plain := Command{Kind: Transfer, Key: []byte("a"), RequestID: withLegs.RequestID, Transfer: TransferArguments{Destination: []byte("b"), Amount: 5}}
	if !bytes.Equal(withLegs.AppendTo(nil), plain.AppendTo(nil)) || withLegs.NeedsLedger() {
		t.Fatalf("one leg is encoded as %x, expected %x", withLegs.AppendTo(nil), plain.AppendTo(nil))
	}
}

func TestLegsSurviveEncodingAndResolve(t *testing.T) {
	legs := []Leg{buildLeg("a", "b", 5), buildLeg("a", "c", math.MaxInt64-5), buildLeg("d", "b", 1)}
	transfer := buildTransferWithLegs(t, legs...)
	transfer.Transfer.HoldTimeoutMs = 1000
	for _, sent := range []Command{transfer, transfer.BuildResolve()} {
		var decoded Command
		if err := decoded.Decode(AppendTimed(nil, sent.AppendTo(nil), 1)); err != nil {
			t.Fatal(err)
		}
		write := decoded.GetResolvedWrite()
		if actual := write.AppendLegs(nil); !reflect.DeepEqual(actual, legs) || write.Transfer.HoldTimeoutMs != 1000 || sent.Validate(MaxValueBytes) != nil {
			t.Fatalf("a %v has the legs %v, expected %v; Validate gives %v", sent.Kind, actual, legs, sent.Validate(MaxValueBytes))
		}
	}
}

func TestInvalidLegsAreRefusedByTheNodeToo(t *testing.T) {
	valid := buildLeg("a", "b", 1)
	for expected, further := range map[string][]Leg{
		"both pay and receive": {buildLeg("b", "c", 1)},
		"legs[1]: amount is 0": {buildLeg("a", "c", 0)},
		"add up to more":       {buildLeg("c", "b", math.MaxInt64)},
		"not valid UTF-8":      {buildLeg("\xff", "c", 1)},
		"to has 513 bytes":     {buildLeg("a", strings.Repeat("k", MaxKeyBytes+1), 1)},
		"16":                   slices.Repeat([]Leg{valid}, MaxLegs),
	} {
		transfer := buildTransferWithLegs(t, valid)
		for _, leg := range further {
			transfer.Value = leg.appendTo(transfer.Value, transfer.Key)
		}
		for _, err := range []error{transfer.Validate(MaxValueBytes), new(Command).SetLegs(append([]Leg{valid}, further...))} {
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("the error is %v, expected %q", err, expected)
			}
		}
	}
}

func TestCallerCannotAddVotes(t *testing.T) {
	transfer := buildTransferWithLegs(t, buildLeg("a", "b", 1))
	transfer.Votes = new(Votes{AttemptID: 1}).AppendTo(nil, []Acceptance{{Version: 1}})
	for _, sent := range []Command{transfer, transfer.BuildResolve()} {
		var decoded Command
		if err := decoded.Decode(sent.AppendTo(nil)); err != nil || decoded.Validate(MaxValueBytes) == nil {
			t.Fatalf("a %v with votes is valid, or does not decode: %v", sent.Kind, err)
		}
	}
}

func TestInvalidLegAmountsAreRefused(t *testing.T) {
	for _, amounts := range [][]int64{nil, {0}, {0, 0}, {1, -1}, slices.Repeat([]int64{1}, MaxLegs+1)} {
		if new(Command{Kind: Capture}).SetLegAmounts(amounts) == nil {
			t.Errorf("the amounts %v are accepted", amounts)
		}
	}
	for _, value := range []string{"\x01", "\x00\x00", "\x01\x01\x80", strings.Repeat("\x01", MaxLegs+1)} {
		capture := Command{Kind: Capture, Key: []byte("a"), RequestID: NewRequestID(), Value: []byte(value)}
		if capture.Validate(MaxValueBytes) == nil {
			t.Errorf("the encoded amounts %x are accepted", value)
		}
	}
}
