package replica

import (
	"slices"
	"time"
)

const (
	// roundTripSampleCount exchanges of health messages make one measurement. Their minimum ignores a busy event loop.
	roundTripSampleCount = 5
	// From slowQuorumMS on, a replica is distant from the majority.
	slowQuorumMS = 220
	// maxStampDelay is the longest turn of the event loop after which the round trips still describe the network.
	maxStampDelay = 50 * time.Millisecond
)

// peerDelay measures the round trip to one peer.
type peerDelay struct {
	// stampMS is the peer's clock in its newest message, which arrived at receivedAt.
	stampMS    int64
	receivedAt time.Duration
	samplesMS  []int64
}

// getEchoMS returns the peer's newest stamp plus the time for which it was held, or 0.
func (d *peerDelay) getEchoMS(now time.Duration) int64 {
	if d.stampMS == 0 {
		return 0
	}
	return d.stampMS + (now - d.receivedAt).Milliseconds()
}

func (d *peerDelay) observeMessage(now time.Duration, stampMS, echoMS int64) {
	if d.stampMS, d.receivedAt = stampMS, now; echoMS != 0 {
		d.samplesMS = append(d.samplesMS[max(len(d.samplesMS)+1-roundTripSampleCount, 0):], max(now.Milliseconds()-echoMS, 1))
	}
}

// ObserveTurn takes the duration of a turn of the event loop. A stamp leaves at the end of its turn, so every echo of
// it includes that time. A busy leader would then seem distant, and hand over to a follower that is about to be as
// busy.
func (r *Replica) ObserveTurn(duration time.Duration) {
	for index := 0; duration > maxStampDelay && index < len(r.health.delays); index++ {
		r.health.delays[index].samplesMS = nil
	}
}

// getQuorumRoundTripMS returns the round trip to the nearest majority, or 0 if none is reachable.
func (h *healthExchange) getQuorumRoundTripMS() int64 {
	roundTripsMS, reachable := []int64{0}, h.getReachableMembers()
	for index, delay := range h.delays {
		if reachable&(1<<index) != 0 && len(delay.samplesMS) == roundTripSampleCount {
			roundTripsMS = append(roundTripsMS, slices.Min(delay.samplesMS))
		}
	}
	half := h.status.Group.CountMembers() / 2
	if slices.Sort(roundTripsMS); len(roundTripsMS) <= half {
		return 0
	}
	return roundTripsMS[half]
}

// findCloserReplica returns a replica that can lead and is much closer to a majority than this one, if this one is distant.
func (h *healthExchange) findCloserReplica() (index int, found bool) {
	ownMS := h.peers[h.config.Index].GetQuorumRoundTripMs()
	if ownMS < slowQuorumMS {
		return 0, false
	}
	for index, replica := range h.listReplicas() {
		if otherMS := h.peers[index].GetQuorumRoundTripMs(); replica.Reachable && !replica.FieldImpaired &&
			!replica.DiskFull && !replica.VotesOnly && !replica.Learner && otherMS > 0 && otherMS <= ownMS*2/3 {
			return index, true
		}
	}
	return 0, false
}
