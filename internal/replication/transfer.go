package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"fenmark.example/fenmark/internal/replication/replicationpb"
)

// TransferLeadership has the next Flush make successor campaign, and this leader step down. It
// returns false, and does nothing, unless the leader has sent successor every committed entry.
func (n *Node) TransferLeadership(successor int) bool {
	progress := n.raft.Status().Progress[toRaftID(successor)]
	if !n.status.Leading || successor == n.config.Index || !n.mayLead(successor) ||
		n.peers[successor].format > n.config.Format || progress.State != tracker.StateReplicate ||
		progress.Next <= n.log.commit {
		return false
	}
	n.election.successor, n.hasInput = toRaftID(successor), true
	return true
}

// finishTransfer follows the last entries with the order to campaign, which every follower gets. Unlike Raft's own transfer, it does not
// wait for the successor's disk. If an entry is lost on the way, an ordinary election follows.
func (n *Node) finishTransfer() {
	e := &n.election
	if e.successor != raft.None && e.role == raft.StateLeader {
		n.counters["leadership_transferred"]++
		order := &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(toRaftID(n.config.Index)), To: new(e.successor), Term: new(n.log.term)}
		first := len(n.outbox)
		n.broadcastEnvelope(&replicationpb.Envelope{Raft: marshalRaftMessage(order)})
		for index := first; index < len(n.outbox); index++ {
			n.outbox[index].Channel = ChannelLog // The order must not overtake the entries.
		}
		n.restartRaft()
		n.awaitSuccessor()
	}
	e.successor = raft.None
}

// awaitSuccessor postpones this replica's campaign, so that a distant successor does not lose to a close follower.
func (n *Node) awaitSuccessor() {
	if n.election.role != raft.StateLeader {
		n.election.deadline += maxRoundTrip
	}
}
