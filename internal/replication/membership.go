package replication

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Membership names the replicas that vote. A set of replicas is a mask with a bit for each index.
type Membership struct {
	// Index is at or after the entry that set it. It is 0 for the group with which the log began.
	Index  uint64 `json:"index"`
	Voters uint32 `json:"voters"`
	// Outgoing, unless it is 0, has the voters from before an unfinished change. Each quorum then needs both groups.
	Outgoing uint32 `json:"outgoing,omitempty"`
}

// IsJoint reports that a change of the group has begun, and not ended.
func (m Membership) IsJoint() bool { return m.Outgoing != 0 }

// GetMembers returns the voters of both groups.
func (m Membership) GetMembers() uint32 { return m.Voters | m.Outgoing }

// CountMembers returns the size of GetMembers.
func (m Membership) CountMembers() int { return bits.OnesCount32(m.GetMembers()) }

// HasMember reports that GetMembers has the replica with that index.
func (m Membership) HasMember(replica int) bool { return hasReplica(m.GetMembers(), replica) }

// HasQuorum reports that replicas include a majority of each group.
func (m Membership) HasQuorum(replicas uint32) bool {
	return isMajority(replicas, m.Voters) && (!m.IsJoint() || isMajority(replicas, m.Outgoing))
}

// intersectsEveryMajority reports that each majority of either group includes one of replicas.
func (m Membership) intersectsEveryMajority(replicas uint32) bool {
	return !isMajority(^replicas, m.Voters) && !isMajority(^replicas, m.Outgoing)
}

func (m Membership) hasVotersOf(other Membership) bool {
	return m.Voters == other.Voters && m.Outgoing == other.Outgoing
}

func isMajority(replicas, group uint32) bool {
	return 2*bits.OnesCount32(replicas&group) > bits.OnesCount32(group)
}

func hasReplica(replicas uint32, replica int) bool { return replicas&(1<<replica) != 0 }

// BuildMask returns the set of the replicas with these indexes.
func BuildMask(indexes ...int) (replicas uint32) {
	for _, index := range indexes {
		replicas |= 1 << index
	}
	return replicas
}

// ListIndexes is the inverse of BuildMask.
func ListIndexes(replicas uint32) (indexes []int) {
	for ; replicas != 0; replicas &= replicas - 1 {
		indexes = append(indexes, bits.TrailingZeros32(replicas))
	}
	return indexes
}

func listRaftIDs(replicas uint32) (ids []uint64) {
	for _, replica := range ListIndexes(replicas) {
		ids = append(ids, toRaftID(replica))
	}
	return ids
}

func (m Membership) encodeConfState(learners uint32) *raftpb.ConfState {
	return raftpb.EnsureConfState(&raftpb.ConfState{
		Voters: listRaftIDs(m.Voters), VotersOutgoing: listRaftIDs(m.Outgoing),
		Learners: listRaftIDs(learners &^ m.GetMembers()),
	})
}

func decodeSnapshotMembership(metadata *raftpb.SnapshotMetadata) Membership {
	m := Membership{Index: metadata.GetIndex()}
	for _, id := range metadata.GetConfState().GetVoters() {
		m.Voters |= 1 << toReplica(id)
	}
	for _, id := range metadata.GetConfState().GetVotersOutgoing() {
		m.Outgoing |= 1 << toReplica(id)
	}
	return m
}

// encodeEntry returns the entry that sets m, with no position. Raft only carries it: see updateRaftGroup.
func (m Membership) encodeEntry() *raftpb.Entry {
	masks := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, m.Voters), m.Outgoing)
	data, _ := proto.Marshal(&raftpb.ConfChangeV2{Context: masks}) // Bytes always encode.
	return &raftpb.Entry{Type: raftpb.EntryConfChangeV2.Enum(), Data: data}
}

func isMembershipEntry(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChangeV2 }

func decodeMembershipEntry(entry *raftpb.Entry) Membership {
	change := new(raftpb.ConfChangeV2)
	if err := proto.Unmarshal(entry.GetData(), change); err != nil {
		panic(fmt.Sprintf("unmarshal the membership at index %d: %v", entry.GetIndex(), err))
	}
	masks := change.GetContext()
	return Membership{entry.GetIndex(), binary.BigEndian.Uint32(masks), binary.BigEndian.Uint32(masks[4:])}
}

// getMachineData returns the part of entry that the Machine and the Store get. State.Memberships has the rest.
func getMachineData(entry *raftpb.Entry) []byte {
	if isMembershipEntry(entry) {
		return nil
	}
	return entry.GetData()
}

// membershipList is ascending. Its elements are never modified, so copies share them.
type membershipList []Membership

// selectThrough returns the memberships among the entries up to lastIndex.
func (l membershipList) selectThrough(lastIndex uint64) membershipList {
	for len(l) > 0 && l[len(l)-1].Index > lastIndex {
		l = slices.Clip(l[:len(l)-1])
	}
	return l
}

// decodeEntry returns the entry of Raft that stored represents.
func (l membershipList) decodeEntry(stored Entry) *raftpb.Entry {
	entry := &raftpb.Entry{Data: stored.Data}
	if index := slices.IndexFunc(l, func(m Membership) bool { return m.Index == stored.Index }); index >= 0 {
		entry = l[index].encodeEntry()
	}
	entry.Index, entry.Term = &stored.Index, &stored.Term
	return entry
}

// getMembershipAt returns the last membership up to index.
func (l *memoryLog) getMembershipAt(index uint64) Membership {
	if earlier := l.memberships.selectThrough(index); len(earlier) > 0 {
		return earlier[len(earlier)-1]
	}
	return Membership{Voters: l.founders}
}

// getMembership returns the last membership, committed or not.
func (l *memoryLog) getMembership() Membership { return l.getMembershipAt(l.getLast().index) }

// getGroup returns the membership that decides this replica's quorums. As in Raft's joint consensus, it applies as soon
// as the log has it. A replica that it removes awaits its commit, since that replica's log may be needed to lead.
func (n *Node) getGroup() Membership {
	m := n.log.getMembership()
	if m.Index > n.log.commit && !m.HasMember(n.config.Index) {
		return n.log.getMembershipAt(m.Index - 1)
	}
	return m
}

// getReportedGroup returns the membership of the longest log, of this replica's and the reported ones.
// An old disk also has an old membership, so each rule of recovery counts in this one.
func (n *Node) getReportedGroup() Membership {
	m, longest := n.log.getMembership(), n.log.getLast()
	for replica := range n.peers {
		if r := n.peers[replica].report; r != nil && longest.isBehind(position{r.LastTerm, r.LastIndex}) {
			if m, longest = (Membership{Voters: n.log.founders}), (position{r.LastTerm, r.LastIndex}); r.Voters != 0 {
				m = Membership{Voters: r.Voters, Outgoing: r.OutgoingVoters}
			}
		}
	}
	return m
}

// isLearner reports that neither this log nor a longer reported one gives this replica a vote.
func (n *Node) isLearner() bool {
	return !n.getGroup().HasMember(n.config.Index) && !n.getReportedGroup().HasMember(n.config.Index)
}

func (n *Node) getOwnMask() uint32 { return 1 << n.config.Index }

// getAdmittedMask returns the replicas with which this one exchanges messages, and itself.
func (n *Node) getAdmittedMask() uint32 { return (1<<n.config.Count - 1) &^ n.config.RemovedMask }

func (n *Node) isAdmitted(replica int) bool { return hasReplica(n.getAdmittedMask(), replica) }

// selectPeers returns the replicas, this one included, for which isSelected is true.
func (n *Node) selectPeers(isSelected func(*peer) bool) (replicas uint32) {
	for replica := range n.peers {
		if isSelected(&n.peers[replica]) {
			replicas |= 1 << replica
		}
	}
	return replicas
}
