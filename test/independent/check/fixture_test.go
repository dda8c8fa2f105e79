package check

import (
	"time"

	"bunting.example/independent/record"
)

const (
	registerKey  = record.RegisterPrefix + "a"
	counterKey   = record.CounterPrefix + "a"
	firstTally   = record.TallyPrefix + "a"
	secondTally  = record.TallyPrefix + "b"
	payer        = record.MoneyPrefix + "payer"
	payee        = record.MoneyPrefix + "payee"
	expiryKey    = record.ExpiryPrefix + "a"
	originUnixMs = 1_000_000
)

type (
	request  = record.Request
	response = record.Response
)

// fixture is a correct record of sequential calls, each 10 long. The calls that a test corrupts have names.
type fixture struct {
	record.Record
	indexByName map[string]int
}

func (f *fixture) addCall(name string, req request, resp response) {
	start := time.Duration(len(f.Calls)) * 20
	interfaces := []string{"go", "grpc", "json", "stream", "proxy-grpc", "proxy-json", "proxy-stream"}
	f.indexByName[name] = len(f.Calls)
	f.Calls = append(f.Calls, record.Call{Request: req, Response: resp, Interface: interfaces[len(f.Calls)%len(interfaces)],
		Interval: record.Interval{Start: start, End: start + 10}})
}

// addHold adds an applied hold, with the expires_at of an opening at the origin.
func (f *fixture) addHold(name string, hold request, balance int64) {
	f.addCall(name, hold, response{Applied: true, Balance: balance, ExpiresUnixMs: originUnixMs + hold.HoldTimeout.Milliseconds()})
}

func (f *fixture) addRead(name, key, value string, version uint64) {
	f.addCall(name, request{Method: record.Get, Key: key}, response{Found: version != 0, Value: value, Version: version})
}

func (f *fixture) getCall(name string) *record.Call {
	index, found := f.indexByName[name]
	if !found {
		panic("no call named " + name)
	}
	return &f.Calls[index]
}

func newFixture() *fixture {
	f := &fixture{indexByName: map[string]int{}}
	f.Origin = time.UnixMilli(originUnixMs)
	f.addRegisterCalls()
	f.addCounterCalls()
	f.addPayments()
	f.addClosings()
	f.addOverloadRefusals()
	f.addSnapshots()
	f.addCanceledClosers()
	f.addDeadlines()
	f.addShortRetention()
	f.ReplacedMinorityCalls = []record.Call{*f.getCall("put"), *f.getCall("read after put"),
		{Request: request{Method: record.Get, Key: firstTally}, Response: response{Code: "unavailable"}, IsToReplacedMinority: true}}
	for _, workload := range []string{"wallet", "merchant", "payments"} {
		report := record.BenchReport{Workload: workload, IsVerified: true}
		report.Write.Succeeded = 1
		f.BenchReports = append(f.BenchReports, report)
	}
	f.BenchRestores = []record.BenchRestore{{}, {IsAtRest: true, HasFinalValues: true}}
	f.Admissions = []record.AdmissionProbe{{IsReportedAsWaiting: true}}
	f.OldForms = []record.OldFormProbe{{Code: "invalid_argument"}}
	f.getCall("read after put").IsDuringUpgrade = true
	f.Phases = []record.Phase{{Name: "kill"}}
	f.SlowDisks = []record.SlowDisks{{Interval: f.getCall("put").Interval, Delay: 10}}
	f.ProgressProbes = []record.ProgressProbe{{IsCompleted: true}, {FailedNodes: []string{"n1", "n2"},
		Tables: []record.VoteTable{{Votes: map[string]uint32{"n1": 1, "n2": 1, "n3": 1, "n4": 1, "n5": 0}, WriteThreshold: 3}}}}
	f.ForeignKeyCount = []uint64{0}
	f.Digests = []record.Digest{{Node: "n1", AppliedIndex: 5, Digest: 1}, {Node: "n2", AppliedIndex: 5, Digest: 1}, {Node: "n3", AppliedIndex: 4, Digest: 2}}
	f.Counts = map[string]int{record.CountReweights: 1, record.CountMembershipChanges: 1, record.CountTakeovers: 1,
		record.CountFullRestarts: 1, record.CountLostDisks: 1, record.CountSingleOldDisks: 1}
	return f
}

func (f *fixture) addRegisterCalls() {
	put := request{Method: record.Put, Key: registerKey, Amount: 100, RequestID: "put"}
	add := request{Method: record.Add, Key: registerKey, Amount: -30, IdempotencyKey: "add"}
	otherAdd, stalePut := add, request{Method: record.Put, Key: registerKey, Amount: 5, ExpectedVersion: 1, RequestID: "stale"}
	otherAdd.Amount++
	f.addRead("read before put", registerKey, "", 0)
	f.addCall("put", put, response{Applied: true, Version: 1})
	f.addRead("read after put", registerKey, "100", 1)
	f.addCall("unknown add", add, response{Code: "unknown", IsFromStore: true})
	f.addRead("read after add", registerKey, "70", 2)
	f.addCall("resolve add", add.BuildResolve(), response{Outcome: "applied", Applied: true, Version: 2, Balance: 70})
	f.addCall("repeat add", add, response{Applied: true, Version: 2, Balance: 70})
	f.addCall("reuse", otherAdd, response{Code: "failed_precondition", IsFromStore: true})
	f.addCall("resolve other add", otherAdd.BuildResolve(), response{Code: "failed_precondition", IsFromStore: true})
	f.addCall("repeat put", put, response{Applied: true, Version: 1})
	f.addCall("stale put", stalePut, response{Reason: "version_mismatch", Value: "70", Version: 2})
	f.addCall("overdraft", request{Method: record.Add, Key: registerKey, Amount: -71, RequestID: "overdraft"}, response{Reason: "below_min_balance", Balance: 70, Version: 2})
	f.addCall("refused", request{Method: record.Add, Key: registerKey, Amount: 1, RequestID: "refused"}, response{Code: "unavailable", IsFromStore: true})
	f.getCall("refused").HasNoQuorum = true
	f.addCall("cancel", f.getCall("refused").BuildResolve(), response{Outcome: "canceled", Reason: "canceled"})
	f.addCall("late copy", f.getCall("refused").Request, response{Reason: "canceled"})
	f.addRead("read before delete", registerKey, "70", 2)
	f.addCall("delete", request{Method: record.Delete, Key: registerKey, ExpectedVersion: 2, RequestID: "delete"}, response{Applied: true, Version: 3})
	f.addRead("read after delete", registerKey, "", 0)
	f.addCall("repeat stale put", stalePut, response{Reason: "version_mismatch"})
}

func (f *fixture) addCounterCalls() {
	f.addCall("first update", request{Method: record.Update, Key: counterKey}, response{Value: "1"})
	f.addCall("second update", request{Method: record.Update, Key: counterKey}, response{Value: "2"})
	f.addCall("", request{Method: record.Update, Key: counterKey, RequestID: "update"}, response{Code: "unknown", IsFromStore: true})
	f.addCall("", request{Method: record.Resolve, Key: counterKey, RequestID: "update"}, response{Outcome: "applied", Applied: true, Version: 3})
	f.addRead("read counter", counterKey, "3", 3)
}

func (f *fixture) addPayments() {
	for _, key := range []string{payer, record.SourceKey} {
		f.addCall("", request{Method: record.Put, Key: key, Amount: 100, RequestID: "open"}, response{Applied: true, Version: 1})
	}
	transfer := func(id, to string, amount int64, holdTimeout time.Duration) request {
		return request{Method: record.Transfer, Key: payer, To: to, Amount: amount, HoldTimeout: holdTimeout, RequestID: id}
	}
	f.addCall("transfer", transfer("transfer", payee, 10, 0), response{Applied: true, Balance: 90})
	f.addRead("read payee", payee, "10", 2)
	f.addCall("refund", transfer("refund", record.MissingKey, 10, 0), response{Reason: "destination_not_found", Balance: 90})
	f.addCall("large transfer", transfer("large", payee, 91, 0), response{Reason: "below_min_balance", Balance: 90})
	f.addHold("", transfer("captured", payee, 20, time.Hour), 70)
	f.addCall("capture", request{Method: record.Capture, Key: payer, Amount: 15, RequestID: "captured"}, response{Applied: true})
	f.addCall("void after capture", request{Method: record.Void, Key: payer, RequestID: "captured"}, response{Reason: "hold_captured"})
	f.addHold("expiring hold", transfer("expired", payee, 20, 25), 55)
	f.addCall("void after expiry", request{Method: record.Void, Key: payer, RequestID: "expired"}, response{Reason: "hold_expired"})
	f.addRead("", payer, "75", 9)
	f.addRead("final payer", payer, "75", 9)
	f.addRead("final payee", payee, "25", 3)

	f.addCall("slow transfer", request{Method: record.Transfer, Key: record.SourceKey, To: record.SinkKey, Amount: 1, RequestID: "slow"}, response{Applied: true, Balance: 99})
	f.addRead("", record.SinkKey, "1", 2)
	f.addRead("read source", record.SourceKey, "99", 2)
	f.getCall("slow transfer").End = f.getCall("read source").End
}

func (f *fixture) addClosings() {
	hold := request{Method: record.Transfer, Key: payer, To: record.MissingKey, Amount: 5, HoldTimeout: time.Hour, RequestID: "refused capture"}
	f.addHold("", hold, 70)
	f.addCall("refused capture", request{Method: record.Capture, Key: payer, RequestID: hold.RequestID}, response{Reason: "destination_not_found"})
	f.addCall("void after refusal", request{Method: record.Void, Key: payer, RequestID: hold.RequestID}, response{Reason: "destination_not_found"})
	f.addRead("read after void", payer, "75", 11)
	f.getCall("refused capture").End = f.getCall("read after void").End

	f.addCall("", request{Method: record.Put, Key: expiryKey, Amount: 1, RequestID: "open"}, response{Applied: true, Version: 1})
	f.addHold("timed hold", request{Method: record.Transfer, Key: expiryKey, To: payee, Amount: 1, HoldTimeout: time.Second, RequestID: "timed"}, 0)
	f.addRead("read before expiry", expiryKey, "0", 2)
	f.addRead("overdue read", expiryKey, "1", 3)
	f.getCall("overdue read").Interval = record.Interval{Start: 4 * time.Second, End: 5 * time.Second}
	f.addCall("overdue capture", request{Method: record.Capture, Key: expiryKey, RequestID: "timed"}, response{Reason: "hold_expired"})
	f.getCall("overdue capture").Interval = record.Interval{Start: 6 * time.Second, End: 7 * time.Second}
}

func (f *fixture) addOverloadRefusals() {
	for _, write := range []request{{Method: record.Add, Key: registerKey, Amount: 1}, {Method: record.Transfer, Key: payer, To: payee, Amount: 1}} {
		write.RequestID = "overload"
		f.addCall("", write, response{Code: "resource_exhausted", IsFromStore: true})
		f.addCall("resolve refused "+string(write.Method), write.BuildResolve(), response{Outcome: "canceled", Reason: "canceled"})
	}
}

func (f *fixture) addSnapshots() {
	f.addCall("first tally", request{Method: record.Add, Key: firstTally, Amount: 1, Create: true, IdempotencyKey: "tally"}, response{Applied: true, Version: 1, Balance: 1})
	f.addCall("second tally", request{Method: record.Add, Key: secondTally, Amount: 1, Create: true, RequestID: "tally"}, response{Applied: true, Version: 1, Balance: 1})
	for _, isRestored := range []bool{false, true} {
		f.Snapshots = append(f.Snapshots, record.Snapshot{IsRestored: isRestored, Consistency: "snapshot", Held: 4, InTransit: 1,
			Interval: record.Interval{Start: f.getCall("first tally").Start, End: f.getCall("second tally").End},
			Values:   map[string]string{payer: "70", payee: "25", record.SourceKey: "100", expiryKey: "1", firstTally: "1"}})
	}
	f.RestoredCalls = []record.Call{*f.getCall("first tally"), {Request: f.getCall("second tally").Request, Response: response{Code: "failed_precondition"}}}
}
