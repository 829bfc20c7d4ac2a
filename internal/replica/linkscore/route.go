package linkscore

import "math/bits"

const (
	// A route changes after decisiveCount probes in a row.
	decisiveCount = 4
	// silentCount probes in a row with no answer at all show that no route would work.
	silentCount = 8
)

// Route chooses the replica through which the leader reaches one substation.
type Route struct {
	// Via is the index of that replica.
	Via int
	// lastAnswered is Probe.Answered of the last probe with any answer.
	lastAnswered uint32
	// These count the newest probes in a row that Via missed, that the leader got, and that no replica got.
	missedCount, leaderCount, unansweredCount int
}

// ObserveProbe takes the final result of a probe of the substation.
func (r *Route) ObserveProbe(probe *Probe, leader int) {
	if r.unansweredCount = extendRun(r.unansweredCount, probe.Answered == 0); probe.Answered == 0 {
		return
	}
	r.lastAnswered = probe.Answered
	r.missedCount = extendRun(r.missedCount, probe.Answered&(1<<r.Via) == 0)
	r.leaderCount = extendRun(r.leaderCount, probe.Answered&(1<<leader) != 0)
	if r.missedCount >= decisiveCount || r.leaderCount >= decisiveCount {
		r.chooseAmong(probe.Answered, leader)
	}
}

// LimitTo ends a route through a follower that has no bit in listeners.
func (r *Route) LimitTo(listeners uint32, leader int) {
	if r.Via != leader && listeners&(1<<r.Via) == 0 {
		r.chooseAmong(r.lastAnswered&listeners, leader)
	}
}

// IsSilent reports that the substation has answered no replica for some probes.
func (r *Route) IsSilent() bool { return r.unansweredCount >= silentCount }

func (r *Route) chooseAmong(candidates uint32, leader int) {
	if r.Via, r.missedCount = leader, 0; candidates != 0 && candidates&(1<<leader) == 0 {
		r.Via = bits.TrailingZeros32(candidates)
	}
}

func extendRun(length int, isMember bool) int {
	if isMember {
		return length + 1
	}
	return 0
}
