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
		if !c.buses[s.bus].isUpstream && c.buses[s.bus].source == nil {
			c.descendFrom(&source{id: "source-" + c.buses[s.bus].id, bus: s.bus, voltagePU: s.voltagePU})
		}
	}
	for _, s := range c.sources {
		// With the transformers merged first, a coupler below them all is in series with their source.
		c.fuseBusbar(s, func(index int) bool { return c.isCoupledToSource(index, map[int]bool{s.bus: true}) })
		c.fuseBusbar(s, func(int) bool { return true })
	}
	c.sources = slices.DeleteFunc(c.sources, func(s *source) bool { return c.buses[s.bus].isFused })
}

// descent is a transformer that leaves a voltage level at the bus from.
type descent struct {
	transformer *branch
	from        int
}

// descendFrom decides whether the feeders start at the voltage level of supply,
// or below the transformers of that level.
func (c *circuit) descendFrom(supply *source) {
	// The level is every bus that closed lines and couplers reach.
	level, isVisited := []int{supply.bus}, map[int]bool{supply.bus: true}
	var descents []descent
	hasLines, hasLoad, feedsMediumVoltage := false, false, false
	for next := 0; next < len(level); next++ {
		index := level[next]
		hasLoad = hasLoad || c.buses[index].load != 0
		for _, b := range c.buses[index].branches {
			other := b.getOppositeBus(index)
			far := &c.buses[other]
			isStandby := b.inService && far.kv < c.buses[index].kv && far.kv <= maxMediumVoltageKV
			switch {
			case isVisited[other] || far.isUpstream:
			case b.kind == transformerBranch && (b.isClosed() || isStandby):
				descents = append(descents, descent{b, index})
				feedsMediumVoltage = feedsMediumVoltage || far.isStar || far.kv > maxLowVoltageKV && far.kv < c.buses[index].kv
			case b.isClosed():
				hasLines = hasLines || b.kind == lineBranch
				level, isVisited[other] = append(level, other), true
			}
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
	for _, d := range descents {
		c.limitTransformer(d)
	}
	if c.buses[supply.bus].isStar {
		c.shareRating(supply.ratingKVA, descents)
	}
	for _, d := range descents {
		if !d.transformer.isClosed() {
			c.addStandbyBus(d)
		}
		below := d.transformer.getOppositeBus(d.from)
		_, impedance := d.transformer.referTo(below)
		switch next := (&source{id: d.transformer.id, bus: below, impedance: impedance, ratingKVA: d.transformer.ratingKVA}); {
		case c.buses[below].isUpstream:
		case c.buses[below].kv > maxMediumVoltageKV || c.buses[below].isStar:
			c.descendFrom(next)
		default:
			c.addSource(next)
		}
	}
}

// shareRating lowers the ratings of the loaded secondary windings in proportion, until their sum is within primaryKVA.
func (c *circuit) shareRating(primaryKVA float64, windings []descent) {
	totalKVA := 0.0
	for _, d := range windings {
		if below := &c.buses[d.transformer.getOppositeBus(d.from)]; len(below.branches) > 1 || below.load != 0 {
			totalKVA += d.transformer.ratingKVA
		}
	}
	if totalKVA <= primaryKVA {
		return
	}
	for _, d := range windings {
		d.transformer.ratingKVA *= primaryKVA / totalKVA
		c.addNote("assumed: secondary windings have fixed shares of their primary winding's rating", d.transformer.id)
	}
}

// addStandbyBus closes an open transformer onto an added bus, and joins that bus to the original one by an open switch.
func (c *circuit) addStandbyBus(d descent) {
	b := d.transformer
	side := 1 - slices.Index(b.ends[:], d.from)
	original := c.buses[b.ends[side]]
	id := b.id + sideSuffixes[side]
	if !slices.ContainsFunc(b.switches[:], func(s *fileSwitch) bool { return s == nil || s.isClosed }) {
		b.noLoadKW, b.susceptance = 0, 0 // Open at both ends, it draws nothing in the file.
	}
	device := b.switches[side]
	if device == nil || device.isClosed {
		device = b.switches[1-side]
		device.ratingA *= c.buses[d.from].kv / original.kv
	}
	c.buses[b.ends[side]].branches = slices.DeleteFunc(original.branches, func(other *branch) bool { return other == b })
	b.ends[side], b.switches = len(c.buses), [2]*fileSwitch{}
	c.addBus(bus{id: id, kv: original.kv, inService: true, position: original.position, branches: []*branch{b}})
	c.addBranch(&branch{id: device.id, kind: couplerBranch, inService: true, ratio: 1, switches: [2]*fileSwitch{device}}, id, original.id)
	c.addNote("assumed: standby transformers are energized sources behind a normally open breaker", b.id)
}

func (c *circuit) addSource(s *source) {
	if existing := c.buses[s.bus].source; existing != nil {
		c.mergeSources(existing, s)
		return
	}
	c.buses[s.bus].source = s
	c.sources = append(c.sources, s)
}

// mergeSources gives target the impedance and the rating of both in parallel.
func (c *circuit) mergeSources(target, other *source) {
	c.addNote("assumed: transformers in parallel form one source, merged into the first", other.id)
	combined := combineInParallel(rated{target.impedance, target.ratingKVA}, rated{other.impedance, other.ratingKVA})
	target.impedance, target.ratingKVA = combined.impedance, combined.rating
}

// fuseBusbar merges the busbar sections behind closed couplers that isSelected accepts into the
// source's bus. Otherwise one breaker would head all of their feeders.
func (c *circuit) fuseBusbar(s *source, isSelected func(index int) bool) {
	main := &c.buses[s.bus]
	for next := 0; next < len(main.branches) && !main.isFused; next++ {
		coupler := main.branches[next]
		index := coupler.getOppositeBus(s.bus)
		section := &c.buses[index]
		if index == s.bus || !c.leadsToSection(coupler, index) || !isSelected(index) {
			continue
		}
		c.addNote("assumed: busbar sections behind closed couplers are part of their source's bus", section.id)
		c.keepCouplerRating(s, coupler)
		if section.source != nil {
			c.mergeSources(s, section.source)
		}
		main.load, main.generation = main.load+section.load, main.generation+section.generation
		main.currentLoad, main.impedanceLoad = main.currentLoad+section.currentLoad, main.impedanceLoad+section.impedanceLoad
		main.capacitorKVAR, main.setpointPU = main.capacitorKVAR+section.capacitorKVAR, max(main.setpointPU, section.setpointPU)
		for i := range c.slacks {
			if c.slacks[i].bus == index {
				c.slacks[i].bus = s.bus
			}
		}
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

// leadsToSection reports that b is a closed coupler, and that its bus index is a busbar section.
func (c *circuit) leadsToSection(b *branch, index int) bool {
	return b.kind == couplerBranch && b.isClosed() && b.impedance == 0 && !c.isFeederBay(index, b)
}

// isFeederBay reports that, beyond coupler, a bus has at most one line or transformer, or several that are closed in parallel.
func (c *circuit) isFeederBay(index int, coupler *branch) bool {
	outgoing := c.listOtherBranches(index, coupler, func(*branch) bool { return true })
	return c.buses[index].source == nil && !slices.ContainsFunc(outgoing, func(b *branch) bool {
		return b.kind == couplerBranch || len(outgoing) > 1 && (!b.isClosed() || b.getOppositeBus(index) != outgoing[0].getOppositeBus(index))
	})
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
