package importer

import "slices"

const (
	// maxMediumVoltageKV and maxLowVoltageKV separate the three voltage classes.
	maxMediumVoltageKV = 52
	maxLowVoltageKV    = 1
)

// findSources turns each slack into a source, or else the transformers below it.
func (c *circuit) findSources() {
	if len(c.slacks) == 0 {
		c.problems.Addf("no slack bus or external grid is in service, so nothing supplies the network")
	}
	for _, s := range c.slacks {
		if c.buses[s.bus].isUpstream || c.buses[s.bus].source != nil {
			c.addNote("dropped: slacks that are connected to an earlier one, at buses", c.buses[s.bus].id)
			continue
		}
		c.descendFrom(&source{id: "source-" + c.buses[s.bus].id, bus: s.bus, voltagePU: s.voltagePU})
	}
	for _, s := range c.sources {
		c.fuseBusbar(s)
	}
	c.sources = slices.DeleteFunc(c.sources, func(s *source) bool { return c.buses[s.bus].isFused })
}

// descendFrom decides whether the feeders start at the voltage level of supply,
// or below the transformers of that level.
func (c *circuit) descendFrom(supply *source) {
	// The level is every bus that closed lines and couplers reach.
	level, pathImpedances := []int{supply.bus}, map[int]complex128{supply.bus: supply.impedance}
	type descent struct {
		transformer *branch
		from        int
	}
	var descents []descent
	hasLines, hasLoad, feedsMediumVoltage := false, false, false
	for next := 0; next < len(level); next++ {
		index := level[next]
		hasLoad = hasLoad || c.buses[index].load != 0
		for _, b := range c.buses[index].branches {
			other := b.getOppositeBus(index)
			if _, isVisited := pathImpedances[other]; isVisited || !b.isClosed() || c.buses[other].isUpstream {
				continue
			}
			if b.kind == transformerBranch {
				descents = append(descents, descent{b, index})
				feedsMediumVoltage = feedsMediumVoltage || c.buses[other].kv > maxLowVoltageKV && c.buses[other].kv < c.buses[index].kv
				continue
			}
			hasLines = hasLines || b.kind == lineBranch
			level, pathImpedances[other] = append(level, other), pathImpedances[index]+b.impedance
		}
	}
	isTransmission := c.buses[supply.bus].kv > maxMediumVoltageKV
	isAboveFeeders := feedsMediumVoltage && isTransmission || !hasLoad && !hasLines
	if len(descents) == 0 || !isAboveFeeders {
		c.addSource(supply)
		return
	}
	for _, index := range level {
		c.buses[index].isUpstream = true
	}
	if hasLines && len(descents) > 1 {
		c.addNote("assumed: each transformer sees the impedance of its own path from the slack, but no other transformer's load on it")
	}
	for _, d := range descents {
		below := d.transformer.getOppositeBus(d.from)
		if c.buses[below].isUpstream {
			c.addNote("dropped: transformers in parallel with another above the sources", d.transformer.id)
			continue
		}
		ratio, impedance := d.transformer.referTo(below)
		next := &source{
			id: d.transformer.id, bus: below, voltagePU: supply.voltagePU * ratio, ratingKVA: d.transformer.ratingKVA,
			impedance: pathImpedances[d.from]*complex(ratio*ratio, 0) + impedance,
		}
		// Core loss is rated at nominal voltage, and grows with its square.
		next.noLoadKW = d.transformer.noLoadKW * next.voltagePU * next.voltagePU
		if c.buses[below].kv > maxMediumVoltageKV {
			c.descendFrom(next)
		} else {
			c.addSource(next)
		}
	}
}

func (c *circuit) addSource(s *source) {
	if existing := c.buses[s.bus].source; existing != nil {
		c.mergeSources(existing, s)
		return
	}
	c.buses[s.bus].source = s
	c.sources = append(c.sources, s)
}

// mergeSources replaces target with the Thevenin equivalent of both in parallel.
func (c *circuit) mergeSources(target, other *source) {
	c.addNote("assumed: transformers in parallel form one source, merged into the first", other.id)
	if sum := target.impedance + other.impedance; sum != 0 {
		target.voltagePU += (other.voltagePU - target.voltagePU) * real(target.impedance/sum)
		target.impedance *= other.impedance / sum
	}
	if target.ratingKVA > 0 && other.ratingKVA > 0 {
		target.ratingKVA += other.ratingKVA
	} else {
		target.ratingKVA = 0
	}
	target.noLoadKW += other.noLoadKW
}

// fuseBusbar merges the busbar sections behind closed couplers into the
// source's bus. Otherwise one breaker would head all of their feeders.
func (c *circuit) fuseBusbar(s *source) {
	main := &c.buses[s.bus]
	for next := 0; next < len(main.branches) && !main.isFused; next++ {
		coupler := main.branches[next]
		index := coupler.getOppositeBus(s.bus)
		section := &c.buses[index]
		isFeederBay := section.source == nil && len(section.branches) <= 2 &&
			!slices.ContainsFunc(section.branches, func(b *branch) bool { return b != coupler && b.kind == couplerBranch })
		if coupler.kind != couplerBranch || !coupler.isClosed() || index == s.bus || isFeederBay {
			continue
		}
		c.addNote("assumed: busbar sections behind closed couplers are part of their source's bus", section.id)
		if section.source != nil {
			c.mergeSources(s, section.source)
		}
		main.load, main.generation = main.load+section.load, main.generation+section.generation
		main.capacitorKVAR += section.capacitorKVAR
		for _, b := range section.branches {
			for side := range b.ends {
				if b.ends[side] == index {
					b.ends[side] = s.bus
				}
			}
		}
		main.branches = append(main.branches, section.branches...)
		section.isFused, section.source, section.branches = true, nil, nil
	}
}

// traceSupply gives each bus its source and parent, breadth first from all sources.
func (c *circuit) traceSupply(opensLoops bool) {
	var queue []int
	for _, s := range c.sources {
		queue = append(queue, s.bus)
	}
	visited := map[*branch]bool{}
	for next := 0; next < len(queue); next++ {
		parent := &c.buses[queue[next]]
		for _, b := range parent.branches {
			index := b.getOppositeBus(queue[next])
			child := &c.buses[index]
			if visited[b] || !b.isClosed() || child == parent || child.isUpstream {
				continue
			}
			visited[b] = true
			switch {
			case child.source == nil:
				child.source, child.parent = parent.source, b
				parent.source.noLoadKW += b.noLoadKW
				queue = append(queue, index)
			case opensLoops:
				b.inService = false
				c.addNote("assumed: branches that closed a loop are open", b.id)
			default:
				c.problems.Addf("%s: closes a loop or joins two sources, between buses %s and %s; open a branch in the file, or pass --open-loops", b.id, parent.id, child.id)
			}
		}
	}
}
