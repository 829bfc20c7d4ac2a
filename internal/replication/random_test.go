package replication_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/replication/memstore"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seeds", 400, "number of seeds of TestRandomFaults")
)

// faultInjector draws faults within the documented assumptions: at most a minority
// of disks is lost at a time, and disks roll back only if controllers have
// witnessed every commit. Without witnesses, peers alone must keep the log safe.
type faultInjector struct {
	*cluster
	copies    []*memstore.Store
	isDamaged []bool
	// keepsDisks leaves the losses of disks to the caller of injectFault.
	keepsDisks bool
}

func runRandomFaults(seed uint64) *cluster {
	count := []int{3, 5, 3, 5, 3, 5, 1, 2, 4}[seed%9]
	return injectRandomFaults(newCluster(seed, count), seed)
}

func injectRandomFaults(c *cluster, seed uint64) *cluster {
	count := len(c.replicas)
	f := faultInjector{c, make([]*memstore.Store, count), make([]bool, count), false}
	f.hasWitnesses = seed%2 == 0
	f.commitEntries(1, 2*time.Second)
	f.lossRate = []float64{0, 0.01, 0.2}[f.random.IntN(3)]
	f.maxDelay = []time.Duration{1, 5, 40, 300}[f.random.IntN(4)] * millisecond
	for range 60 {
		if seed%5 < 2 {
			f.replicas[f.random.IntN(count)].saveTime = []time.Duration{0, 3, 40, 500}[f.random.IntN(4)] * millisecond
		}
		f.injectFault(f.random.IntN(count))
		stepTime := []time.Duration{0, 1, 10, 50, 300}[f.random.IntN(5)] * millisecond
		for range f.random.IntN(12) {
			f.proposeEntry()
			f.runFor(stepTime)
		}
	}
	f.lossRate, f.maxDelay = 0, millisecond
	// A bare majority of undamaged replicas must suffice, whatever the others do.
	order := f.random.Perm(count)
	f.setSaveTime(order, 0)
	f.repairReplicas(slices.DeleteFunc(slices.Clone(order), func(index int) bool { return f.isDamaged[index] })[:count/2+1])
	f.commitEntries(5, 10*time.Second)
	f.repairReplicas(order)
	f.commitEntries(5, 10*time.Second)
	f.waitForConvergence(5 * time.Second)
	f.crashAll()
	return f.cluster
}

// repairReplicas starts these replicas, and ends the faults of their disks and of the links among them.
func (f *faultInjector) repairReplicas(indexes []int) {
	for _, index := range indexes {
		f.replicas[index].store = f.replicas[index].store.Clone()
		f.startReplica(index)
		for _, other := range indexes {
			f.isBlocked[index][other] = false
		}
	}
}

func (f *faultInjector) injectFault(index int) {
	r := f.replicas[index]
	switch f.random.IntN(18) {
	case 0:
		f.crashReplica(index)
	case 1:
		f.crashReplica(max(f.findLeader(), 0))
	case 2:
		f.crashAll()
		f.startAll()
	case 3:
		r.store.CrashDuringSave(f.random.IntN(2) == 0)
	case 4:
		r.pausedUntil = f.now + time.Duration(f.random.IntN(900))*millisecond
	case 5:
		f.blockLinks(index, f.random.IntN(3) > 0, f.random.IntN(3) > 0)
	case 6:
		f.isBlocked[index][f.random.IntN(len(f.replicas))] = true
	case 7:
		r.store.SetFull(true)
	case 8:
		f.copies[index] = r.store.Clone()
	case 9, 10, 11:
		f.damageDisk(index)
	case 12, 13:
		f.healLinks()
		for _, other := range f.replicas {
			other.store.SetFull(false)
		}
	case 14:
		f.startReplica(index)
	default:
		f.startAll()
	}
}

// mayDamageDisk reports that the damaged disks stay a minority with that of the replica with index.
func (f *faultInjector) mayDamageDisk(index int) bool {
	damagedCount := 0
	for other, r := range f.replicas {
		if r.node != nil && r.node.Status().ProvedAt >= 0 && !r.node.Status().Recovering {
			contents, _ := r.store.Load()
			f.isDamaged[other] = f.isDamaged[other] && contents.State.Lost
		}
		if f.isDamaged[other] || other == index {
			damagedCount++
		}
	}
	return 2*damagedCount < len(f.replicas)
}

func (f *faultInjector) damageDisk(index int) {
	if f.keepsDisks || !f.mayDamageDisk(index) {
		return
	}
	f.crashReplica(index)
	f.isDamaged[index] = true
	switch r := f.replicas[index]; {
	case f.hasWitnesses && f.copies[index] != nil:
		r.store = f.copies[index].Clone()
	case f.random.IntN(2) == 0:
		r.store.Corrupt()
	default:
		r.store = memstore.New()
	}
	if f.random.IntN(3) > 0 {
		f.startReplica(index)
	}
}

func TestRandomFaults(t *testing.T) {
	totals := map[string]uint64{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		failure := catchViolation(func() {
			for name, count := range runRandomFaults(seed).counters {
				totals[name] += count
			}
		})
		if failure != "" {
			t.Errorf("%s\nreplay: go test ./internal/replication -run TestRandomFaults -first-seed %d -seeds 1", failure, seed)
		}
	}
	t.Log(totals)
	if *seedCount < 400 {
		return
	}
	for _, name := range []string{
		"rollback_detected", "unproved_election", "snapshot_installed", "snapshot_saved", "progress_reset", "recovery_proved",
		"recovery_unproved", "recovery_of_all", "data_recovered", "corrupt_store", "disk_full", "step_down", "vote_withheld", "floor_lowered",
	} {
		if totals[name] == 0 {
			t.Errorf("no seed reached %s", name)
		}
	}
}

func TestEqualSeedsGiveEqualMessages(t *testing.T) {
	for seed := range uint64(replication.MaxReplicas) {
		if first, second := runRandomFaults(seed), runRandomFaults(seed); first.messageHash != second.messageHash {
			t.Errorf("seed %d gave message hashes %x and %x", seed, first.messageHash, second.messageHash)
		}
	}
}
