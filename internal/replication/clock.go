package replication

import (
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
	clockTolerance = 20 * time.Millisecond
)

// clockBound states that a replica's clock showed at least reading at the local time at. The zero value is no bound.
type clockBound struct{ reading, at time.Duration }

func (b clockBound) getReading(now time.Duration) time.Duration {
	if b.reading == 0 {
		return 0
	}
	return b.reading + time.Duration(float64(now-b.at)*(1-maxClockDrift))
}

// mergeClocks follows mergeVectors. It takes the bounds that refer to the replicas' current boots.
func (n *Node) mergeClocks(envelope *replicationpb.Envelope) {
	getReading := func(replica int) time.Duration {
		if replica >= len(envelope.Clocks) || envelope.Incarnations[replica] != n.peers[replica].incarnation {
			return 0
		}
		return time.Duration(envelope.Clocks[replica])
	}
	if lag := getReading(n.config.Index) - n.now; lag > clockTolerance && n.config.AdvanceClock != nil {
		n.advanceClock(lag)
	}
	for replica := range n.peers {
		if bound, reading := &n.peers[replica].clock, getReading(replica); reading > bound.getReading(n.now) {
			*bound = clockBound{reading, n.now}
		}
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
