package audit

import (
	"math/bits"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
)

// catchUpTime is how long a replica that lost data must be in touch with a
// majority before it counts for time limits.
const catchUpTime = 5 * time.Second

// replicaSet has one bit for each replica index.
type replicaSet uint64

func (s replicaSet) has(replica int) bool { return s&(1<<replica) != 0 }
func (s replicaSet) count() int           { return bits.OnesCount64(uint64(s)) }

func makeReplicaSet(replicas []int) replicaSet {
	var set replicaSet
	for _, replica := range replicas {
		set |= 1 << replica
	}
	return set
}

// majority lists when no majority of replicas is reachable.
type majority struct {
	// unreachable applies to time limits and to blocking.
	unreachable intervalSet
	// lost applies to promise 5, for which a replica that lost data counts sooner.
	lost intervalSet
	// outside lists, for each replica, when it is not a member of a reachable majority.
	outside []intervalSet
}

// majoritySweep advances through the times at which membership can change.
type majoritySweep struct {
	replicaCount int
	failures     []failure
	// counting and intact exclude replicas that lost data, for time limits and for promise 5.
	counting, intact replicaSet
	// countsAt is when a replica that lost data starts to count if nothing changes.
	countsAt []time.Duration
}

func computeMajority(replicaCount int, failures []failure) majority {
	all := replicaSet(1)<<replicaCount - 1
	sweep := majoritySweep{replicaCount: replicaCount, counting: all, intact: all, countsAt: slices.Repeat([]time.Duration{forever}, replicaCount)}
	for _, f := range failures {
		if len(f.replicas) > 0 {
			sweep.failures = append(sweep.failures, f)
		}
	}
	m := majority{outside: make([]intervalSet, replicaCount)}
	for now := -forever; now < forever; {
		members, hasSafetyMajority := sweep.advance(now)
		period := interval{now, sweep.findNextChange(now)}
		if members == 0 {
			m.unreachable = append(m.unreachable, period)
		}
		if !hasSafetyMajority {
			m.lost = append(m.lost, period)
		}
		for replica := range replicaCount {
			if !members.has(replica) {
				m.outside[replica] = append(m.outside[replica], period)
			}
		}
		now = period.end
	}
	m.unreachable, m.lost = unite(m.unreachable), unite(m.lost)
	for replica := range m.outside {
		m.outside[replica] = unite(m.outside[replica])
	}
	return m
}

func (s *majoritySweep) findNextChange(now time.Duration) time.Duration {
	next := slices.Min(s.countsAt)
	for _, f := range s.failures {
		if f.start > now {
			next = min(next, f.start)
		} else if f.end > now {
			next = min(next, f.end)
		}
	}
	return next
}

// advance returns the members of the reachable majority from now on (none if
// there is no such majority), and whether promise 5 sees a majority.
func (s *majoritySweep) advance(now time.Duration) (members replicaSet, hasSafetyMajority bool) {
	for replica, countsAt := range s.countsAt {
		if countsAt <= now {
			s.counting |= 1 << replica
		}
	}
	var catchingUp replicaSet
	for _, group := range s.applyFailures(now) {
		if group&s.intact != 0 {
			s.intact |= group
		}
		hasSafetyMajority = hasSafetyMajority || 2*(group&s.intact).count() > s.replicaCount
		if 2*(group&s.counting).count() > s.replicaCount {
			members, catchingUp = group&s.counting, group&^s.counting
		}
	}
	for replica := range s.countsAt {
		if catchingUp.has(replica) {
			s.countsAt[replica] = min(s.countsAt[replica], now+catchUpTime)
		} else {
			s.countsAt[replica] = forever
		}
	}
	return members, hasSafetyMajority
}

// applyFailures notes lost disks, and returns the groups of working replicas
// that reach each other in both directions.
func (s *majoritySweep) applyFailures(now time.Duration) []replicaSet {
	groups := []replicaSet{1<<s.replicaCount - 1}
	for _, f := range s.failures {
		if now < f.start || now >= f.end {
			continue
		}
		targets := makeReplicaSet(f.replicas)
		switch f.event.Type {
		case scenario.ReplicaKill, scenario.ReplicaPause, scenario.ReplicaDiskFull:
			for i := range groups {
				groups[i] &^= targets
			}
		case scenario.ReplicaPartition:
			for i, group := range groups {
				if group&targets != 0 && group&^targets != 0 {
					groups[i] = group & targets
					groups = append(groups, group&^targets)
				}
			}
		}
		if disk := f.event.Disk; disk == scenario.DiskEmpty || disk == scenario.DiskOld || disk == scenario.DiskCorrupt {
			s.counting &^= targets
			s.intact &^= targets
		}
	}
	return groups
}
