package replication

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// Heartbeats have their own connection, so their answers do not show that entries arrive.

// stallTimeout is how long a follower may lack entries with no sign of progress, apart from the time of its disk.
const stallTimeout = 3 * time.Second

// ObserveTransfer notes that more of a long message from the replica with index from has arrived.
func (n *Node) ObserveTransfer(from int) { n.peers[from].isSending = true }

// isMajorityStalled runs at each of the leader's heartbeats, which measure the time, so that its own pauses do not count.
// reachable includes the leader. The caller has reset the stallTime of each unreachable follower.
func (n *Node) isMajorityStalled(reachable uint32) bool {
	advancing := reachable
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		p := &n.peers[toReplica(id)]
		if p.follower.stallTime += heartbeatInterval; progress.Match > p.follower.match || progress.Match >= n.log.getLast().index || toReplica(id) == n.config.Index {
			p.follower.match, p.follower.stallTime = progress.Match, 0
		}
		if p.follower.stallTime >= stallTimeout*n.getTimeoutScale()+2*p.syncTime {
			advancing &^= 1 << toReplica(id)
		}
	})
	return !n.getGroup().HasQuorum(advancing)
}

// stepDownAsStalled lets the others elect a leader first, since this replica's longer log would win.
func (n *Node) stepDownAsStalled() {
	n.counters["step_down_stalled"]++
	n.logger.Warn("leader steps down: a majority answers its heartbeats, but takes no entries", "term", n.log.term)
	n.restartRaft()
	n.election.deadline += stallTimeout
}
