package audit

import (
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// maxLoadFlowsPerSearch bounds the enumeration of paths in a densely tied dead region.
const maxLoadFlowsPerSearch = 5000

// group is a set of dead segments that inoperable switches join, so that they
// can only be energized together.
type group struct {
	segments []grid.SegmentIndex
	// obstacle is why no path may include the group, or "".
	obstacle string
	// exits are the operable switches on its boundary.
	exits []exit
	// path is the first feasible path to the group, as switches from the live segment.
	path []grid.SwitchIndex
	// rejection is the limit that the last infeasible path to or toward the group broke.
	rejection string
	isOnPath  bool
}

type exit struct {
	index  grid.SwitchIndex
	beyond grid.SegmentIndex
}

func (g *group) describeBlocking() string {
	switch {
	case g.obstacle != "":
		return g.obstacle
	case g.path != nil:
		return ""
	case g.rejection != "":
		return "no path is within the limits: " + g.rejection
	}
	return "no path of healthy segments and operable switches is within the limits, or none exists"
}

// pathSearch finds, for each group of one dead region, a path from a live
// segment that could be switched in. It enumerates simple paths depth first,
// and extends only those within the limits.
type pathSearch struct {
	*replay
	groups  []*group
	groupOf map[grid.SegmentIndex]*group
	keys    []watchKey

	feeder         grid.FeederIndex
	pathGroups     []*group
	pathSwitches   []grid.SwitchIndex
	unreachedCount int
	loadFlowCount  int
}

// newPathSearch collects the groups that a path through start could include, and those that border them.
func newPathSearch(r *replay, start grid.SegmentIndex) *pathSearch {
	s := &pathSearch{replay: r, groupOf: map[grid.SegmentIndex]*group{}}
	s.addGroup(start)
	for i := 0; i < len(s.groups); i++ {
		if s.groups[i].obstacle != "" {
			continue
		}
		s.unreachedCount++
		for _, e := range s.groups[i].exits {
			if !r.segments[e.beyond].live && s.groupOf[e.beyond] == nil {
				s.addGroup(e.beyond)
			}
		}
	}
	return s
}

// isFixedClosed reports whether the switch is, or counts as, closed and cannot be opened.
func (r *replay) isFixedClosed(index grid.SwitchIndex) bool {
	return r.switches[index].inDoubt || (r.switches[index].closed && !r.isOperable(index))
}

func (s *pathSearch) addGroup(start grid.SegmentIndex) {
	g := &group{segments: s.collectSegments(start, func(index grid.SwitchIndex, next grid.SegmentIndex) bool {
		return !s.segments[next].live && s.isFixedClosed(index)
	})}
	s.groups = append(s.groups, g)
	var joining []grid.SwitchIndex
	for _, segment := range g.segments {
		s.groupOf[segment] = g
		s.keys = s.appendSegmentKey(s.keys, segment)
		if t := s.segments[segment].outage.trip; t != nil {
			for _, key := range t.keys {
				s.keys = appendUnique(s.keys, key)
			}
		}
		if g.obstacle == "" {
			g.obstacle = s.findObstacle(segment)
		}
		for _, index := range s.model.Segments[segment].Switches {
			beyond := s.model.Switches[index].Across(segment)
			s.keys = s.appendSegmentKey(s.keys, beyond)
			if s.isOperable(index) {
				g.exits = append(g.exits, exit{index, beyond})
			} else if s.isFixedClosed(index) {
				joining = appendUnique(joining, index)
			}
		}
	}
	// A tree has one switch fewer than it has segments. Any other leads to a live segment or forms a loop.
	if g.obstacle == "" && len(joining) >= len(g.segments) {
		i := max(0, slices.IndexFunc(joining, func(index grid.SwitchIndex) bool { return !s.switches[index].closed }))
		g.obstacle = fmt.Sprintf("inoperable switch %q counts as closed, so another close would form a loop", s.model.Switches[joining[i]].ID)
	}
}

func (s *pathSearch) findPaths() {
	for _, g := range s.groups {
		for _, e := range g.exits {
			if !s.segments[e.beyond].live {
				continue
			}
			if s.feeder = s.segments[e.beyond].supplier; s.feeder == grid.None {
				s.feeder = s.model.Switches[e.index].Heads
			}
			if !s.timeline.operations.notSupplying[s.feeder].contains(s.now) {
				s.extendPath(e.index, g)
			}
		}
	}
}

func (s *pathSearch) extendPath(through grid.SwitchIndex, g *group) {
	if g.obstacle != "" || g.isOnPath || s.unreachedCount == 0 || s.loadFlowCount >= maxLoadFlowsPerSearch {
		return
	}
	g.isOnPath = true
	s.pathGroups, s.pathSwitches = append(s.pathGroups, g), append(s.pathSwitches, through)
	if rejection := s.checkPath(); rejection != "" {
		g.rejection = rejection
	} else {
		if g.path == nil {
			g.path = slices.Clone(s.pathSwitches)
			s.unreachedCount--
		}
		for _, e := range g.exits {
			if !s.segments[e.beyond].live {
				s.extendPath(e.index, s.groupOf[e.beyond])
			}
		}
	}
	g.isOnPath = false
	s.pathGroups, s.pathSwitches = s.pathGroups[:len(s.pathGroups)-1], s.pathSwitches[:len(s.pathSwitches)-1]
}

// checkPath returns the limit that the present path would leave without margin, or "".
func (s *pathSearch) checkPath() string {
	s.loadFlowCount++
	source := s.model.Feeders[s.feeder].Source
	s.keys = appendUnique(s.keys, s.getSourceKey(source))
	positions := map[grid.SwitchIndex]bool{}
	for _, g := range s.pathGroups {
		for _, segment := range g.segments {
			for _, index := range s.model.Segments[segment].Switches {
				positions[index] = s.isFixedClosed(index) || slices.Contains(s.pathSwitches, index)
			}
		}
	}
	s.closeSwitchesInDoubt(source, positions)
	c := loadCase{replay: s.replay, positions: positions, scale: s.scenario.Load.PeakScaleFrom(s.now), withUnforecast: true}
	broken, err := s.findBrokenLimits(source, s.feeder, c, restorationMargin)
	if err != nil {
		return err.Error()
	}
	if len(broken) == 0 {
		return ""
	}
	_, text := s.describeLoading(broken[0])
	return fmt.Sprintf("through switch %q, %s", s.model.Switches[s.pathSwitches[0]].ID, text)
}

// closeSwitchesInDoubt adds to positions the dead load that the source would
// supply if its switches in doubt were closed. It leaves open any that would form a loop.
func (s *pathSearch) closeSwitchesInDoubt(source grid.SourceIndex, positions map[grid.SwitchIndex]bool) {
	var attached []grid.SegmentIndex
	for _, tie := range s.inDoubt {
		sides := s.model.Switches[tie].Segments
		if s.getSupplyingSource(sides[grid.To]) == source {
			sides[grid.From], sides[grid.To] = sides[grid.To], sides[grid.From]
		}
		first := sides[grid.To]
		if s.getSupplyingSource(sides[grid.From]) != source || s.segments[first].live || slices.Contains(attached, first) {
			continue
		}
		positions[tie] = true
		attached = append(attached, s.collectSegments(first, func(index grid.SwitchIndex, next grid.SegmentIndex) bool {
			_, isDecided := positions[index]
			if isDecided || s.segments[next].live || slices.Contains(attached, next) || (!s.switches[index].closed && !s.switches[index].inDoubt) {
				return false
			}
			positions[index] = true
			return true
		})...)
	}
	for _, segment := range attached {
		s.keys = s.appendSegmentKey(s.keys, segment)
		for _, index := range s.model.Segments[segment].Switches {
			if _, isDecided := positions[index]; !isDecided {
				positions[index] = false
			}
		}
	}
}
