package replica

import (
	"bytes"
	"time"

	"fenmark.example/fenmark/internal/replica/relaypb"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

const (
	// relayInterval batches heartbeats. Events and replies are relayed at once.
	relayInterval = 200 * time.Millisecond
	// maxRelayBatch bounds the time that a receiver spends on one message.
	maxRelayBatch    = 2000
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
	peers   []peerClock
	batch   relaypb.Relay
	flushAt time.Duration
}

func newRelay(replica *Replica) *relay {
	r := &relay{Replica: replica, peers: make([]peerClock, replica.config.Count), flushAt: replica.now}
	for i := range r.peers {
		r.peers[i].receivedAt = state.Never
	}
	return r
}

func (r *relay) add(index uint32, payload []byte, urgent bool) {
	r.batch.Switches = append(r.batch.Switches, index)
	r.batch.Statuses = append(r.batch.Statuses, bytes.Clone(payload))
	// A follower cannot acknowledge, so the controller waits for the leader to get it.
	if urgent || !r.status.Leading || len(r.batch.Switches) >= maxRelayBatch {
		r.flushAt = r.now
	}
}

func (r *relay) flush() {
	if r.now < r.flushAt {
		return
	}
	r.flushAt = r.now + relayInterval
	r.batch.Clock, r.batch.StampMs = r.supervisor.Links.Clocks.Local, uint64(r.now.Milliseconds())
	for to, peer := range r.peers {
		if to == r.config.Index {
			continue
		}
		r.batch.EchoClock, r.batch.EchoMs = peer.clock, 0
		if peer.clock != 0 {
			r.batch.EchoMs = uint64((peer.stamp + telemetry.Shorten(r.now.Truncate(time.Millisecond)-peer.receivedAt)).Milliseconds())
		}
		data := make([]byte, r.batch.SizeVT()+1)
		if _, err := r.batch.MarshalToSizedBufferVT(data[:len(data)-1]); err == nil {
			data[len(data)-1] = kindRelay
			r.output.Messages = append(r.output.Messages, replication.Message{To: to, Data: data})
		}
	}
	r.batch.Switches, r.batch.Statuses = r.batch.Switches[:0], r.batch.Statuses[:0]
}

func (r *relay) handleMessage(from int, data []byte) {
	var message relaypb.Relay
	if message.UnmarshalVT(data) != nil || len(message.Switches) != len(message.Statuses) {
		r.supervisor.Counters["peer_message_malformed"]++
		return
	}
	stamp, echo := telemetry.FromMilliseconds(message.StampMs), telemetry.FromMilliseconds(message.EchoMs)
	if message.Clock != r.peers[from].clock {
		r.flushAt = r.now // The restarted replica can prove nothing until it has an echo.
	}
	r.peers[from] = peerClock{message.Clock, stamp, r.now}
	if clocks := &r.supervisor.Links.Clocks; message.EchoClock == clocks.Local && echo <= r.now {
		clocks.Relate(message.Clock, stamp, echo)
	}
	for i, index := range message.Switches {
		r.takeStatus(index, message.Statuses[i])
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
