package replication

import (
	"cmp"
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"

	"fenmark.example/fenmark/internal/replication/replicationpb"
)

// proof states that index covers every entry committed before the local time stamp.
type proof = replicationpb.Proof

// minProofInterval batches the requests for proofs.
const minProofInterval = 2 * time.Millisecond

// proofState tracks the proofs that this replica awaits.
type proofState struct {
	// stamp is the last one used.
	stamp time.Duration
	// isRequested means that a request, or the leader's round, is due at notBefore.
	isRequested bool
	notBefore   time.Duration
	// earliest and latest wait for the applied index to reach them. Keeping the earliest
	// proves a follower that always lags a little.
	earliest, latest *proof
}

func (p *proofState) getDeadline() time.Duration {
	if !p.isRequested {
		return never
	}
	return p.notBefore
}

// RequestProof asks for a proof of the view at once, and returns a stamp above every earlier one. When
// Status.ProvedAt reaches it, Applied covers every entry committed before the call, even if the clock has stopped.
func (n *Node) RequestProof(now time.Duration) time.Duration {
	n.now, n.proofs.isRequested = now, true
	n.proofs.stamp++
	return n.takeStamp()
}

func (n *Node) takeStamp() time.Duration {
	n.proofs.stamp = max(n.proofs.stamp, n.now)
	return n.proofs.stamp
}

// sendProofRequest needs no retry, since every heartbeat has the same effect.
func (n *Node) sendProofRequest() {
	if n.now < n.proofs.getDeadline() {
		return
	}
	n.proofs.isRequested, n.proofs.notBefore = false, n.now+minProofInterval
	if n.status.Leading {
		n.startProofRound()
	} else if leader := n.status.Leader; leader >= 0 && leader != n.config.Index {
		n.sendEnvelope(leader, &replicationpb.Envelope{Stamp: int64(n.takeStamp())})
	}
}

// handleProofMessage takes a follower's request, or the leader's answer.
func (n *Node) handleProofMessage(from int, envelope *replicationpb.Envelope) {
	if follower := &n.peers[from].follower; envelope.Stamp != 0 && n.status.Leading {
		follower.stamp = max(follower.stamp, time.Duration(envelope.Stamp))
		follower.awaitedStamp, n.proofs.isRequested = follower.stamp, true
	} else if envelope.Proof.GetTerm() == n.log.term {
		n.offerProof(envelope.Proof)
	}
}

// startProofRound sends a round of heartbeats as a ReadIndex request on behalf of all
// replicas. Its context holds the leader's clock and the latest clock reading
// received from each follower. All of them precede the request, so its result
// proves each replica's view with no extra message and no synchronized clocks.
func (n *Node) startProofRound() {
	n.peers[n.config.Index].follower.stamp = n.takeStamp()
	context := make([]byte, 0, 16*n.config.Count+8)
	for replica := range n.config.Count {
		context = binary.LittleEndian.AppendUint64(context, n.peers[replica].incarnation)
		context = binary.LittleEndian.AppendUint64(context, uint64(n.peers[replica].follower.stamp))
	}
	n.raft.ReadIndex(binary.LittleEndian.AppendUint64(context, n.log.term))
}

// distributeProofs turns a confirmed ReadIndex request into one proof per replica.
// Followers get theirs with the next heartbeat, unless they have asked for it.
func (n *Node) distributeProofs(state raft.ReadState) {
	count := len(state.RequestCtx) / 16
	term := binary.LittleEndian.Uint64(state.RequestCtx[16*count:])
	for replica := range count {
		incarnation := binary.LittleEndian.Uint64(state.RequestCtx[16*replica:])
		stamp := int64(binary.LittleEndian.Uint64(state.RequestCtx[16*replica+8:]))
		// A stamp of 0 means none, and a stamp from an earlier boot is on another clock.
		if stamp == 0 || incarnation != n.peers[replica].incarnation {
			continue
		}
		follower := &n.peers[replica].follower
		isAwaited := int64(follower.awaitedStamp) > follower.proof.GetStamp()
		if follower.proof = (&proof{Stamp: stamp, Index: state.Index, Term: term, SecuredIndex: n.status.SecuredIndex}); isAwaited {
			n.sendEnvelope(replica, &replicationpb.Envelope{Proof: follower.proof})
		}
	}
	n.offerProof(n.peers[n.config.Index].follower.proof)
}

func (n *Node) offerProof(offered *proof) {
	if p := &n.proofs; offered.GetStamp() > p.latest.GetStamp() {
		p.earliest, p.latest = cmp.Or(p.earliest, offered), offered
	}
}

// acceptProof also compares the terms, so that a log that diverged from the leader's is never proved.
func (n *Node) acceptProof() {
	for _, p := range []*proof{n.proofs.earliest, n.proofs.latest} {
		if p != nil && time.Duration(p.Stamp) > n.status.ProvedAt && p.Index <= n.log.applied.index && p.Term <= n.log.applied.term {
			n.status.ProvedAt, n.proofs.earliest = time.Duration(p.Stamp), nil
			n.upgrade.deferredSince = 0
			n.raiseSecuredIndex(p.SecuredIndex)
			n.status.ClockCheckedSince, n.status.ClockGapAt = n.getClockCheckedSince(n.status.ProvedAt), n.clockGap.heardAt
		}
	}
}
