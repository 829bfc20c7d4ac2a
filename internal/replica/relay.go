package replica

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica/relaypb"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

const (
	// relayInterval batches heartbeats. Events and replies are relayed at once.
	relayInterval = 200 * time.Millisecond
	// maxRelayBatch bounds the time that a receiver spends on one message.
	maxRelayBatch    = 256
	reachableTimeout = 3 * relayInterval
)

// peerClock is the newest stamp received from another replica.
type peerClock struct {
	clock             uint32
	stamp, receivedAt time.Duration
}

// relay passes every status on to the other replicas. Each of them therefore has
// the whole field state, so it can answer queries, and can lead without first
// asking the controllers again.
type relay struct {
	*Replica
	peers []peerClock
	// urgent holds events and replies, and routine the other statuses, which are due at flushAt.
	urgent, routine relaypb.Relay
	flushAt         time.Duration
	// resentTerm is the last term whose leader got the statuses of resendPending.
	resentTerm uint64
	// receivedStatuses is the array that decoding reuses.
	receivedStatuses [][]byte
}

func newRelay(replica *Replica) *relay {
	r := &relay{Replica: replica, peers: make([]peerClock, replica.config.Count), flushAt: replica.now}
	for i := range r.peers {
		r.peers[i].receivedAt = state.Never
	}
	return r
}

func (r *relay) add(index uint32, payload []byte, isUrgent bool) {
	batch, kind := &r.routine, kindRoutineRelay
	if isUrgent {
		batch, kind = &r.urgent, kindUrgentRelay
	} else if !r.status.Leading {
		r.flushAt = r.now // A follower cannot acknowledge, so the controller waits for the leader to get it.
	}
	count := len(batch.Statuses)
	batch.Switches, batch.Statuses = append(batch.Switches, index), slices.Grow(batch.Statuses, 1)[:count+1]
	batch.Statuses[count] = append(batch.Statuses[count][:0], payload...) // reuses an earlier batch's buffer
	if len(batch.Switches) == maxRelayBatch {
		r.sendBatch(batch, kind)
	}
}

func (r *relay) getDeadline() time.Duration {
	if len(r.urgent.Switches)+len(r.output.Messages) > 0 {
		return r.now
	}
	return r.flushAt
}

// resendPending gives each new leader the stored statuses of the switches with unlogged events or an unresolved
// command. The leader may have restarted since, and a controller that is now silent cannot repeat them.
func (r *relay) resendPending() {
	if r.resentTerm == r.status.AppliedTerm {
		return
	}
	r.resentTerm = r.status.AppliedTerm
	for i := range r.Model().Switches {
		sw := grid.SwitchIndex(i)
		link := r.supervisor.Links.Link(sw)
		record := r.supervisor.Committed.Switch(sw)
		if !r.status.Leading && (record.Pending != nil || link.Status.Sequence > record.Sequence) {
			r.addStoredStatus(sw, true)
		}
	}
}

// addStoredStatus relays the stored status of sw, if there is one, as a full report.
func (r *relay) addStoredStatus(sw grid.SwitchIndex, isUrgent bool) {
	if link := r.supervisor.Links.Link(sw); link.IsHeard() {
		report := link.BuildReport()
		r.add(uint32(r.Model().GetAddress(sw)), report.Append(nil), isUrgent)
	}
}

// requestFullStatus has a follower ask the leader for the base of a report. The leader asks the controller instead.
func (r *relay) requestFullStatus(address uint32) {
	if r.status.Leading {
		return
	}
	if r.routine.Incomplete = append(r.routine.Incomplete, address); len(r.routine.Incomplete) == maxRelayBatch {
		r.sendBatch(&r.routine, kindRoutineRelay)
	}
}

func (r *relay) flush() {
	r.resendPending()
	if len(r.urgent.Switches) > 0 {
		r.sendBatch(&r.urgent, kindUrgentRelay)
	}
	if r.now >= r.flushAt {
		r.flushAt = r.now + relayInterval
		r.sendBatch(&r.routine, kindRoutineRelay)
	}
}

func (r *relay) sendBatch(batch *relaypb.Relay, kind byte) {
	batch.Clock, batch.StampMs = r.supervisor.Links.Clocks.Local, uint64(r.now.Milliseconds())
	for to, peer := range r.peers {
		if to == r.config.Index {
			continue
		}
		batch.EchoClock, batch.EchoMs = peer.clock, 0
		if peer.clock != 0 {
			batch.EchoMs = uint64((peer.stamp + telemetry.Shorten(r.now.Truncate(time.Millisecond)-peer.receivedAt)).Milliseconds())
		}
		data := make([]byte, batch.SizeVT()+1)
		if _, err := batch.MarshalToSizedBufferVT(data[:len(data)-1]); err == nil {
			data[len(data)-1] = kind
			r.output.Messages = append(r.output.Messages, replication.Message{To: to, Data: data})
		}
	}
	batch.Switches, batch.Statuses, batch.Incomplete = batch.Switches[:0], batch.Statuses[:0], batch.Incomplete[:0]
}

func (r *relay) handleMessage(from int, data []byte) {
	message := relaypb.Relay{Statuses: r.receivedStatuses[:0]}
	if message.UnmarshalVTUnsafe(data) != nil || len(message.Switches) != len(message.Statuses) { // Statuses alias data.
		r.supervisor.Counters["peer_message_malformed"]++
		return
	}
	r.receivedStatuses = message.Statuses
	stamp, echo := fieldlink.FromMilliseconds(message.StampMs), fieldlink.FromMilliseconds(message.EchoMs)
	if message.Clock != r.peers[from].clock {
		r.flushAt = r.now // The restarted replica can prove nothing until it has an echo.
	}
	r.peers[from] = peerClock{message.Clock, stamp, r.now}
	if clocks := &r.supervisor.Links.Clocks; message.EchoClock == clocks.Local && echo <= r.now {
		clocks.Relate(message.Clock, stamp, echo)
	}
	for _, index := range message.Switches {
		r.prefetchSwitch(int(index))
	}
	for i, index := range message.Switches {
		r.takeStatus(index, message.Statuses[i])
	}
	for _, address := range message.Incomplete {
		if sw := r.Model().FindSwitchAt(int(address)); sw != grid.None && r.status.Leading {
			r.addStoredStatus(sw, false)
		}
	}
}

// getReachableMask has a bit for this replica and for each that it has just heard.
func (r *relay) getReachableMask() uint32 {
	mask := uint32(1) << r.config.Index
	for i, peer := range r.peers {
		if r.now-peer.receivedAt < reachableTimeout {
			mask |= 1 << i
		}
	}
	return mask
}
