package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// TransferLeadership has the next Flush make successor campaign, and this leader step down. It
// returns false, and does nothing, unless the leader has sent successor every committed entry.
func (n *Node) TransferLeadership(successor int) bool {
	progress := n.raft.Status().Progress[toRaftID(successor)]
	if !n.status.Leading || successor == n.config.Index || progress.State != tracker.StateReplicate || progress.Next <= n.log.commit {
		return false
	}
	n.election.successor, n.hasInput = toRaftID(successor), true
	return true
}

// finishTransfer follows the last entries with the order to campaign. Unlike Raft's own transfer, it does not
// wait for the successor's disk. If an entry is lost on the way, an ordinary election follows.
func (n *Node) finishTransfer() {
	e := &n.election
	if e.successor != raft.None && e.role == raft.StateLeader {
		n.counters["leadership_transferred"]++
		n.deliverRaftMessage(&raftpb.Message{
			Type: raftpb.MsgTimeoutNow.Enum(), From: new(toRaftID(n.config.Index)), To: new(e.successor), Term: new(n.log.term),
		})
		n.restartRaft()
		e.deadline += electionTimeout
	}
	e.successor = raft.None
}
