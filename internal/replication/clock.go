package replication

import (
	"cmp"
	"time"

	"fenmark.example/fenmark/internal/replication/replicationpb"
)

// A monotonic clock stands still while its machine is suspended, so old data would pass as new.
// Every message therefore carries a lower bound on each replica's clock: its last known reading
// plus the time since. A replica that finds itself behind that bound advances its clock to it.

const (
	// maxClockDrift is the most by which the rates of two monotonic clocks differ.
	maxClockDrift = 0.002
	// clockTolerance is the lag that a replica leaves uncorrected.
	clockTolerance = 40 * time.Millisecond
	// minSnapshotLag is the least lag that may follow a start from a snapshot of the machine's memory.
	minSnapshotLag = 500 * time.Millisecond
	// NTP slews a clock by less than 1/maxSlewDivisor of the elapsed time.
	maxSlewDivisor = 4
	// minGroupWithSharedSuspend is the smallest group of which a minority has two replicas.
	minGroupWithSharedSuspend = 5
)

// clockBound states that a replica's clock showed at least reading at the local time at. The zero value is no bound.
// It reveals every stop of that clock after it showed since.
type clockBound struct{ reading, at, since time.Duration }

func (b clockBound) getReading(now time.Duration) time.Duration {
	if b.reading == 0 {
		return 0
	}
	return b.reading + time.Duration(float64(now-b.at)*(1-maxClockDrift))
}

// suspendState sums the corrections of the clock, since messages that were queued during a suspend show its lag in parts.
type suspendState struct {
	lag, correctedAt time.Duration
	// incarnation is the one that restartRecovery last replaced, or 0. It had the same clock.
	incarnation uint64
}

// clockGap is the latest rejoin after which the bounds may rest only on replicas that were suspended together.
// Messages spread its number, which rises with each one.
type clockGap struct {
	number  uint64
	heardAt time.Duration
}

// reportClockGap follows a rejoin that no recovered majority proved. Such a majority would have
// included a running clock. So does any other peer, if a minority is a single replica.
func (n *Node) reportClockGap() {
	if n.getReportedGroup().CountMembers() >= minGroupWithSharedSuspend {
		n.clockGap = clockGap{max(n.clockGap.number, n.log.term) + 1, n.now}
	}
}

// mergeClocks follows mergeVectors. It takes the bounds that refer to the replicas' current boots.
func (n *Node) mergeClocks(from int, envelope *replicationpb.Envelope) {
	getReading := func(replica int) time.Duration {
		if replica >= min(len(envelope.Clocks), len(envelope.ClocksSince), len(envelope.Incarnations)) ||
			envelope.Incarnations[replica] != n.peers[replica].incarnation {
			return 0
		}
		return time.Duration(envelope.Clocks[replica])
	}
	if own := n.config.Index; own < len(envelope.Clocks) {
		n.correctClock(envelope.Incarnations[own], time.Duration(envelope.Clocks[own]))
	}
	for replica := range n.peers {
		if bound, reading := &n.peers[replica].clock, getReading(replica); reading > 0 {
			*bound = clockBound{max(reading, bound.getReading(n.now)), n.now, min(cmp.Or(bound.since, never), time.Duration(envelope.ClocksSince[replica]))}
		}
	}
	if envelope.ClockGap > n.clockGap.number {
		n.clockGap = clockGap{envelope.ClockGap, n.now}
	}
	n.peers[from].checksClockSince = n.now
	if getReading(n.config.Index) > 0 {
		n.peers[from].checksClockSince = time.Duration(envelope.ClocksSince[n.config.Index])
	}
}

// getClockCheckedSince returns the time from which the peers heard after stamp have checked this replica's clock.
func (n *Node) getClockCheckedSince(stamp time.Duration) time.Duration {
	if n.getGroup().CountMembers() == 1 {
		return 0
	}
	since := stamp
	for replica := range n.peers {
		if p := &n.peers[replica]; p.heardAt >= stamp {
			since = min(since, p.checksClockSince)
		}
	}
	return max(since, n.clockGap.heardAt)
}

// correctClock takes a peer's bound on the clock of the boot with incarnation.
func (n *Node) correctClock(incarnation uint64, reading time.Duration) {
	s, lag, isCurrent := &n.suspend, reading-n.now, incarnation == n.peers[n.config.Index].incarnation
	if lag <= clockTolerance || n.config.AdvanceClock == nil ||
		!isCurrent && (incarnation == 0 || incarnation != s.incarnation) {
		return
	}
	elapsed := n.now - s.correctedAt
	if n.advanceClock(lag); !isCurrent {
		return
	}
	if s.lag, s.correctedAt = max(0, s.lag-elapsed/maxSlewDivisor)+lag, n.now; s.lag >= minSnapshotLag {
		*s = suspendState{incarnation: incarnation}
		n.restartRecovery()
	}
}

// advanceClock leaves the bounds on other clocks as they are. Some may date from after
// the stop, and advancing those would let replicas push each other's clocks without end.
func (n *Node) advanceClock(lag time.Duration) {
	n.counters["clock_advanced"]++
	n.now += lag
	for replica := range n.peers {
		n.peers[replica].clock.at += lag
	}
	n.config.AdvanceClock(lag)
}

// GetPeerClock returns what the clock of replica has shown at least at the local time at, unless it has stood still since it showed checkedSince.
func (n *Node) GetPeerClock(replica int, at time.Duration) (reading, checkedSince time.Duration) {
	bound := n.peers[replica].clock
	return bound.getReading(at), cmp.Or(bound.since, never)
}
