package grid

// buildTopology derives segments, feeders and the normal state, and checks the
// structural rules. Every reference is already resolved.
func (b *builder) buildTopology() {
	m := b.model
	for index := range m.Lines {
		for _, bus := range m.Lines[index].Buses {
			m.Buses[bus].Lines = append(m.Buses[bus].Lines, LineIndex(index))
		}
	}
	b.buildSegments()
	for index := range m.Switches {
		s := &m.Switches[index]
		for side, bus := range s.Buses {
			m.Buses[bus].Switches = append(m.Buses[bus].Switches, SwitchIndex(index))
			s.Segments[side] = m.Buses[bus].Segment
			if Side(side) == From || s.Segments[From] != s.Segments[To] {
				segment := &m.Segments[s.Segments[side]]
				segment.Switches = append(segment.Switches, SwitchIndex(index))
			}
		}
	}
	b.attachSources()
	b.attachFeeders()
	sourceOf := b.traceNormalState()
	if b.problems.Err() == nil {
		b.assignSwitches(sourceOf)
	}
}

func (b *builder) buildSegments() {
	m := b.model
	visited := make([]bool, len(m.Lines))
	for first := range m.Buses {
		if m.Buses[first].Segment != None {
			continue
		}
		index := SegmentIndex(len(m.Segments))
		segment := Segment{Buses: []BusIndex{BusIndex(first)}, Source: None, Feeder: None}
		m.Buses[first].Segment = index
		for next := 0; next < len(segment.Buses); next++ {
			bus := &m.Buses[segment.Buses[next]]
			segment.KW += bus.KW
			segment.KVAR += bus.KVAR
			segment.Weight += bus.KW * bus.Priority
			segment.Customers += bus.Customers
			for _, lineIndex := range bus.Lines {
				if visited[lineIndex] {
					continue
				}
				visited[lineIndex] = true
				line := &m.Lines[lineIndex]
				neighbor := line.Across(segment.Buses[next])
				if m.Buses[neighbor].Segment != None {
					b.problems.Addf("line %q: forms a loop of lines between buses %q and %q", line.ID, bus.ID, m.Buses[neighbor].ID)
					continue
				}
				m.Buses[neighbor].Segment = index
				segment.Buses = append(segment.Buses, neighbor)
			}
		}
		m.Segments = append(m.Segments, segment)
	}
}

func (b *builder) attachSources() {
	m := b.model
	for index := range m.Sources {
		source := &m.Sources[index]
		bus := &m.Buses[source.Bus]
		source.Segment = bus.Segment
		if other := m.Segments[bus.Segment].Source; other != None {
			b.problems.Addf("source %q: bus %q is already supplied by source %q", source.ID, bus.ID, m.Sources[other].ID)
			continue
		}
		m.Segments[bus.Segment].Source = SourceIndex(index)
		for _, line := range bus.Lines {
			b.problems.Addf("line %q: touches bus %q of source %q, which only breakers may touch", m.Lines[line].ID, bus.ID, source.ID)
		}
	}
}

// findAdjacentSource returns the source whose bus the switch touches, or None.
func (m *Model) findAdjacentSource(s *Switch) SourceIndex {
	for _, bus := range s.Buses {
		if source := m.Segments[m.Buses[bus].Segment].Source; source != None && m.Sources[source].Bus == bus {
			return source
		}
	}
	return None
}

// ListSwitchFeeders returns the feeder of each side of sw. On the side of a source, that is the feeder which sw heads.
// A feeder whose breaker is normally open has no segment, so only that side shows it.
func (m *Model) ListSwitchFeeders(sw SwitchIndex) (feeders [2]FeederIndex) {
	device := &m.Switches[sw]
	for side, segment := range device.Segments {
		if feeders[side] = m.Segments[segment].Feeder; feeders[side] == None {
			feeders[side] = device.Heads
		}
	}
	return feeders
}

func (b *builder) attachFeeders() {
	m := b.model
	for index := range m.Feeders {
		feeder := &m.Feeders[index]
		breaker := &m.Switches[feeder.Breaker]
		source := m.findAdjacentSource(breaker)
		switch {
		case breaker.Heads != None:
			b.problems.Addf("feeder %q: breaker %q already heads feeder %q", feeder.ID, breaker.ID, m.Feeders[breaker.Heads].ID)
		case source == None:
			b.problems.Addf("feeder %q: breaker %q does not touch a source's bus", feeder.ID, breaker.ID)
		default:
			breaker.Heads, feeder.Source = FeederIndex(index), source
			m.Sources[source].Feeders = append(m.Sources[source].Feeders, FeederIndex(index))
		}
	}
	for index := range m.Switches {
		s := &m.Switches[index]
		switch source := m.findAdjacentSource(s); {
		case source == None:
		case s.Kind != Breaker:
			b.problems.Addf("switch %q: kind is %v, but it touches the bus of source %q, which only breakers may touch", s.ID, s.Kind, m.Sources[source].ID)
		case s.Heads == None:
			b.problems.Addf("switch %q: breaker touches the bus of source %q, but no feeder names it", s.ID, m.Sources[source].ID)
		}
	}
}

// traceNormalState assigns segments to feeders, and returns each segment's source.
func (b *builder) traceNormalState() []SourceIndex {
	m := b.model
	sourceOf := make([]SourceIndex, len(m.Segments))
	var queue []SegmentIndex
	for index := range m.Segments {
		if sourceOf[index] = m.Segments[index].Source; sourceOf[index] != None {
			queue = append(queue, SegmentIndex(index))
		}
	}
	visited := make([]bool, len(m.Switches))
	for next := 0; next < len(queue); next++ {
		parent := queue[next]
		for _, switchIndex := range m.Segments[parent].Switches {
			s := &m.Switches[switchIndex]
			if s.NormallyOpen || visited[switchIndex] {
				continue
			}
			visited[switchIndex] = true
			child := s.Across(parent)
			if sourceOf[child] == sourceOf[parent] {
				b.problems.Addf("switch %q: is normally closed and forms a loop; one switch in each loop must be normally_open", s.ID)
				continue
			}
			if sourceOf[child] != None {
				b.problems.Addf("switch %q: is normally closed and joins sources %q and %q", s.ID, m.Sources[sourceOf[parent]].ID, m.Sources[sourceOf[child]].ID)
				continue
			}
			sourceOf[child] = sourceOf[parent]
			queue = append(queue, child)
			feeder := m.Segments[parent].Feeder
			if s.Heads != None {
				feeder = s.Heads
			}
			if m.Segments[child].Feeder = feeder; feeder != None {
				m.Feeders[feeder].Segments = append(m.Feeders[feeder].Segments, child)
			}
		}
	}
	for index, source := range sourceOf {
		if source == None {
			b.problems.Addf("bus %q: not supplied in the normal state (its segment has %d buses)", m.SegmentID(SegmentIndex(index)), len(m.Segments[index].Buses))
		}
	}
	return sourceOf
}

func (b *builder) assignSwitches(sourceOf []SourceIndex) {
	m := b.model
	for index := range m.Switches {
		s := &m.Switches[index]
		from, to := &m.Sources[sourceOf[s.Segments[From]]], &m.Sources[sourceOf[s.Segments[To]]]
		if from.KV != to.KV {
			b.problems.Addf("switch %q: ties source %q at %g kV to source %q at %g kV", s.ID, from.ID, from.KV, to.ID, to.KV)
		}
		s.Feeder, s.Substation = s.Heads, from.Substation
		if s.Heads == None {
			s.Feeder = m.Segments[s.Segments[From]].Feeder
		}
		m.Feeders[s.Feeder].Switches = append(m.Feeders[s.Feeder].Switches, SwitchIndex(index))
		m.Substations[s.Substation].Switches = append(m.Substations[s.Substation].Switches, SwitchIndex(index))
	}
}

// Across returns the bus at the other end of the line from bus.
func (l *Line) Across(bus BusIndex) BusIndex { return l.Buses[From] + l.Buses[To] - bus }

// AccumulateRatio takes the product of the ratios from the source to the line's supplied bus.
// It returns that product at the other bus, and at the line's impedance.
func (l *Line) AccumulateRatio(supplied BusIndex, ratio float64) (busRatio, impedanceRatio float64) {
	if l.Buses[From] == supplied {
		return ratio * l.Ratio, ratio * l.Ratio
	}
	return ratio / l.Ratio, ratio
}
