package audit

import (
	"math/bits"
	"slices"
	"sort"
	"time"

	"fenmark.example/fenmark/internal/runfile/scenario"
)

// catchUpTime is how long a replica that lost data must be in touch with a
// majority before it counts for time limits.
const catchUpTime = 5 * time.Second

// witnessTime is how long restarted replicas need the witnesses: to poll them, to elect a leader, and to have them save its term.
const witnessTime = 3 * time.Second

// The worst conditions under which a majority counts for time limits and refusals.
const (
	maxSyncMS       = 500
	maxReplicaDelay = 100 * time.Millisecond
	maxFieldLoss    = 0.2
)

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
	// lost applies to promise 5, for which slowness does not matter and a replica that lost data counts sooner.
	lost intervalSet
	// outside lists, for each replica, when it is not a member of a reachable majority.
	outside []intervalSet
	phases  []replicaPhase
}

// replicaPhase is a period in which no replica failure starts or ends.
type replicaPhase struct {
	interval
	// groups partitions the running replicas into those that reach each other in both directions.
	groups []replicaSet
	// writers run and can write. voters are those that also count for promise 5.
	writers, voters replicaSet
	slowDisks       replicaSet
	// inFieldContact holds the replicas whose field loss is at most maxFieldLoss.
	inFieldContact replicaSet
	delays         []failure
}

// couldCommit reports whether each member of some majority ran, could write and
// reached one common member at some moment from first to last.
func (m *majority) couldCommit(first, last time.Duration) bool {
	phases := m.phases[sort.Search(len(m.phases), func(i int) bool { return m.phases[i].end > first }):]
	for common := range m.outside {
		var members replicaSet
		for i := 0; i < len(phases) && phases[i].start <= last; i++ {
			for _, group := range phases[i].groups {
				if group.has(common) {
					members |= group & phases[i].voters
				}
			}
		}
		if members.has(common) && 2*members.count() > len(m.outside) {
			return true
		}
	}
	return false
}

// majoritySweep advances through the times at which membership can change.
type majoritySweep struct {
	replicaCount int
	failures     []failure
	// counting and intact exclude replicas that lost data, for time limits and for promise 5.
	counting, intact replicaSet
	// countsAt is when a replica that lost data starts to count if nothing changes.
	countsAt []time.Duration
	// unwitnessed holds the restarted replicas that have reached neither a controller nor a
	// majority that is not among them. They cannot rule out an old disk, so they do not count for time limits.
	unwitnessed  replicaSet
	fieldSilence intervalSet
	// witnessSilence replaces fieldSilence for a group that lacks a replica.
	witnessSilence intervalSet
}

func computeMajority(replicaCount int, failures []failure, fieldSilence, witnessSilence intervalSet) majority {
	all := replicaSet(1)<<replicaCount - 1
	sweep := majoritySweep{
		replicaCount: replicaCount, fieldSilence: fieldSilence, witnessSilence: witnessSilence,
		counting: all, intact: all, countsAt: slices.Repeat([]time.Duration{forever}, replicaCount),
	}
	for _, f := range failures {
		if f.event.Type == scenario.ReplicaDelay { // Later messages wait behind the last delayed one.
			f.end = min(f.end+scenario.Seconds(f.event.DelayS), forever)
		}
		if len(f.replicas) > 0 {
			sweep.failures = append(sweep.failures, f)
		}
	}
	m := majority{outside: make([]intervalSet, replicaCount)}
	for now := -forever; now < forever; {
		phase, members := sweep.advance(now)
		m.phases = append(m.phases, phase)
		if members == 0 {
			m.unreachable = append(m.unreachable, phase.interval)
		}
		if !slices.ContainsFunc(phase.groups, func(group replicaSet) bool { return sweep.isMajority(group & phase.voters) }) {
			m.lost = append(m.lost, phase.interval)
		}
		for replica := range replicaCount {
			if !members.has(replica) {
				m.outside[replica] = append(m.outside[replica], phase.interval)
			}
		}
		now = phase.end
	}
	m.unreachable, m.lost = unite(m.unreachable), unite(m.lost)
	for replica := range m.outside {
		m.outside[replica] = unite(m.outside[replica])
	}
	return m
}

func (s *majoritySweep) isMajority(set replicaSet) bool { return 2*set.count() > s.replicaCount }

func (s *majoritySweep) findNextChange(now time.Duration) time.Duration {
	next := slices.Min(s.countsAt)
	for _, silence := range []intervalSet{s.fieldSilence.getSuffix(now), s.witnessSilence.getSuffix(now)} {
		if len(silence) > 0 {
			next = min(next, silence[0].end)
		}
	}
	for _, f := range s.failures {
		if f.start > now {
			next = min(next, f.start)
		} else if f.end > now {
			next = min(next, f.end)
		}
	}
	return next
}

// advance returns the phase that begins at now, and the members of its reachable majorities.
func (s *majoritySweep) advance(now time.Duration) (phase replicaPhase, members replicaSet) {
	for replica, countsAt := range s.countsAt {
		if countsAt <= now {
			s.counting |= 1 << replica
		}
	}
	phase = s.applyFailures(now)
	var catchingUp replicaSet
	for _, group := range phase.groups {
		if group &= phase.writers; group&s.intact != 0 {
			s.intact |= group
		}
		isSilent := s.witnessSilence.overlaps(now, now+witnessTime)
		if group.count() == s.replicaCount {
			isSilent = s.fieldSilence.contains(now)
		}
		if !isSilent || s.isMajority(group&s.counting&^s.unwitnessed) {
			s.unwitnessed &^= group
		}
		if timely := s.findTimelyMembers(&phase, group&s.counting&^phase.slowDisks&^s.unwitnessed); timely != 0 {
			members, catchingUp = timely, group&^s.counting
		}
	}
	for replica := range s.countsAt {
		if catchingUp.has(replica) {
			s.countsAt[replica] = min(s.countsAt[replica], now+catchUpTime)
		} else {
			s.countsAt[replica] = forever
		}
	}
	phase.voters, phase.interval = phase.writers&s.intact, interval{now, s.findNextChange(now)}
	return phase, members
}

// findTimelyMembers returns the union of the majorities among candidates that
// have no slow link, and have a member in contact with the field.
func (s *majoritySweep) findTimelyMembers(phase *replicaPhase, candidates replicaSet) (members replicaSet) {
	for subset := candidates; subset != 0; subset = (subset - 1) & candidates {
		if s.isMajority(subset) && subset&phase.inFieldContact != 0 && !s.hasSlowLink(phase, subset) {
			members |= subset
		}
	}
	return members
}

func (s *majoritySweep) hasSlowLink(phase *replicaPhase, set replicaSet) bool {
	for a := range s.replicaCount {
		for b := range a {
			var delay time.Duration
			for _, f := range phase.delays {
				if slices.Contains(f.replicas, a) || slices.Contains(f.replicas, b) {
					delay += scenario.Seconds(f.event.DelayS)
				}
			}
			if set.has(a) && set.has(b) && delay > maxReplicaDelay {
				return true
			}
		}
	}
	return false
}

// applyFailures notes lost disks, and returns the conditions of the failures in force at now.
func (s *majoritySweep) applyFailures(now time.Duration) replicaPhase {
	all := replicaSet(1)<<s.replicaCount - 1
	phase := replicaPhase{groups: []replicaSet{all}, writers: all}
	var fieldFailures []failure
	for _, f := range s.failures {
		if now < f.start || now >= f.end {
			continue
		}
		targets := makeReplicaSet(f.replicas)
		switch f.event.Type {
		case scenario.ReplicaKill, scenario.ReplicaPause:
			phase.writers &^= targets
			for i := range phase.groups {
				phase.groups[i] &^= targets
			}
		case scenario.ReplicaDiskFull:
			phase.writers &^= targets
		case scenario.ReplicaPartition:
			phase.splitGroups(targets)
		case scenario.ReplicaDiskSlow:
			if f.event.SyncMS > maxSyncMS {
				phase.slowDisks |= targets
			}
		case scenario.ReplicaDelay:
			phase.delays = append(phase.delays, f)
		case scenario.ReplicaFieldDown:
			fieldFailures = append(fieldFailures, f)
		}
		if f.event.Type == scenario.ReplicaKill {
			s.unwitnessed |= targets
		}
		if disk := f.event.Disk; disk == scenario.DiskEmpty || disk == scenario.DiskOld || disk == scenario.DiskCorrupt {
			s.counting &^= targets
			s.intact &^= targets
		}
	}
	for replica := range s.replicaCount {
		if max(computeFieldLoss(fieldFailures, replica, scenario.DirectionIn), computeFieldLoss(fieldFailures, replica, scenario.DirectionOut)) <= maxFieldLoss {
			phase.inFieldContact |= 1 << replica
		}
	}
	return phase
}

func (p *replicaPhase) splitGroups(side replicaSet) {
	for i, group := range p.groups {
		if group&side != 0 && group&^side != 0 {
			p.groups[i] = group & side
			p.groups = append(p.groups, group&^side)
		}
	}
}

// computeFieldLoss returns the share of the replica's field datagrams that failures drop in one direction.
func computeFieldLoss(failures []failure, replica int, direction string) (loss float64) {
	for _, f := range failures {
		if slices.Contains(f.replicas, replica) && (f.event.Direction == direction || f.event.Direction == scenario.DirectionBoth) {
			loss += (1 - loss) * f.event.GetLoss()
		}
	}
	return loss
}
