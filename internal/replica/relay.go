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
	// firstEchoDelay puts the first echo, which is rounded down, after the reading from which the peer's clock counts as checked.
	firstEchoDelay = 5 * time.Millisecond
	// A batch is sent early once it has relayBatchBytes, and a control message once it has maxIncompleteCount addresses.
	relayBatchBytes    = 32 << 10
	maxIncompleteCount = 1024
	reachableTimeout   = 3 * relayInterval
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
	urgent, routine fieldlink.ReportBatch
	flushAt         time.Duration
	resend          resendQueue
	// incomplete holds the addresses whose full statuses the next control message requests.
	incomplete []uint32
}

func newRelay(replica *Replica) *relay {
	r := &relay{Replica: replica, peers: make([]peerClock, replication.MaxReplicas), flushAt: replica.now}
	for i := range r.peers {
		r.peers[i].receivedAt = state.Never
	}
	return r
}

func (r *relay) addReports(urgent, routine fieldlink.ReportBatch) {
	if r.urgent = append(r.urgent, urgent...); len(r.urgent) >= relayBatchBytes {
		r.sendBatch(&r.urgent, kindUrgentRelay)
	}
	if r.routine = append(r.routine, routine...); len(r.routine) >= relayBatchBytes {
		r.sendBatch(&r.routine, kindRoutineRelay)
	}
}

func (r *relay) getDeadline() time.Duration {
	if len(r.urgent)+len(r.output.Messages) > 0 {
		return r.now
	}
	return min(r.flushAt, r.resend.getDeadline())
}

// encodeStoredStatus appends the stored status of sw, if there is one, to batch as a full report.
func (r *relay) encodeStoredStatus(batch fieldlink.ReportBatch, sw grid.SwitchIndex) fieldlink.ReportBatch {
	if link := r.supervisor.Links.Link(sw); link.IsHeard() {
		var buffer [128]byte
		report := link.BuildReport()
		batch.AddReport(fieldlink.BatchedReport{Generation: link.KeyGeneration, SenderIndex: uint32(r.Model().GetAddress(sw)), Payload: report.Append(buffer[:0])})
	}
	return batch
}

// requestFullStatus has a follower ask the leader for the base of a report. The leader asks the controller instead.
func (r *relay) requestFullStatus(address uint32) {
	if r.status.Leading {
		return
	}
	if r.incomplete = append(r.incomplete, address); len(r.incomplete) == maxIncompleteCount {
		r.sendControl()
	}
}

func (r *relay) flush() {
	r.resendPending()
	r.sendBatch(&r.urgent, kindUrgentRelay)
	if r.now >= r.flushAt || !r.status.Leading { // A follower cannot acknowledge, so the controller waits for the leader to get it.
		r.sendBatch(&r.routine, kindRoutineRelay)
	}
	if r.now >= r.flushAt {
		r.flushAt = r.now + relayInterval
		r.sendControl()
	}
}

// sendBatch sends batch, unless it is empty, to the other replicas, and empties it.
func (r *relay) sendBatch(batch *fieldlink.ReportBatch, kind byte) {
	if len(*batch) == 0 {
		return
	}
	mask := r.getRelayMask()
	if kind == kindRoutineRelay {
		if forwarders, covered := r.chooseForwarders(); forwarders != 0 {
			r.sendData(forwarders, slices.Concat(*batch, []byte{kindSiteRelay}))
			mask &^= covered
		}
	}
	r.sendData(mask, slices.Concat(*batch, []byte{kind}))
	*batch = (*batch)[:0]
}

func (r *relay) sendControl() {
	for to, peer := range r.peers[:r.config.Count] {
		message := relaypb.Relay{Clock: r.supervisor.Links.Clocks.Local, StampMs: uint64(r.now.Milliseconds()), EchoClock: peer.clock}
		message.CheckedSinceMs = uint64(max(r.requests.stalls.wallJumpedAt, r.supervisor.Links.Clocks.AllCheckedSince).Milliseconds()) + 1 // Stamps are rounded down.
		if peer.clock != 0 {
			message.EchoMs = uint64((peer.stamp + telemetry.Shorten(r.now.Truncate(time.Millisecond)-peer.receivedAt)).Milliseconds())
		}
		if to == r.status.Leader {
			message.Incomplete = r.incomplete
		}
		r.sendToPeers(1<<to, kindRelayControl, &message)
	}
	r.incomplete = r.incomplete[:0]
}

func (r *relay) handleMessage(from int, data []byte) {
	var message relaypb.Relay
	if message.UnmarshalVTUnsafe(data) != nil {
		r.supervisor.Counters["peer_message_malformed"]++
		return
	}
	stamp, echo := fieldlink.FromMilliseconds(message.StampMs), fieldlink.FromMilliseconds(message.EchoMs)
	r.shared.stateMutex.Lock()
	if message.Clock != r.peers[from].clock {
		r.flushAt = min(r.flushAt, r.now+firstEchoDelay) // The restarted replica can prove nothing until it has an echo.
		r.supervisor.Links.Clocks.MarkReplaced(r.peers[from].clock)
	}
	r.peers[from] = peerClock{message.Clock, stamp, r.now}
	if clocks := &r.supervisor.Links.Clocks; message.EchoClock == clocks.Local && echo <= r.now {
		// A peer that has just resumed may not have corrected its clock yet.
		reading, checkedSince := r.node.GetPeerClock(from, echo)
		clocks.Relate(message.Clock, max(stamp, reading), echo, max(checkedSince, fieldlink.FromMilliseconds(message.CheckedSinceMs)))
	}
	r.shared.stateMutex.Unlock()
	var statuses fieldlink.ReportBatch
	for _, address := range message.Incomplete {
		if sw := r.Model().FindSwitchAt(int(address)); sw != grid.None && r.status.Leading {
			statuses = r.encodeStoredStatus(statuses, sw)
		}
	}
	if len(statuses) > 0 {
		r.sendData(1<<from, append(statuses, kindRoutineRelay))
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
