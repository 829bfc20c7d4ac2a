package replication

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"

	"fenmark.example/fenmark/internal/replication/replicationpb"
)

// proof states that index covers every entry committed before the local time stamp.
type proof = replicationpb.Proof

// requestProof sends a round of heartbeats as a ReadIndex request on behalf of all
// replicas. Its context holds the leader's clock and the latest clock reading
// received from each follower. All of them precede the request, so its result
// proves each replica's view with no extra message and no synchronized clocks.
func (n *Node) requestProof() {
	n.peers[n.config.Index].follower.stamp = n.now
	context := make([]byte, 0, 16*len(n.peers)+8)
	for replica := range n.peers {
		context = binary.LittleEndian.AppendUint64(context, n.peers[replica].incarnation)
		context = binary.LittleEndian.AppendUint64(context, uint64(n.peers[replica].follower.stamp))
	}
	n.raft.ReadIndex(binary.LittleEndian.AppendUint64(context, n.log.term))
}

// distributeProofs turns a confirmed ReadIndex request into one proof per replica.
// Followers get theirs with the next heartbeat.
func (n *Node) distributeProofs(state raft.ReadState) {
	term := binary.LittleEndian.Uint64(state.RequestCtx[16*len(n.peers):])
	for replica := range n.peers {
		incarnation := binary.LittleEndian.Uint64(state.RequestCtx[16*replica:])
		stamp := int64(binary.LittleEndian.Uint64(state.RequestCtx[16*replica+8:]))
		// A stamp of 0 means none, and a stamp from an earlier boot is on another clock.
		if stamp != 0 && incarnation == n.peers[replica].incarnation {
			n.peers[replica].follower.proof = &proof{Stamp: stamp, Index: state.Index, Term: term}
		}
	}
	n.offerProof(n.peers[n.config.Index].follower.proof)
}

// offerProof keeps an earlier proof that is still pending, so that a follower that
// always lags a little is still proved.
func (n *Node) offerProof(offered *proof) {
	if offered != nil && (n.pendingProof == nil || offered.Index <= n.pendingProof.Index) {
		n.pendingProof = offered
	}
}

// acceptProof also compares the terms, so that a log that diverged from the leader's is never proved.
func (n *Node) acceptProof() {
	if p := n.pendingProof; p != nil && p.Index <= n.log.applied.index && p.Term <= n.log.applied.term {
		n.status.ProvedAt = max(n.status.ProvedAt, time.Duration(p.Stamp))
		n.pendingProof = nil
	}
}
