package contact

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
)

// treeNode is the position of a controller in the tree over which its feeder gathers messages.
type treeNode struct {
	parent, root grid.SwitchIndex
	depth        int
	children     []grid.SwitchIndex
}

// buildTrees makes each switch the child of the one that normally supplies it, if the two are peers.
func buildTrees(model *grid.Model) []treeNode {
	nodes := make([]treeNode, len(model.Switches))
	for sw := range nodes {
		nodes[sw] = treeNode{parent: grid.None, root: grid.SwitchIndex(sw)}
	}
	var addChildren func(parent grid.SwitchIndex, segment grid.SegmentIndex)
	addChildren = func(parent grid.SwitchIndex, segment grid.SegmentIndex) {
		boundary := model.Segments[segment].Switches
		for _, sw := range boundary {
			device := &model.Switches[sw]
			if sw == parent || device.NormallyOpen && device.Segments[grid.From] != segment {
				continue
			}
			if device.Remote && model.Switches[parent].Remote && len(boundary) <= maxGrantPeers+1 && nodes[parent].depth < fieldlink.MaxGatherDepth {
				nodes[sw] = treeNode{parent: parent, root: nodes[parent].root, depth: nodes[parent].depth + 1}
				nodes[parent].children = append(nodes[parent].children, sw)
			}
			if !device.NormallyOpen {
				addChildren(sw, device.Across(segment))
			}
		}
	}
	for _, feeder := range model.Feeders {
		addChildren(feeder.Breaker, feeder.Segments[0])
	}
	return nodes
}

func (m *Manager) buildGrantTree(sw grid.SwitchIndex) *fieldpb.Tree {
	if !fieldlink.IsGathered(-1) {
		return nil
	}
	node := &m.trees[sw]
	tree := &fieldpb.Tree{Root: m.Field.GetPeer(sw, node.root).Address, Depth: uint32(node.depth)}
	if node.parent != grid.None {
		tree.Parent = m.Field.GetPeer(sw, node.parent).Address
	}
	for _, child := range node.children {
		tree.Children = append(tree.Children, m.Field.GetPeer(sw, child).Address)
	}
	return tree
}

// BundledMessage is one of the messages to a tree that share a datagram.
type BundledMessage struct {
	fieldlink.Downlink
	Switch grid.SwitchIndex
}

func isBundled(p priority) bool {
	if p == priorityCommand || p == priorityUrgentPoll {
		return fieldlink.IsGathered(fieldlink.GatherCommands)
	}
	return (p == priorityAnswer || p == priorityUrgentAnswer) && fieldlink.IsGathered(fieldlink.GatherAnswers)
}

// sendTreeMessages sends the message to sw, which had the priority p, in one bundle with those that are queued for its tree.
func (m *Manager) sendTreeMessages(s *shard, sw grid.SwitchIndex, p priority) {
	collector := m.getCollector(sw)
	if s.isBundling = isBundled(p); !s.isBundling {
		m.sendMessage(sw)
		return
	}
	members := []grid.SwitchIndex{sw}
	for other := priorityCommand; other > priorityNone; other-- {
		for _, member := range collector.queues[other] {
			if c := &m.contacts[member]; isBundled(other) && c.priority == other && m.trees[member].root == m.trees[sw].root &&
				(c.attemptCount == 0 || other < priorityUrgentPoll) && len(members) < fieldlink.MaxBundleBytes/downlinkBytes {
				c.priority, members = priorityNone, append(members, member)
			}
		}
	}
	s.isBundling = len(members) > 1
	for _, member := range members {
		m.sendMessage(member)
	}
	if len(s.bundle) > 0 {
		collector.downlink.fullAt -= time.Duration((len(s.bundle)-1)*(fieldlink.TransportBytes+1)-forwardBytes) * collector.byteTime
		s.bundles = append(s.bundles, slices.Clone(s.bundle))
	}
	s.isBundling, s.bundle = false, s.bundle[:0]
}
