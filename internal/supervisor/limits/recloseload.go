package limits

import "fenmark.example/fenmark/internal/grid"

// maxUniformRecloseFactor is the highest cold load of a reclose that every segment gets, wherever it is. That is
// within the 2% that promise 6 spares, and saves a walk in each check, which takes 1.2% of a simulated storm's CPU.
const maxUniformRecloseFactor = 1.015

// recloseState is a State in which each segment has the cold load of a reclose of the devices on its supply path.
type recloseState struct {
	State
	// factors holds the highest GetRecloseFactor on the path of each supplied segment.
	factors map[grid.SegmentIndex]float64
	// uniformFactor replaces factors, unless it is 0.
	uniformFactor float64
	sourceSegment grid.SegmentIndex
}

func (s *recloseState) LoadScale(segment grid.SegmentIndex) float64 {
	scale, factor := s.State.LoadScale(segment), s.uniformFactor
	if factor == 0 {
		factor = s.factors[segment]
	}
	if factor > 1 && scale > 0 && segment != s.sourceSegment {
		return max(scale, s.WarmScale(segment)*factor)
	}
	return scale
}

// addRecloseLoad returns s with the cold load of the recloses in the scope. It is valid until the next call.
func (c *Checker) addRecloseLoad(s State, in scope) State {
	highest, source := s.GetRecloseFactor(grid.None), &c.model.Sources[in.source]
	if highest == 1 {
		return s
	}
	c.reclosed.State, c.reclosed.uniformFactor, c.reclosed.sourceSegment = s, highest, source.Segment
	if highest <= maxUniformRecloseFactor {
		return &c.reclosed
	}
	c.reclosed.uniformFactor = 0
	clear(c.reclosed.factors)
	for _, feeder := range source.Feeders {
		if in.feeder == grid.None || in.feeder == feeder {
			c.spreadRecloseFactor(c.model.Feeders[feeder].Breaker, source.Segment, 1)
		}
	}
	return &c.reclosed
}

// spreadRecloseFactor sets the factors behind sw, whose side supply has factor. In a loop, the highest one counts.
func (c *Checker) spreadRecloseFactor(sw grid.SwitchIndex, supply grid.SegmentIndex, factor float64) {
	s, device := &c.reclosed, &c.model.Switches[sw]
	segment := device.Across(supply)
	if c.model.Segments[segment].Source != grid.None || !s.IsClosed(sw) {
		return
	}
	if device.HasReclosing() {
		factor = max(factor, s.GetRecloseFactor(sw))
	}
	if factor <= s.factors[segment] {
		return
	}
	s.factors[segment] = factor
	for _, next := range c.model.Segments[segment].Switches {
		if next != sw {
			c.spreadRecloseFactor(next, segment, factor)
		}
	}
}
