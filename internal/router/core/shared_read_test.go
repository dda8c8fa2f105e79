package core

import (
	"slices"
	"strings"
	"testing"
	"time"

	"bunting.example/wqkv/internal/core/command"
)

// slowReadFixture has replicas that answer pings at once, and reads after readLatency. A result's version is the read's arrival time.
type slowReadFixture struct {
	*fixture
	readLatency time.Duration
}

type testRead struct {
	handle    Handle
	startedAt time.Duration
	endedAt   time.Duration
	result    *command.Result
}

func newSlowReadFixture(t *testing.T, readLatency time.Duration) *slowReadFixture {
	f := &slowReadFixture{newFixture(t), readLatency}
	for _, link := range f.links {
		link.answer = func(request *command.SessionRequest) *command.Result {
			return &command.Result{Version: uint64(f.now), Value: command.PeekKey(request.Body)}
		}
		link.drawLatency = func(request *command.SessionRequest, _ *command.Result) time.Duration {
			if request.Flags&command.SessionPing != 0 {
				return time.Millisecond
			}
			return f.readLatency
		}
	}
	return f
}

func (f *slowReadFixture) startRead(key string, options Options) *testRead {
	read := &testRead{startedAt: f.now}
	read.handle = f.core.Submit(testShard, &command.Command{Kind: command.Get, Key: []byte(key)}, options, f.now, func(result *command.Result) {
		if read.result != nil {
			f.t.Errorf("the callback of a read of %s ran twice", key)
		}
		read.result, read.endedAt = new(*result), f.now
	})
	return read
}

// startPopularReads starts 10,000 reads per second of the key "popular".
func (f *slowReadFixture) startPopularReads(duration time.Duration) (reads []*testRead) {
	for range duration / stepDuration {
		reads = append(reads, f.startRead("popular", Options{Timeout: 5 * time.Second}))
		f.runFor(stepDuration)
	}
	return reads
}

// startSharingReads returns a delayed read of the key "popular", and two reads that share its request.
func (f *slowReadFixture) startSharingReads(senderTimeout time.Duration) (sender *testRead, sharers []*testRead) {
	f.startPopularReads(2 * minLateReads * stepDuration)
	f.runFor(lateReadAge + TickInterval)
	sender = f.startRead("popular", Options{Timeout: senderTimeout})
	return sender, f.startPopularReads(2 * stepDuration)
}

func (f *slowReadFixture) expectCurrentAnswers(key string, reads ...*testRead) {
	f.t.Helper()
	for f.core.CountInFlight() > 0 {
		f.runFor(time.Millisecond)
	}
	for _, read := range reads {
		if result := read.result; result.Status != command.StatusOK || string(result.Value) != key || time.Duration(result.Version) < read.startedAt {
			f.t.Fatalf("a read that started at %v gave %s (%s) with the value %q from %v; expected %q from no earlier",
				read.startedAt, result.Status, result.Message, result.Value, time.Duration(result.Version), key)
		}
	}
	if lateKeys := f.core.partitions[testShard].getRoute(f.clusterMap, testShard).lateKeys; lateKeys != nil {
		f.t.Fatalf("%d keys are late after the last read; expected none", len(lateKeys))
	}
}

func TestLateReadsOfOneKeyShareRequestsThatFollowTheirStart(t *testing.T) {
	const readLatency = 800 * time.Millisecond
	f := newSlowReadFixture(t, readLatency)
	reads := f.startPopularReads(2 * time.Second)
	f.expectCurrentAnswers("popular", reads...)
	for _, read := range reads {
		if latency := read.endedAt - read.startedAt; latency > readLatency+maxSharingDelay+2*TickInterval {
			t.Fatalf("a read took %v; expected at most %v more than %v", latency, maxSharingDelay, readLatency)
		}
	}
	if count := f.countRequests(); count > len(reads)/4 {
		t.Errorf("%d reads took %d requests; expected at most a quarter as many", len(reads), count)
	}
}

func TestTimelyReadsShareNoRequest(t *testing.T) {
	f := newSlowReadFixture(t, time.Millisecond)
	reads := f.startPopularReads(3 * lateReadAge)
	f.expectCurrentAnswers("popular", reads...)
	if count := f.countRequests(); count != len(reads) {
		t.Errorf("%d reads took %d requests; expected as many", len(reads), count)
	}
}

func TestLateKeyDelaysNoOtherKeyOrCaller(t *testing.T) {
	f := newSlowReadFixture(t, time.Second)
	f.startSharingReads(5 * time.Second)
	otherKey, otherCaller := f.startRead("other", Options{Timeout: 5 * time.Second}), f.startRead("popular", Options{Caller: 1, Timeout: 5 * time.Second})
	f.expectCurrentAnswers("other", otherKey)
	f.expectCurrentAnswers("popular", otherCaller)
	for _, read := range []*testRead{otherKey, otherCaller} {
		if delay := time.Duration(read.result.Version) - read.startedAt; delay > 0 {
			t.Errorf("the read of %s was sent after %v; expected at once", read.result.Value, delay)
		}
	}
}

func TestSharersOutliveTheirSender(t *testing.T) {
	for name, endSender := range map[string]func(*slowReadFixture, *testRead){
		"abort before the send": func(f *slowReadFixture, sender *testRead) { f.core.Abort(sender.handle, "canceled") },
		"abort after the send": func(f *slowReadFixture, sender *testRead) {
			f.runFor(2 * maxSharingDelay)
			f.core.Abort(sender.handle, "canceled")
		},
		"timeout": func(*slowReadFixture, *testRead) {},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSlowReadFixture(t, time.Second)
			sender, sharers := f.startSharingReads(200 * time.Millisecond)
			endSender(f, sender)
			f.expectCurrentAnswers("popular", sharers...)
			if sender.result.Status != command.StatusUnavailable || sharers[0].result.Version != sharers[1].result.Version {
				t.Errorf("the sender gave %s, and the sharers the versions %d and %d; expected unavailable and one answer",
					sender.result.Status, sharers[0].result.Version, sharers[1].result.Version)
			}
		})
	}
}

func TestSharerEndsAtItsOwnDeadline(t *testing.T) {
	const timeout = 200 * time.Millisecond
	f := newSlowReadFixture(t, time.Second)
	sender, sharers := f.startSharingReads(5 * time.Second)
	expiring := f.startRead("popular", Options{Timeout: timeout})
	f.expectCurrentAnswers("popular", append(sharers, sender)...)
	if result := expiring.result; result.Refusal != command.RefusalTimeout || expiring.endedAt-expiring.startedAt > timeout || strings.Contains(result.Message, " 0 attempts") {
		t.Errorf("the read gave %q after %v; expected a timeout with the sender's attempts within %v", result.Message, expiring.endedAt-expiring.startedAt, timeout)
	}
}

func TestSharersGetTheRefusalOfTheirRequest(t *testing.T) {
	f := newSlowReadFixture(t, time.Second)
	sender, sharers := f.startSharingReads(5 * time.Second)
	f.readLatency = time.Millisecond
	for _, link := range f.links {
		link.answer = answerWith(command.Result{Status: command.StatusUnavailable, Refusal: command.RefusalRestoring, Message: "restoring"})
	}
	f.runFor(2 * maxSharingDelay)
	for _, read := range append(sharers, sender) {
		if read.result == nil || read.result.Refusal != command.RefusalRestoring {
			t.Errorf("a read gave %+v; expected the refusal for a restore", read.result)
		}
	}
}

func TestCloseEndsSharers(t *testing.T) {
	f := newSlowReadFixture(t, time.Second)
	sender, sharers := f.startSharingReads(5 * time.Second)
	f.core.Close()
	for _, read := range append(sharers, sender) {
		if read.result == nil || read.result.Status != command.StatusUnavailable {
			t.Errorf("a read gave %+v; expected unavailable", read.result)
		}
	}
}

// A caller may use its value as a buffer until its callback returns.
func TestSharersGetValuesOfTheirOwn(t *testing.T) {
	f := newSlowReadFixture(t, time.Second)
	f.startSharingReads(5 * time.Second)
	var values []string
	for range 3 {
		f.core.Submit(testShard, &command.Command{Kind: command.Get, Key: []byte("popular")}, Options{Timeout: time.Second + lateReadAge}, f.now, func(result *command.Result) {
			values = append(values, string(result.Value))
			clear(result.Value)
		})
	}
	f.runFor(2 * time.Second)
	if expected := []string{"popular", "popular", "popular"}; !slices.Equal(values, expected) {
		t.Errorf("the reads gave %q, expected %q", values, expected)
	}
}

func TestEndOfTheSenderDoesNotDelayItsSharers(t *testing.T) {
	const readLatency = time.Second
	for name, senderTimeout := range map[string]time.Duration{"timeout": readLatency / 2, "abort": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			f := newSlowReadFixture(t, readLatency)
			sender, sharers := f.startSharingReads(senderTimeout)
			f.runFor(readLatency / 2)
			f.core.Abort(sender.handle, "canceled")
			f.core.Abort(sender.handle, "canceled again")
			f.expectCurrentAnswers("popular", sharers...)
			if latency := sharers[0].endedAt - sharers[0].startedAt; latency > readLatency+maxSharingDelay+2*TickInterval {
				t.Errorf("a sharer took %v; expected at most %v more than %v", latency, maxSharingDelay, readLatency)
			}
		})
	}
}

// A request's wait for refusals and queues is a share of its timeout.
func TestReadSharesNoRequestWithAShorterTimeout(t *testing.T) {
	f := newSlowReadFixture(t, time.Second)
	_, reads := f.startSharingReads(200 * time.Millisecond)
	if f.core.partitions[testShard].findOperation(attemptID(reads[0].handle)).isSharer {
		t.Error("a read with a timeout of 5 s shares the request of one with 200 ms")
	}
}

func TestSharedRequestEndsWithItsLastCaller(t *testing.T) {
	f := newSlowReadFixture(t, 4*time.Second)
	sender, sharers := f.startSharingReads(5 * time.Second)
	for _, read := range append([]*testRead{sender}, sharers...) {
		f.core.Abort(read.handle, "canceled")
	}
	f.runFor(2 * maxSharingDelay)
	if f.core.partitions[testShard].findOperation(attemptID(sender.handle)) != nil {
		t.Error("the request remains after its callers have ended")
	}
}

// The later read has the earlier deadline, so only the send keeps it from sharing.
func TestReadSharesNoRequestThatWasSent(t *testing.T) {
	f := newSlowReadFixture(t, time.Second)
	f.startSharingReads(5 * time.Second)
	f.runFor(3 * maxSharingDelay)
	f.expectCurrentAnswers("popular", f.startRead("popular", Options{Timeout: 2 * time.Second}))
}

// K227: the marks close the window, and the reads that queued behind it would keep the shared requests waiting.
func TestSlowQuorumAfterMarksRefusesNoReadOfAPopularKey(t *testing.T) {
	for _, markDuration := range []time.Duration{300 * time.Millisecond, time.Second} {
		expectNoRefusalAfterMarks(t, markDuration)
	}
}

func expectNoRefusalAfterMarks(t *testing.T, markDuration time.Duration) {
	f := newSlowReadFixture(t, 0)
	var reads []*testRead
	for _, phase := range []struct {
		duration, latency time.Duration
		isMarked          bool
	}{
		{time.Second, 30 * time.Millisecond, false},
		{markDuration, 30 * time.Millisecond, true},
		{2500 * time.Millisecond, 1600 * time.Millisecond, false},
	} {
		f.readLatency = phase.latency
		for _, link := range f.links {
			link.answer = answerWith(command.Result{IsCongested: phase.isMarked})
		}
		for range phase.duration / time.Millisecond {
			reads = append(reads, f.startRead("popular", Options{Timeout: 5 * time.Second}))
			f.runFor(time.Millisecond)
		}
	}
	f.runFor(5 * time.Second)
	for index, read := range reads {
		if read.result == nil || read.result.Status != command.StatusOK {
			t.Fatalf("read %d of %d has the result %+v", index, len(reads), read.result)
		}
	}
}

func TestSharedReadDoesNotWaitBehindAClosedWindow(t *testing.T) {
	f := fillSmallestWindow(t, buildTransfer, 20)
	for range 2 * minLateReads {
		f.submitRequest(buildGet(), Options{Timeout: 10 * time.Second})
	}
	f.runFor(lateReadAge + TickInterval)
	f.expectSuccessWithin(buildGet(), maxSharingDelay)
}
