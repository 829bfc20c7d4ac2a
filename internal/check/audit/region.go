package audit

import (
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// group is a set of dead segments that inoperable switches join, so that they
// can only be energized together.
type group struct {
	index    int // in region.groups
	segments []grid.SegmentIndex
	// obstacle is why no path may include the group, or "".
	obstacle string
	// exits are the switches on its boundary that automation may move.
	exits []exit
	// isPartial: segments holds only a part of the group, which has an obstacle by itself.
	isPartial bool
}

type exit struct {
	index  grid.SwitchIndex
	beyond grid.SegmentIndex
	// next is the group of beyond, or nil if that is live or has an obstacle.
	next *group
}

// region holds the groups that a path through one dead segment could include, and those that border them.
type region struct {
	*replay
	groups  []*group
	groupOf map[grid.SegmentIndex]*group
	// subscription covers all that the region's evaluation has read.
	subscription *subscription
	// The searches for undecidability share the result of each path, by its switches, and the other histories.
	alternatives map[grid.SegmentIndex][]*alternative
	rejections   map[string]*rejection
}

func newRegion(r *replay, start grid.SegmentIndex, subscribed *subscription) *region {
	s := &region{replay: r, groupOf: map[grid.SegmentIndex]*group{}, subscription: subscribed}
	s.rejections, s.alternatives = map[string]*rejection{}, map[grid.SegmentIndex][]*alternative{}
	s.addGroup(start)
	for i := 0; i < len(s.groups); i++ {
		if s.groups[i].obstacle != "" {
			continue
		}
		for j, e := range s.groups[i].exits {
			if r.segments[e.beyond].live || r.isSourceSegment(e.beyond) {
				continue
			}
			if s.groupOf[e.beyond] == nil {
				s.addGroup(e.beyond)
			}
			if next := s.groupOf[e.beyond]; next.obstacle == "" {
				s.groups[i].exits[j].next = next
			}
		}
	}
	return s
}

// isFixedClosed reports whether the switch is, or counts as, closed and cannot be opened.
func (r *replay) isFixedClosed(index grid.SwitchIndex) bool {
	return r.switches[index].inDoubt || (r.switches[index].closed && !r.isOperable(index))
}

func (s *region) addGroup(start grid.SegmentIndex) {
	for limit := s.getSegmentLimit(minPartialGroupSize); ; limit *= 2 {
		if g := s.buildGroup(start, limit); !g.isPartial || g.obstacle != "" {
			s.groups = append(s.groups, g)
			return
		}
	}
}

// buildGroup returns the group of start. Once it has limit segments, it crosses no further switch with a controller.
func (s *region) buildGroup(start grid.SegmentIndex, limit int) *group {
	var uncrossed []grid.SwitchIndex
	count := 1
	g := &group{index: len(s.groups)}
	g.segments = s.collectSegments(start, func(index grid.SwitchIndex, next grid.SegmentIndex) bool {
		if s.segments[next].live || !s.isFixedClosed(index) {
			return false
		}
		if count >= limit && s.model.Switches[index].Remote {
			uncrossed = append(uncrossed, index)
			return false
		}
		count++
		return true
	})
	g.isPartial = len(uncrossed) > 0
	var joining []grid.SwitchIndex
	for _, segment := range g.segments {
		s.groupOf[segment] = g
		s.watchers.subscribe(s.subscription, watchKey{topicSegment, int32(segment)})
		if g.obstacle == "" {
			g.obstacle = s.findObstacle(segment)
		}
		for _, index := range s.model.Segments[segment].Switches {
			beyond := s.model.Switches[index].Across(segment)
			s.watchers.subscribe(s.subscription, watchKey{topicSegment, int32(beyond)})
			if slices.Contains(uncrossed, index) {
				continue
			}
			if s.isOperable(index) && !s.isHeld(s.switches[index].hold) {
				g.exits = append(g.exits, exit{index: index, beyond: beyond})
			} else if s.isFixedClosed(index) && beyond == segment {
				joining = appendUnique(joining, index)
			} else if s.isFixedClosed(index) && s.groupOf[beyond] != g { // Otherwise beyond has listed it.
				joining = append(joining, index)
			}
		}
	}
	// A tree has one switch fewer than it has segments. Any other leads to a live segment or forms a loop.
	if g.obstacle == "" && len(joining) >= len(g.segments) {
		i := max(0, slices.IndexFunc(joining, func(index grid.SwitchIndex) bool { return !s.switches[index].closed }))
		g.obstacle = fmt.Sprintf("inoperable switch %q counts as closed, so another close would form a loop", s.model.Switches[joining[i]].ID)
	}
	return g
}
