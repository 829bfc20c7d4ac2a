package audit

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// tag is one tag on a segment. Its interval is the schedule of its event, or that of its records if it has no event.
type tag struct {
	interval
	bus        string
	segment    grid.SegmentIndex
	isLiveLine bool
	// confirmation and release are its records, or nil.
	confirmation, release *trace.Record

	// The replay sets the following.
	isConfirmed bool
	// neighbours holds the switches of its normal feeder, and of all that closed switches joined to it at its request.
	neighbours []grid.SwitchIndex
	// beyondTies holds the switches of the feeders that a crew's close of a tie could then have added to its supply.
	beyondTies []grid.SwitchIndex
	// devices holds those with reclose_s that could energize it at some time while it was confirmed.
	devices []grid.SwitchIndex
}

func (t *timeline) addTag(d *runData, bus string, isLiveLine bool, period interval) *tag {
	added := &tag{interval: period, bus: bus, segment: d.model.GetSegmentOfBus(bus), isLiveLine: isLiveLine}
	t.tags, t.tagsBySegment[added.segment] = append(t.tags, added), append(t.tagsBySegment[added.segment], added)
	return added
}

// addTags gives each confirmation to the oldest tag that lacks one, and each release to the tag that ends first.
func (t *timeline) addTags(d *runData) {
	t.tagsBySegment = map[grid.SegmentIndex][]*tag{}
	for index := range d.scenario.Events {
		if event := &d.scenario.Events[index]; event.Type == scenario.Tag && t.eventStarts[index] != forever {
			t.addTag(d, event.Bus, event.Kind == scenario.TagLiveLine, t.getScheduledInterval(index, event))
		}
	}
	for i := range d.records {
		record := &d.records[i]
		if record.Type != trace.TypeTagConfirmed && record.Type != trace.TypeTagReleased {
			continue
		}
		var requested, confirmed *tag
		for _, candidate := range t.tagsBySegment[d.model.GetSegmentOfBus(record.Bus)] {
			switch {
			case candidate.bus != record.Bus, candidate.isLiveLine != record.LiveLine, candidate.release != nil:
			case candidate.confirmation != nil:
				if confirmed == nil || candidate.end < confirmed.end {
					confirmed = candidate
				}
			case candidate.start <= record.T && record.T <= candidate.end+maxEventLateness:
				if requested == nil || candidate.start < requested.start {
					requested = candidate
				}
			}
		}
		switch {
		case record.Type == trace.TypeTagConfirmed && requested == nil:
			t.addTag(d, record.Bus, record.LiveLine, interval{record.T, record.T}).confirmation = record
		case record.Type == trace.TypeTagConfirmed:
			requested.confirmation = record
		case confirmed != nil:
			confirmed.release = record
		}
	}
}

func (r *replay) scheduleTags() {
	for _, g := range r.timeline.tags {
		r.setTimer(g.start, func() {
			g.neighbours = r.listNeighbours(g.segment)
			g.beyondTies = r.listSwitchesBeyondTies(g)
			r.notifyTag(g)
		})
		r.setTimer(g.end, func() { r.notifyTag(g) })
	}
}

// listNeighbours returns the switches of the segment's normal feeder, and of all that closed switches join to it.
func (r *replay) listNeighbours(segment grid.SegmentIndex) (switches []grid.SwitchIndex) {
	segments := append(r.collectComponent(segment, &variant{}), segment)
	if feeder := r.model.Segments[segment].Feeder; feeder != grid.None {
		segments = append(segments, r.model.Feeders[feeder].Segments...)
	}
	for _, member := range segments {
		switches = append(switches, r.model.Segments[member].Switches...)
	}
	slices.Sort(switches)
	return slices.Compact(switches)
}

// listSwitchesBeyondTies returns the neighbours of both sides of each open switch among those of g. A
// do-not-energize tag has them only if it has supply.
func (r *replay) listSwitchesBeyondTies(g *tag) (switches []grid.SwitchIndex) {
	for _, index := range g.neighbours {
		device := &r.model.Switches[index]
		if !r.hasReclosing || r.switches[index].closed || !g.isLiveLine && !r.segments[g.segment].live {
			continue
		}
		for _, side := range device.Segments {
			if !r.isSourceSegment(side) && r.segments[side].live {
				switches = append(switches, r.listNeighbours(side)...)
			}
		}
	}
	slices.Sort(switches)
	return slices.Compact(switches)
}

func (r *replay) notifyTag(g *tag) {
	r.notifySegment(g.segment)
	if r.hasFuses {
		for _, segment := range r.listTaggedZone(g, &variant{}, -forever) {
			r.notifySegment(segment)
		}
	}
}

// handleTagRecord follows a confirmation or a release.
func (r *replay) handleTagRecord(record *trace.Record) {
	for _, g := range r.timeline.tagsBySegment[r.model.GetSegmentOfBus(record.Bus)] {
		if g.confirmation != record && g.release != record {
			continue
		}
		r.notifyTag(g)
		if g.isConfirmed = g.confirmation == record; g.isConfirmed {
			r.checkRecloseBlocks(g, "it was confirmed")
			r.checkSeparationFromLostSource(g)
		}
	}
}

func isConfirmed(g *tag) bool { return g.isConfirmed }

// isInForce reports a tag that is confirmed, or has been requested and not yet released.
func (r *replay) isInForce(g *tag) bool { return g.isConfirmed || g.start <= r.now && r.now < g.end }

func (r *replay) isTagged(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(r.timeline.tagsBySegment[segment], r.isInForce)
}

func (r *replay) hasConfirmedTag(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(r.timeline.tagsBySegment[segment], isConfirmed)
}

// listTaggedZone returns the segments that a tag blocks in the state v. An open fuse bounds
// them only if it lies above the tag and was open at time attestedAt, so that the crew has attested it.
func (r *replay) listTaggedZone(g *tag, v *variant, attestedAt time.Duration) []grid.SegmentIndex {
	return r.collectSegments(g.segment, func(index grid.SwitchIndex, next grid.SegmentIndex) bool {
		device, state := &r.model.Switches[index], &r.switches[index]
		isAttested := r.segments[device.Across(next)].parent == index && state.movedAt <= attestedAt
		return !device.Remote && (r.isClosedIn(v, index) || r.isFuse(index) && !state.closed && !isAttested)
	})
}

// listBlockingTags returns the tags that accepts takes, on segments or across an open fuse in one of their zones.
// A crew may have attested a fuse that opened up to lateness after the tag's schedule.
func (r *replay) listBlockingTags(
	segments []grid.SegmentIndex, v *variant, lateness time.Duration, accepts func(*tag) bool,
) (tags []*tag) {
	if len(r.timeline.tags) == 0 {
		return nil
	}
	isOpenFuse := func(index grid.SwitchIndex) bool { return r.isFuse(index) && !r.switches[index].closed }
	for _, segment := range segments {
		members := []grid.SegmentIndex{segment}
		if r.hasFuses && slices.ContainsFunc(r.model.Segments[segment].Switches, isOpenFuse) {
			members = r.listZone(segment, func(index grid.SwitchIndex) bool {
				return r.isClosedIn(v, index) || isOpenFuse(index)
			})
		}
		for _, member := range members {
			for _, g := range r.timeline.tagsBySegment[member] {
				if accepts(g) &&
					(member == segment || slices.Contains(r.listTaggedZone(g, v, g.start+lateness), segment)) {
					tags = appendUnique(tags, g)
				}
			}
		}
	}
	return tags
}

// listConfirmedTags returns the confirmed tags that certainly block one of segments in the state v.
func (r *replay) listConfirmedTags(segments []grid.SegmentIndex, v *variant) []*tag {
	return r.listBlockingTags(segments, v, maxEventLateness, isConfirmed)
}

// findTagHazard returns how the attempt, which reaches segments in the state v, breaks a tag, or nil.
// An operator's own close may energize a segment under a live_line tag.
func (r *replay) findTagHazard(a attempt, segments []grid.SegmentIndex, v *variant) *hazard {
	tagged := slices.DeleteFunc(slices.Clone(v.addedTags), func(segment grid.SegmentIndex) bool {
		return !slices.Contains(segments, segment)
	})
	for _, g := range r.listConfirmedTags(segments, v) {
		if !g.isLiveLine || !a.isRequested || a.isProbe {
			tagged = append(tagged, g.segment)
		}
	}
	if len(tagged) == 0 {
		return nil
	}
	switchID, id, verb := r.model.Switches[a.index].ID, r.model.SegmentID(tagged[0]), "energized"
	if a.isTest {
		verb = "tested"
	}
	if !slices.Contains(segments, tagged[0]) {
		return newHazard([]string{switchID, id},
			"switch %q %s the zone of segment %q, which is under a confirmed tag with no attested fuse", switchID,
			verb, id)
	}
	return newHazard([]string{switchID, id}, "switch %q %s segment %q, which is under a confirmed tag", switchID,
		verb, id)
}

// checkSeparationFromLostSource checks the confirmation of a tag on a segment that has lost its source. A tag that
// was requested before the loss is exempt until the source's breakers have had contactTime to report it.
func (r *replay) checkSeparationFromLostSource(g *tag) {
	if g.isLiveLine || r.segments[g.segment].live || r.isSourceSegment(g.segment) {
		return
	}
	r.reportTagHazard(g, func(v *variant) *hazard {
		index := r.findSourceIn(v, g.segment)
		if index == grid.None {
			return nil
		}
		source := &r.model.Sources[index]
		o := r.segments[source.Segment].outage
		if o == nil || o.start > g.start && slices.ContainsFunc(source.Feeders, func(feeder grid.FeederIndex) bool {
			return r.now <= r.timeline.findContactEnd(r.model.Feeders[feeder].Breaker, o.start)
		}) {
			return nil
		}
		return newHazard([]string{g.bus, source.ID},
			"the tag on bus %q was confirmed with no open switch between it and the lost source %q", g.bus, source.ID)
	})
}

// reportTagHazard is reportHazard for a decision about the tag g that takes effect now.
func (r *replay) reportTagHazard(g *tag, find func(*variant) *hazard) {
	h := find(&variant{})
	if h != nil && !r.isExempt(r.now-r.getCommandLifetime(r.model.Segments[g.segment].Switches[0]), find) {
		r.summary.addViolation(CloseOntoFault, r.now, h.elements, "%s", h.message)
	}
}

// listSupplySegments returns a live segment and those between it and its source, nearest first, the source's last.
func (r *replay) listSupplySegments(segment grid.SegmentIndex) []grid.SegmentIndex {
	segments := []grid.SegmentIndex{segment}
	for _, index := range r.listSupplyPath(segment) {
		segment = r.model.Switches[index].Across(segment)
		segments = append(segments, segment)
	}
	return segments
}

// isSuppliedThroughTag reports whether a path that begins on a live segment would draw its supply through a tag.
func (s *region) isSuppliedThroughTag(live grid.SegmentIndex) bool {
	tags := s.timeline.tagsBySegment
	if len(tags) == 0 {
		return false
	}
	supply := s.listSupplySegments(live)
	for _, segment := range supply {
		if _, isEverTagged := tags[segment]; isEverTagged {
			s.watchers.subscribe(s.subscription, watchKey{topicSegment, int32(segment)})
		}
	}
	return slices.ContainsFunc(supply, s.isTagged)
}

// checkSupplyOfClose checks that an automatic close, or its line test, draws no supply through a confirmed tag.
func (r *replay) checkSupplyOfClose(index grid.SwitchIndex, record *trace.Record) {
	target := r.findTarget(index)
	if target == grid.None || len(r.timeline.tags) == 0 {
		return
	}
	live := r.model.Switches[index].Across(target)
	r.reportHazard(CloseOntoFault, index, record, func(v *variant) *hazard {
		isSupplied := !slices.ContainsFunc(r.listSupplyPath(live), func(other grid.SwitchIndex) bool {
			return !r.isClosedIn(v, other)
		})
		supply := r.listSupplySegments(live)
		i := slices.IndexFunc(supply, r.hasConfirmedTag)
		if i < 0 || !isSupplied {
			return nil
		}
		id := r.model.SegmentID(supply[i])
		return newHazard([]string{record.Switch, id},
			"switch %q drew its supply through segment %q, which is under a confirmed tag", record.Switch, id)
	})
}
