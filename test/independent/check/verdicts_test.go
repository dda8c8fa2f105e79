package check

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"bunting.example/independent/record"
)

func TestCorrectRecordPassesAfterSaveAndLoad(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record.jsonl.gz")
	if err := newFixture().Save(path); err != nil {
		t.Fatal(err)
	}
	loaded, err := record.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, verdict := range Judge(loaded) {
		for _, result := range verdict.Results {
			if !result.IsPassed() {
				t.Errorf("%s: %+v", verdict.Promise, result)
			}
		}
	}
}

func TestEmptyRecordFailsEveryPromise(t *testing.T) {
	for _, verdict := range Judge(&record.Record{}) {
		if verdict.IsPassed() {
			t.Errorf("%s passed without evidence", verdict.Promise)
		}
	}
}

type corruption func(*fixture)

func setResponse(name string, resp response) corruption {
	return func(f *fixture) { f.getCall(name).Response = resp }
}

func setRead(name, value string, version uint64) corruption {
	return setResponse(name, response{Found: version != 0, Value: value, Version: version})
}

func setShortResponse(index int, resp response) corruption {
	return func(f *fixture) { f.ShortRetention.Calls[index].Response = resp }
}

// corruptionsByCheck lists, by the name of a check, wrong records that this check must reject.
var corruptionsByCheck = map[string]map[string]corruption{
	"ordered operations": {
		"stale read":              setRead("read before delete", "100", 1),
		"lost write":              setRead("read after put", "", 0),
		"deleted key returns":     setRead("read after delete", "70", 2),
		"read from the future":    setRead("read before put", "100", 1),
		"wrong value":             setRead("read after put", "101", 1),
		"canceled write is read":  setRead("read before delete", "71", 4),
		"repeated version":        setResponse("delete", response{Applied: true, Version: 2}),
		"stale put applies":       setResponse("stale put", response{Applied: true, Version: 4}),
		"overdraft applies":       setResponse("overdraft", response{Applied: true, Version: 4, Balance: -1}),
		"add applies twice":       setResponse("resolve add", response{Outcome: "applied", Applied: true, Version: 2, Balance: 40}),
		"unjustified rejection":   func(f *fixture) { f.getCall("overdraft").Amount = -70 },
		"wrong rejection reason":  setResponse("overdraft", response{Reason: "above_max_balance", Balance: 70, Version: 2}),
		"stale repeat of put":     setResponse("repeat stale put", response{Reason: "version_mismatch", Value: "70", Version: 2}),
		"refused attempt is read": setResponse("unknown add", response{Code: "unavailable", IsFromStore: true}),
		"reads invert during write": func(f *fixture) {
			f.getCall("delete").Start = f.getCall("read after add").Start
			setRead("read after add", "", 0)(f)
		},
	},
	"Updates": {
		"invented base":  setResponse("second update", response{Value: "2", HasInventedBase: true}),
		"lost update":    setResponse("second update", response{Value: "1"}),
		"doubled update": setRead("read counter", "4", 4),
		"lost unknown":   setRead("read counter", "2", 2),
		"inverted order": func(f *fixture) { f.getCall("first update").Value, f.getCall("second update").Value = "2", "1" },
	},
	"repeated request IDs": {
		"repeat applies again":  setResponse("repeat put", response{Applied: true, Version: 4}),
		"canceled copy applies": setResponse("late copy", response{Applied: true, Version: 4, Balance: 71}),
	},
	"repeated idempotency keys": {
		"repeat has another balance": setResponse("repeat add", response{Applied: true, Version: 2, Balance: 40}),
		"other arguments accepted":   setResponse("reuse", response{Applied: true, Version: 2, Balance: 70}),
	},
	"refused writes": {
		"refused write applies":    setResponse("cancel", response{Outcome: "applied", Applied: true, Version: 4, Balance: 71}),
		"refused transfer applies": setResponse("resolve refused Transfer", response{Outcome: "applied", Applied: true, Balance: 74}),
	},
	"timed expiries": {"late expiry": setRead("overdue read", "0", 2)},
	"Resolves": {
		"expired in retention": setResponse("resolve add", response{Outcome: "expired"}),
		"pending add":          setResponse("resolve add", response{Outcome: "pending"}),
		"never settled":        setResponse("delete", response{Code: "unknown"}),
		"canceled by nobody":   setResponse("overdraft", response{Reason: "canceled"}),
	},
	"errors": {"valid request is invalid": setResponse("repeat put", response{Code: "invalid_argument", IsFromStore: true})},
	"bounded balances": {
		"credit missing after applied": setRead("read payee", "0", 1),
		"credit doubled":               setRead("final payee", "35", 4),
		"refund lost":                  setRead("final payer", "65", 10),
		"expired hold not returned":    setRead("final payer", "55", 10),
		"early refund":                 setRead("read before expiry", "1", 3),
		"void answered before refund":  setRead("read after void", "70", 10),
		"capture_all moves a part":     setRead("read whole capture", "4", 2),
		"version decreases":            setRead("final payer", "75", 8),
	},
	"transfers": {
		"missing destination credited": setResponse("refund", response{Applied: true, Balance: 80}),
		"unjustified rejection":        func(f *fixture) { f.getCall("large transfer").Amount = 90 },
	},
	"reads of a debit": {"credit before debit": setRead("read source", "100", 1)},
	"holds": {
		"captured and voided":         setResponse("void after capture", response{Applied: true}),
		"captured and expired":        setResponse("void after capture", response{Reason: "hold_expired"}),
		"early expiry":                func(f *fixture) { f.getCall("expiring hold").HoldTimeout = time.Hour },
		"refusal reported as capture": setResponse("void after refusal", response{Reason: "hold_captured"}),
		"refusal without a capture":   setResponse("void after expiry", response{Reason: "destination_not_found"}),
		"hold forgotten":              setResponse("void after expiry", response{Reason: "hold_not_found"}),
	},
	"snapshots": {
		"money missing": func(f *fixture) { f.Snapshots[0].InTransit = 0 },
		"effect without its cause": func(f *fixture) {
			f.Snapshots[0].Values[firstTally], f.Snapshots[0].Values[secondTally] = "", "1"
		},
		"earlier write missing": func(f *fixture) { f.Snapshots[0].Interval = record.Interval{Start: time.Hour, End: time.Hour} },
		"later write present":   func(f *fixture) { f.Snapshots[0].Interval = record.Interval{} },
		"invented write":        func(f *fixture) { f.Snapshots[0].Values[firstTally] = "2" },
	},
	"restores": {"money doubled": func(f *fixture) { f.Snapshots[1].Held *= 2 }},
	"repeats after a restore": {
		"idempotency key forgotten": func(f *fixture) { f.RestoredCalls[0].Balance++ },
		"request ID accepted":       func(f *fixture) { f.RestoredCalls[1].Response = response{Applied: true} },
	},
	"Resolves with other arguments": {
		"outcome of another write": setResponse("resolve other add", response{Outcome: "applied", Applied: true, Version: 2, Balance: 70}),
	},
	"canceled Captures": {
		"canceled Capture applies":   setResponse("late Capture", response{Applied: true}),
		"canceled by nobody":         func(f *fixture) { f.getCall("cancel Capture").Request = f.getCall("late Capture").Request },
		"canceled after the closing": setResponse("last Capture", response{Reason: "canceled"}),
	},
	"canceled Voids": {"canceled Void applies": setResponse("late Void", response{Applied: true})},
	"deadlines": {
		"no expires_at":           func(f *fixture) { f.getCall("timed hold").ExpiresUnixMs = 0 },
		"late expires_at":         func(f *fixture) { f.getCall("timed hold").ExpiresUnixMs += 2000 },
		"early expires_at":        func(f *fixture) { f.getCall("timed hold").ExpiresUnixMs -= 2000 },
		"repeat extends the hold": func(f *fixture) { f.getCall("repeat hold").ExpiresUnixMs++ },
	},
	"late Captures": {
		"after expires_at": func(f *fixture) {
			f.getCall("timed hold").ExpiresUnixMs -= 500
			f.getCall("overdue capture").Start = 501 * time.Millisecond
			f.getCall("overdue capture").Response = response{Applied: true}
		},
		"after the timeout": func(f *fixture) {
			f.getCall("timed hold").ExpiresUnixMs += 500
			f.getCall("overdue capture").Start = 1100 * time.Millisecond
			f.getCall("overdue capture").Response = response{Applied: true}
		},
	},
	"restored holds": {
		"another expires_at":     func(f *fixture) { f.RestoredHoldCalls[0].ExpiresUnixMs++ },
		"timely Capture refused": func(f *fixture) { f.RestoredHoldCalls[1].Response = response{Code: "unavailable"} },
		"late Capture applies":   func(f *fixture) { f.RestoredHoldCalls[2].Response = response{Applied: true} },
	},
	"forgotten keys": {
		"resend applies again":      setShortResponse(forgottenAddIndex, response{Applied: true, Version: 2, Balance: 2}),
		"applied write is canceled": setShortResponse(forgottenResolveIndex, response{Outcome: "canceled", Reason: "canceled"}),
		"unanswered resend applies": setShortResponse(addReadIndex, response{Found: true, Value: "2"}),
		"applied write is lost":     setShortResponse(addReadIndex, response{Found: true, Value: "0"}),
		"forgotten early":           func(f *fixture) { f.ShortRetention.Retention = time.Hour },
	},
	"forgotten request IDs": {
		"forgotten hold is not found": setShortResponse(forgottenCaptureIndex, response{Reason: "hold_not_found"}),
	},
	"reads of replaced processes": {
		"minority answers": func(f *fixture) { f.ReplacedMinorityCalls[2].Response = response{} },
		"stale read":       func(f *fixture) { f.ReplacedMinorityCalls[1].Response = response{} },
	},
	"empty directories": {
		"joins by itself":   func(f *fixture) { f.Admissions[0].IsStarted = true },
		"not in the status": func(f *fixture) { f.Admissions[0].IsReportedAsWaiting = false },
	},
	"refused old forms":   {"accepted": func(f *fixture) { f.OldForms[0].Code = "" }},
	"wallet operations":   {"inconclusive": func(f *fixture) { f.BenchReports[0].IsVerified = false }},
	"merchant operations": {"wrong answer": func(f *fixture) { f.BenchReports[1].Violations = []string{"stale read"} }},
	"payments operations": {"inconclusive": func(f *fixture) { f.BenchReports[2].IsVerified = false }},
	"restored benchmarks": {
		"money missing":  func(f *fixture) { f.BenchRestores[0].Total-- },
		"other balances": func(f *fixture) { f.BenchRestores[1].HasFinalValues = false },
	},
	"timed flushes": {"acknowledged before the flush": func(f *fixture) { f.SlowDisks[0].Delay++ }},
	"calls without a quorum": {
		"caller's own timeout": setResponse("refused", response{Code: "deadline_exceeded"}),
		"minority applies":     setResponse("refused", response{Applied: true, Version: 4, Balance: 71}),
	},
	"probes": {
		"timeout with a quorum": func(f *fixture) { f.ProgressProbes[1].Tables[0].Votes["n5"] = 1 },
		"one failure stops a shard": func(f *fixture) {
			f.ProgressProbes[1].FailedNodes, f.ProgressProbes[1].Tables[0].WriteThreshold = []string{"n1"}, 4
		},
	},
	"calls during an upgrade": {"failed call": setResponse("read after put", response{Code: "unavailable", IsFromStore: true})},
	"foreign clusters":        {"write in the wrong cluster": func(f *fixture) { f.ForeignKeyCount[0] = 1 }},
	"compared digests":        {"replicas diverge": func(f *fixture) { f.Digests[1].Digest++ }},
	"phases": {
		"crash":       func(f *fixture) { f.Crashes = []string{"n1 exited"} },
		"no recovery": func(f *fixture) { f.Failures = []string{"timeout"} },
	},
}

func TestEachCheckRejectsWrongRecords(t *testing.T) {
	for checkName, corruptions := range corruptionsByCheck {
		for name, corrupt := range corruptions {
			t.Run(checkName+"/"+name, func(t *testing.T) {
				f := newFixture()
				corrupt(f)
				if !slices.ContainsFunc(Judge(&f.Record), func(verdict Verdict) bool {
					return !verdict.IsPassed() && slices.ContainsFunc(verdict.Results, func(r *Result) bool { return r.Name == checkName && len(r.Violations) > 0 })
				}) {
					t.Error("no violation")
				}
			})
		}
	}
}
