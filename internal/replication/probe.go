package replication

import (
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"
)

// maxRepeatedProbeBytes is the size up to which a probe is repeated whole.
const maxRepeatedProbeBytes = 4 << 10

// probedRange holds the indexes of the entries that the probes at the index after have carried.
type probedRange struct{ after, through uint64 }

// splitRepeatedProbe keeps a slow link from filling with copies. Until a follower answers, Raft repeats its probe, with
// all entries, at every heartbeat. If message is such a repeat, it loses its entries, and those that no earlier probe
// carried are returned as an append of their own. The answer to the empty probe makes Raft send whatever was lost.
func (n *Node) splitRepeatedProbe(message *raftpb.Message) (remainder *raftpb.Message) {
	entries := message.GetEntries()
	if len(entries) == 0 || proto.Size(message) <= maxRepeatedProbeBytes || n.raft.Status().Progress[message.GetTo()].State != tracker.StateProbe {
		return nil
	}
	probed, after := &n.peers[toReplica(message.GetTo())].follower.probed, message.GetIndex()
	if probed.after != after {
		*probed = probedRange{after, after}
	}
	sentCount := min(int(probed.through-after), len(entries))
	probed.through = max(probed.through, after+uint64(len(entries)))
	if sentCount == 0 {
		return nil
	}
	message.Entries = nil
	if sentCount == len(entries) {
		return nil
	}
	remainder = proto.CloneOf(message)
	previous := entries[sentCount-1]
	remainder.Index, remainder.LogTerm, remainder.Entries = previous.Index, previous.Term, entries[sentCount:]
	return remainder
}
