package fleet

import (
	"net/netip"

	"fenmark.example/fenmark/internal/grid"
)

// controllersPerShard trades the cost of wake-ups, which more processes raise,
// against the load on each (journal/field-processes.md).
const controllersPerShard = 8000

// layout assigns every device of the utility to a process. Every host computes the same one.
type layout struct {
	shards []shard
	groups []group
	// groupOfFeeder indexes groups; shardOfSwitch and shardOfSubstation index shards.
	groupOfFeeder     []int32
	shardOfSwitch     []int32
	shardOfSubstation []int32
}

// shard is the substations that share a radio process.
type shard struct {
	host    int
	address netip.AddrPort
}

// group is the feeders that share a feeder process.
type group struct {
	shard   int32
	address netip.AddrPort
	feeders []grid.FeederIndex
	// cabinets lists the switches that share a switch process and a controller process.
	cabinets [][]grid.SwitchIndex
}

func newLayout(model *grid.Model, hosts []Host, packed bool) *layout {
	l := &layout{
		groupOfFeeder:     make([]int32, len(model.Feeders)),
		shardOfSwitch:     make([]int32, len(model.Switches)),
		shardOfSubstation: make([]int32, len(model.Substations)),
	}
	for hostIndex, host := range hosts {
		firstShard, firstGroup := len(l.shards), len(l.groups)
		shardCount := 1 + countControllers(model, host.Substations)/controllersPerShard
		for _, substations := range PartitionSubstations(model, host.Substations, make([]int, shardCount)) {
			if len(substations) > 0 {
				l.addShard(model, shard{hostIndex, host.getAddress(len(l.shards) - firstShard)}, substations, packed)
			}
		}
		for index := firstGroup; index < len(l.groups); index++ {
			l.groups[index].address = host.getAddress(index - firstGroup)
		}
	}
	return l
}

func countControllers(model *grid.Model, substations []grid.SubstationIndex) (count int) {
	for _, substation := range substations {
		for _, sw := range model.Substations[substation].Switches {
			if model.Switches[sw].Remote {
				count++
			}
		}
	}
	return count
}

func (h *Host) getAddress(portOffset int) netip.AddrPort {
	if h.BasePort == 0 {
		return netip.AddrPortFrom(h.Address, 0)
	}
	return netip.AddrPortFrom(h.Address, uint16(h.BasePort+portOffset))
}

func (l *layout) addShard(model *grid.Model, s shard, substations []grid.SubstationIndex, packed bool) {
	shardIndex, firstGroup := int32(len(l.shards)), len(l.groups)
	l.shards = append(l.shards, s)
	for _, substation := range substations {
		l.shardOfSubstation[substation] = shardIndex
		for _, source := range model.Substations[substation].Sources {
			for _, feeder := range model.Sources[source].Feeders {
				if !packed || len(l.groups) == firstGroup {
					l.groups = append(l.groups, group{shard: shardIndex})
				}
				l.addFeeder(model, feeder, packed)
			}
		}
	}
}

// addFeeder adds a feeder and its switches to the last group.
func (l *layout) addFeeder(model *grid.Model, feeder grid.FeederIndex, packed bool) {
	l.groupOfFeeder[feeder] = int32(len(l.groups) - 1)
	g := &l.groups[len(l.groups)-1]
	g.feeders = append(g.feeders, feeder)
	for _, index := range model.Feeders[feeder].Switches {
		l.shardOfSwitch[index] = g.shard
		if !packed || len(g.cabinets) == 0 {
			g.cabinets = append(g.cabinets, nil)
		}
		last := &g.cabinets[len(g.cabinets)-1]
		*last = append(*last, index)
	}
}

// countProcesses returns the number of processes on a host, at most.
func (l *layout) countProcesses(host int) (count int) {
	for _, s := range l.shards {
		if s.host == host {
			count++
		}
	}
	for _, g := range l.groups {
		if l.shards[g.shard].host == host {
			count += 1 + 2*len(g.cabinets)
		}
	}
	return count
}
