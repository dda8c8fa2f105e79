package payments

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"bunting.example/independent/cluster"
	"bunting.example/independent/machine"
)

var (
	hasMachines = flag.Bool("machines", false, "run the power losses and wrong clocks, which need root, /dev/fuse, loop devices and gcc")
	faultSeed   = flag.Uint64("seed", 1, "selects the faults of -machines; it does not fix the timing")
)

// machineFaults injects faults into a cluster whose nodes have machines. Only one goroutine may use it.
type machineFaults struct {
	*workload
	random *rand.Rand
	// oldImages has a snapshot of each node's disk from an earlier fault.
	oldImages       map[*cluster.Node]machine.Image
	lostSectorCount int
}

func startMachineFaults(t *testing.T, replicaCount, spareNodeCount int) *machineFaults {
	if !*hasMachines {
		t.Skip("needs -machines")
	}
	c := startCluster(t, "cluster", buildCheckout, cluster.Config{
		NodeCount: replicaCount + spareNodeCount, ReplicaCount: replicaCount, ShardCount: 6, HasMachines: true,
		ServerEnvironment: []string{"WQKV_ARCHIVE_TAIL_SIZE=2KiB", "WQKV_ARCHIVE_FILE_SIZE=32KiB"},
	})
	c.requireNoError(c.ListMembers()[0].VerifyClockOffset(t.Context()))
	c.runCommand("settings", "set", "default_asset="+defaultAsset)
	f := &machineFaults{workload: startWorkload(c), random: rand.New(rand.NewPCG(*faultSeed, uint64(replicaCount)))}
	f.checksClocks = true
	f.takeDiskSnapshots()
	return f
}

func runWithMachines(t *testing.T, spareNodeCount int, test func(f *machineFaults)) {
	for replicaCount := 5; replicaCount <= 7; replicaCount++ {
		t.Run(fmt.Sprintf("replicas=%d", replicaCount), func(t *testing.T) { test(startMachineFaults(t, replicaCount, spareNodeCount)) })
	}
}

func (f *machineFaults) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(f.random.Int64N(int64(limit)))
}

// splitMembers returns a random minority, and the other members.
func (f *machineFaults) splitMembers() (minority, others []*cluster.Node) {
	members := slices.Concat(f.ShuffleCells(f.random)...)
	count := (f.ReplicaCount - 1) / 2
	return members[:count], members[count:]
}

func (f *machineFaults) shuffleFaults(faults ...func()) []func() {
	f.random.Shuffle(len(faults), func(a, b int) { faults[a], faults[b] = faults[b], faults[a] })
	return faults
}

func (f *machineFaults) cutPower(nodes []*cluster.Node) {
	f.t.Logf("%v: power loss of %v", f.getTime(), cluster.ListNames(nodes))
	count, err := cluster.CutPower(nodes, f.random, f.drawDuration(time.Second))
	f.requireNoError(err)
	f.lostSectorCount += count
}

func (f *machineFaults) startAll() { f.requireNoError(cluster.StartNodes(f.ListMembers())) }

func (f *machineFaults) startAndWait(nodes []*cluster.Node) {
	f.requireNoError(cluster.StartNodes(nodes))
	for _, node := range nodes {
		f.requireNoError(node.WaitUntilHealthy(f.t.Context(), "/healthz"))
	}
}

func (f *machineFaults) takeDiskSnapshots() {
	f.oldImages = map[*cluster.Node]machine.Image{}
	for _, node := range f.ListMembers() {
		f.oldImages[node] = node.Machine.TakeSnapshot()
	}
}

func (f *machineFaults) cutAllPower() {
	f.cutPower(f.ListMembers())
	time.Sleep(f.drawDuration(4 * time.Second))
}

// cutPowerDuringRecovery interrupts the replay of the logs, the recovery entries and the first writes after them.
func (f *machineFaults) cutPowerDuringRecovery() {
	for range 6 {
		minority, others := f.splitMembers()
		f.cutPower([][]*cluster.Node{minority, others, f.ListMembers(), f.ListMembers()}[f.random.IntN(4)])
		f.startAll()
		time.Sleep(f.drawDuration(2 * time.Second))
	}
}

// cutPowerAfterKill lets the restarted processes read what their predecessors have written and not flushed.
func (f *machineFaults) cutPowerAfterKill() {
	f.killAll()
	f.startAll()
	time.Sleep(f.drawDuration(time.Second))
	f.cutAllPower()
}

// cutPowerDuringCatchUp interrupts the state copies and the archive files of a minority with new disks.
func (f *machineFaults) cutPowerDuringCatchUp() {
	minority, _ := f.splitMembers()
	f.requireNoError(cluster.KillAndWipeNodes(minority))
	for range 2 {
		f.startAll()
		time.Sleep(f.drawDuration(2 * time.Second))
		f.cutPower(f.ListMembers())
	}
}

// cutPowerAndLoseDisks makes one minority miss the latest writes, and another return without them. The nodes that remember them start last.
func (f *machineFaults) cutPowerAndLoseDisks() {
	stale, others := f.splitMembers()
	victims := others[:1+f.random.IntN(len(stale))]
	f.cutPower(stale)
	if f.random.IntN(2) == 0 {
		f.takeDiskSnapshots() // The stale nodes then witness no later flush.
	}
	time.Sleep(3 * time.Second)
	f.cutPower(others)
	for _, node := range victims {
		node.Machine.Image = []machine.Image{f.oldImages[node], f.oldImages[node], {}}[f.random.IntN(3)]
	}
	f.requireNoError(cluster.StartNodes(slices.Concat(stale, victims)))
	time.Sleep(8 * time.Second) // Longer than --recovery-timeout.
}

// cutPowerAndTrustDisks continues without a minority, by a declaration that is true.
func (f *machineFaults) cutPowerAndTrustDisks() {
	_, others := f.splitMembers()
	f.cutPower(f.ListMembers())
	f.requireNoError(cluster.StartNodes(others))
	time.Sleep(7 * time.Second)
	// The command fails if no shard waits, or if the votes of the waiting ones are on the minority.
	_, err := f.RunCommand(f.t.Context(), "recover", "trust-disks", "--rebooted", "--no-images", "--fenced", strings.Join(cluster.ListNames(others), ","))
	f.t.Logf("%v: trust-disks returned the error %v", f.getTime(), err)
	time.Sleep(3 * time.Second)
	if f.random.IntN(2) == 0 {
		f.cutPower(others)
	}
}

// cutPowerDuringCommand interrupts a command that may be repeated, completes it, and cuts the power again at once.
func (f *machineFaults) cutPowerDuringCommand(arguments ...string) {
	for range 3 {
		ctx, cancel := context.WithCancel(f.t.Context())
		var command sync.WaitGroup
		command.Go(func() { _, _ = f.RunCommand(ctx, arguments...) }) // The last run must succeed.
		time.Sleep(f.drawDuration(1500 * time.Millisecond))
		f.cutPower(f.ListMembers())
		cancel()
		command.Wait()
		f.startAndWait(f.ListMembers())
	}
	f.runCommand(arguments...)
	f.cutPower(f.ListMembers())
	f.heal()
}

// cutPowerDuringMoves adds a node, which gets its replicas between the power losses.
func (f *machineFaults) cutPowerDuringMoves() {
	added := f.startEmptyNode()
	f.SetMembers(append(f.ListMembers(), added))
	f.cutPowerDuringCommand("node", "add", added.Address)
	f.oldImages[added] = added.Machine.TakeSnapshot()
}

func (f *machineFaults) listPowerFaults() []func() {
	return f.shuffleFaults(f.cutAllPower, f.cutPowerDuringRecovery, f.cutPowerAfterKill, f.cutPowerDuringCatchUp,
		f.cutPowerAndLoseDisks, f.cutPowerAndLoseDisks, f.cutPowerAndTrustDisks, f.cutPowerDuringMoves)
}

// stepClocks sets each clock of nodes to one of offsets, or all to the same one, about once per second during inject.
func (f *machineFaults) stepClocks(nodes []*cluster.Node, offsets []time.Duration, inject func()) {
	random := rand.New(rand.NewPCG(f.random.Uint64(), 0))
	ctx, cancel := context.WithCancel(f.t.Context())
	var stepper sync.WaitGroup
	defer cluster.SetClockOffset(nodes, 0)
	defer stepper.Wait()
	defer cancel()
	stepper.Go(func() {
		for ctx.Err() == nil {
			groupSize := []int{1, len(nodes), len(nodes)}[random.IntN(3)]
			for group := range slices.Chunk(nodes, groupSize) {
				cluster.SetClockOffset(group, offsets[random.IntN(len(offsets))])
			}
			select {
			case <-ctx.Done():
			case <-time.After(time.Duration(random.Int64N(int64(4 * time.Second)))):
			}
		}
	})
	inject()
	f.heal()
	time.Sleep(2 * time.Second)
}

const year = 365 * 24 * time.Hour

var fastClockOffsets = []time.Duration{0, 300 * time.Millisecond, 5 * time.Second, 11 * time.Minute, 40 * 24 * time.Hour, 20 * year}

// withWrongMinority excuses nothing in the record.
func (f *machineFaults) withWrongMinority(inject func()) func() {
	offsets := append([]time.Duration{-300 * time.Millisecond, -5 * time.Second, -11 * time.Minute, -20 * year}, fastClockOffsets...)
	return func() {
		minority, _ := f.splitMembers()
		f.stepClocks(minority, offsets, inject)
	}
}

// withWrongMajority requires an inject that leaves no time unmeasured, since slow clocks after such time are beyond the promises.
func (f *machineFaults) withWrongMajority(inject func()) func() {
	// A hold of one hour that opens under these slow clocks can still be captured.
	offsets := append([]time.Duration{-300 * time.Millisecond, -5 * time.Second, -11 * time.Minute}, fastClockOffsets...)
	return func() {
		_, others := f.splitMembers()
		start := f.getTime()
		f.stepClocks([][]*cluster.Node{others, f.ListMembers()}[f.random.IntN(2)], offsets, inject)
		f.updateRecord(func() { f.record.WrongClocks = append(f.record.WrongClocks, Interval{start, f.getTime()}) })
	}
}

// verifySalvage follows the last payment. A majority returns from a power loss, so its copy must have every acknowledged change.
func (f *machineFaults) verifySalvage() {
	_, others := f.splitMembers()
	f.cutPower(f.ListMembers())
	f.startAndWait(others)
	salvage := backup{directory: f.t.TempDir(), start: f.getTime(), restoreFlags: []string{"--accept-unmatched"}}
	f.runCommand("backup", salvage.directory, "--salvage")
	salvage.end = f.getTime()
	f.killAll()
	f.verifyRestore(salvage, 2)
}

func (f *machineFaults) requireLostSectors() {
	f.t.Logf("the power losses dropped %d unflushed sectors", f.lostSectorCount)
	if f.lostSectorCount == 0 {
		f.t.Error("no power loss dropped a sector, expected some to interrupt a flush")
	}
}

func TestPowerLosses(t *testing.T) {
	runWithMachines(t, int(*faultSeed%2), func(f *machineFaults) {
		f.verifyUnderFaults(f.listPowerFaults(), 3)
		f.verifySalvage()
		f.requireLostSectors()
	})
}

// rollBackToPlannedShutdown returns a node from the image of its graceful shutdown, beside the nodes that witnessed it.
// In between, the node runs with the other nodes alone, and sometimes first with the witnesses.
func (f *machineFaults) rollBackToPlannedShutdown() {
	const servingTime = 7 * time.Second // Longer than --recovery-timeout.
	absent, others := f.splitMembers()
	victim, witnesses := others[:1], others[1:]
	cluster.KillNodes(absent)
	time.Sleep(f.drawDuration(4 * time.Second))
	cluster.Stop(syscall.SIGTERM, victim[0].Process)
	f.cutPower(victim)
	image := victim[0].Machine.Image
	if f.random.IntN(2) == 0 {
		f.requireNoError(cluster.StartNodes(others))
		time.Sleep(servingTime)
	}
	cluster.PauseNodes(witnesses)
	f.requireNoError(cluster.StartNodes(slices.Concat(absent, victim)))
	time.Sleep(servingTime)
	cluster.KillNodes(absent)
	f.cutPower(victim)
	victim[0].Machine.Image = image
	f.requireNoError(cluster.StartNodes(others))
	time.Sleep(servingTime)
}

func TestPowerLossesAfterPlannedShutdowns(t *testing.T) {
	runWithMachines(t, 0, func(f *machineFaults) {
		f.verifyUnderFaults(slices.Repeat([]func(){f.rollBackToPlannedShutdown}, 4))
	})
}

func TestPowerLossesWithWrongClocksAndShortRetentions(t *testing.T) {
	runWithMachines(t, int(*faultSeed%2), func(f *machineFaults) {
		f.setRetention(6 * time.Second)
		var faults []func()
		for _, inject := range append(f.listPowerFaults(), f.repeatPauses, f.dropRandomLinks) {
			faults = append(faults, f.withWrongMinority(inject))
		}
		f.verifyUnderFaults(faults)
		f.requireLostSectors()
	})
}

func TestMostClocksWrong(t *testing.T) {
	runWithMachines(t, int(*faultSeed%2), func(f *machineFaults) {
		f.mayRefuseRequestIDs = true
		cutMinorityPower := func() {
			minority, _ := f.splitMembers()
			f.cutPower(minority)
			time.Sleep(4 * time.Second)
		}
		var faults []func()
		for _, inject := range f.shuffleFaults(f.repeatPauses, f.dropRandomLinks, f.killAll, f.killBeyondMinority, f.delayMessages, cutMinorityPower) {
			faults = append(faults, f.withWrongMajority(inject))
		}
		f.verifyUnderFaults(faults, 3)
	})
}

// A rebooted node beside a dead minority cannot tell whether its own clock is the wrong one (K442).
func TestWrongClocksAfterRebootBesideDeadMinority(t *testing.T) {
	runWithMachines(t, 0, func(f *machineFaults) {
		var faults []func()
		for _, offset := range []time.Duration{-11 * time.Minute, 11 * time.Minute} {
			faults = append(faults, func() {
				dead, others := f.splitMembers()
				cluster.KillNodes(dead)
				time.Sleep(8 * time.Second) // The dead nodes lose their votes.
				f.cutPower(others[:1])
				cluster.SetClockOffset(others[:1], offset)
				f.requireNoError(cluster.StartNodes(others))
				time.Sleep(20 * time.Second) // The node gets its leaderships back.
				cluster.SetClockOffset(others[:1], 0)
			})
		}
		f.verifyUnderFaults(faults)
	})
}

// The next tests break an assumption of the guarantees, to show that these faults reach the store and that Check notices.

func (f *machineFaults) requireViolation(expected Promise, inject func()) {
	f.runClients(func() {
		f.waitForPayments(300)
		inject()
		f.heal()
		f.waitForPayments(100)
	})
	f.readFinalState()
	violations := Check(&f.record)[expected]
	if len(violations) == 0 {
		f.t.Errorf("Check found no violation of %q, expected one", expected)
	}
	f.t.Logf("%d violations of %q", len(violations), expected)
}

func TestCheckFindsDisksThatIgnoreFlushes(t *testing.T) {
	f := startMachineFaults(t, 5, 0)
	payment := &Payment{Legs: []Leg{{f.keyNames[defaultAsset][0], f.keyNames[defaultAsset][2], 1}}}
	for _, node := range f.ListMembers() {
		node.Machine.IgnoreFlushes()
	}
	for !f.settle(f.addPayment(payment), "Transfer").IsApplied { // Its own Resolve can cancel it.
		payment = &Payment{Legs: payment.Legs}
	}
	f.takeDiskSnapshots()
	f.cutPower(f.ListMembers())
	for node, image := range f.oldImages {
		node.Machine.Image = image // Without torn sectors, which the store would report as damage.
	}
	f.heal()
	f.readFinalState()
	if violations := Check(&f.record); len(violations[AnswersAreTrue]) == 0 {
		t.Errorf("Check returned %v, expected a violation of %q", violations, AnswersAreTrue)
	}
}

func TestCheckFindsSlowClocksAfterPowerLoss(t *testing.T) {
	f := startMachineFaults(t, 5, 0)
	f.requireViolation(HoldsAreTimely, func() {
		f.cutPower(f.ListMembers())
		cluster.SetClockOffset(f.ListMembers(), -5*time.Second)
		time.Sleep(5 * time.Second)
	})
}
