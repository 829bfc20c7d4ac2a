package advice

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"slices"
	"sort"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// Admission is the leader's check of a close by hand.
type Admission interface {
	// CheckManualClose returns why sw must not be closed once assumedClosed are closed and assumedOpen are open, or nil.
	CheckManualClose(sw grid.SwitchIndex, assumedClosed, assumedOpen []grid.SwitchIndex) error
	// CheckCompletedClose checks a close that has happened, and is not yet recorded.
	CheckCompletedClose(grid.SwitchIndex) error
}

// admitManualClose returns why no crew may be told to close sw onto the dead segment start, or nil.
// The closes that it admits are safe together, whichever of them a query asks about.
func (a *Advisor) admitManualClose(sw grid.SwitchIndex, start grid.SegmentIndex) error {
	if err := a.admitOnSource(sw, start); err != nil {
		return err
	}
	for _, member := range a.findDeadComponent(start).Segments {
		for _, other := range a.model.Segments[member].Switches {
			if other < sw && a.isManualPickup(other, member) && a.admitOnSource(other, member) == nil {
				return fmt.Errorf("a crew may be closing %s, which also supplies segment %s", a.model.Switches[other].ID, a.model.SegmentID(start))
			}
		}
	}
	return a.admitOnUtility(sw)
}

// findDeadComponent returns the dead segments that a close onto start may energize.
func (a *Advisor) findDeadComponent(start grid.SegmentIndex) topology.Component {
	return a.walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return a.current.MayBeClosed(sw) && a.current.IsDead(far)
	}, start)
}

// isManualPickup reports that the log allows a crew to close sw from a live segment onto the dead segment start.
func (a *Advisor) isManualPickup(sw grid.SwitchIndex, start grid.SegmentIndex) bool {
	return a.isClosedByHand(sw) && !a.current.MayBeClosed(sw) && !a.current.IsDead(a.model.Switches[sw].Across(start)) && a.adviseBeforeManualClose(sw, start) == nil
}

// maxScannedOpens is the number of switches up to which findOpensWithinLimits admits a close for each.
const maxScannedOpens = 32

// findOpensWithinLimits returns switches whose opens let a refused close of sw onto start pass, or nil.
// It tries each switch alone, the farthest first, and then all those of start together. Among many, it bisects by the
// load that each open sheds.
func (a *Advisor) findOpensWithinLimits(sw grid.SwitchIndex, start grid.SegmentIndex) []grid.SwitchIndex {
	passesWith := func(opens ...grid.SwitchIndex) bool { return a.Admission.CheckManualClose(sw, nil, opens) == nil }
	adjacent := slices.DeleteFunc(slices.Clone(a.model.Segments[start].Switches), func(other grid.SwitchIndex) bool { return !a.current.MayBeClosed(other) })
	if passesWith() || !passesWith(adjacent...) {
		return nil
	}
	component := a.findDeadComponent(start)
	opens := slices.DeleteFunc(slices.Clone(component.Parents[1:]), a.current.IsSwitchTagged)
	if slices.Reverse(opens); len(opens) > maxScannedOpens {
		shedKW := a.sumLoadsBehind(component)
		slices.SortStableFunc(opens, func(x, y grid.SwitchIndex) int { return cmp.Compare(shedKW[x], shedKW[y]) })
		first := sort.Search(len(opens), func(index int) bool { return passesWith(opens[index]) })
		opens = opens[first:]
	}
	for _, open := range opens {
		if passesWith(open) {
			return []grid.SwitchIndex{open}
		}
	}
	return adjacent
}

// sumLoadsBehind returns the nominal load that each switch of the tree of component supplies.
func (a *Advisor) sumLoadsBehind(component topology.Component) map[grid.SwitchIndex]float64 {
	bySwitch, bySegment := map[grid.SwitchIndex]float64{}, map[grid.SegmentIndex]float64{}
	for index := len(component.Segments) - 1; index > 0; index-- {
		segment, sw := component.Segments[index], component.Parents[index]
		bySwitch[sw] = bySegment[segment] + max(0, a.model.Segments[segment].KW)
		bySegment[a.model.Switches[sw].Across(segment)] += bySwitch[sw]
	}
	return bySwitch
}

// admitOnSource is admitManualClose for the closes by hand on the source that sw would load.
func (a *Advisor) admitOnSource(sw grid.SwitchIndex, start grid.SegmentIndex) error {
	if err := a.Admission.CheckManualClose(sw, nil, nil); err != nil {
		return err
	}
	supply := a.model.Switches[sw].Across(start)
	source := a.findSource(supply)
	if source == grid.None {
		return fmt.Errorf("segment %s has no known supply", a.model.SegmentID(supply))
	}
	if a.closeConflicts[source] == nil {
		a.closeConflicts[source] = a.findCloseConflicts(source)
	}
	return a.closeConflicts[source][sw]
}

// findSource returns a source that may supply segment, or grid.None.
func (a *Advisor) findSource(segment grid.SegmentIndex) grid.SourceIndex {
	if source := a.model.Segments[segment].Source; source != grid.None {
		return source
	}
	component := a.walker.WalkClosed(a.current.MayBeClosed, segment)
	if !component.IsSupplied() {
		return grid.None
	}
	return a.model.Feeders[a.model.Switches[component.Breakers[0]].Heads].Source
}

// listSupplied returns the segments that source may supply.
func (a *Advisor) listSupplied(source grid.SourceIndex) []grid.SegmentIndex {
	root := a.model.Sources[source].Segment
	segments := []grid.SegmentIndex{root}
	for _, breaker := range a.model.Segments[root].Switches {
		if a.current.MayBeClosed(breaker) {
			segments = append(segments, a.walker.WalkClosed(a.current.MayBeClosed, a.model.Switches[breaker].Across(root)).Segments...)
		}
	}
	return segments
}

// DigestAdmissionInputs returns a digest of the logged facts about both sides of the supplies of reason. The leader's admission of a close by hand ends when it changes.
func (a *Advisor) DigestAdmissionInputs(reason Reason) (digest uint64) {
	if !reason.NeedsAdmission {
		return 0
	}
	for _, sw := range reason.blockedSupplies {
		if source := a.findSource(a.model.Switches[sw].Across(a.findDeadSide(sw))); source != grid.None {
			digest += a.digestSource(source) + a.digestSegments(a.walker.WalkClosed(a.current.MayBeClosed, a.findDeadSide(sw)).Segments)
		}
	}
	return digest + a.digestUtilityPickups()
}

func (a *Advisor) digestSource(source grid.SourceIndex) uint64 {
	if _, isCached := a.sourceDigests[source]; !isCached {
		a.sourceDigests[source] = a.digestSegments(a.listSupplied(source))
	}
	return a.sourceDigests[source]
}

// digestSegments returns a digest of the forecast and the allowances, and of the records and the numbers of failed tests of segments.
func (a *Advisor) digestSegments(segments []grid.SegmentIndex) uint64 {
	hash := fnv.New64a()
	policy := &statepb.Policy{Forecast: a.current.Policy().Forecast, Allowances: a.current.Policy().Allowances}
	data, _ := policy.MarshalVT() // Neither type can fail to marshal.
	hash.Write(data)
	for _, segment := range segments {
		data, _ = a.current.Segment(segment).MarshalVT()
		hash.Write(binary.AppendVarint(binary.AppendVarint(data, int64(segment)), int64(len(a.current.FailedTestsOf(segment)))))
	}
	return hash.Sum64()
}

// findCloseConflicts allots the headroom of source to the closes by hand, the longest outage first. It returns the error of each that gets none.
func (a *Advisor) findCloseConflicts(source grid.SourceIndex) map[grid.SwitchIndex]error {
	admitted, candidates := a.listManualPickups(source)
	return a.allotHeadroom(admitted, a.sortByOutageStart(candidates))
}

// sortByOutageStart sorts closes by hand in place, the longest outage first.
func (a *Advisor) sortByOutageStart(switches []grid.SwitchIndex) []grid.SwitchIndex {
	getStartMS := func(sw grid.SwitchIndex) int64 { return a.current.Segment(a.findDeadSide(sw)).DeadSinceWallMs }
	slices.SortFunc(switches, func(x, y grid.SwitchIndex) int {
		return cmp.Or(cmp.Compare(getStartMS(x), getStartMS(y)), cmp.Compare(x, y))
	})
	return switches
}

// allotHeadroom checks each of candidates with admitted and the earlier ones that passed closed. It returns the errors.
func (a *Advisor) allotHeadroom(admitted, candidates []grid.SwitchIndex) map[grid.SwitchIndex]error {
	conflicts := map[grid.SwitchIndex]error{}
	for _, sw := range candidates {
		if err := a.Admission.CheckManualClose(sw, admitted, nil); err != nil {
			conflicts[sw] = fmt.Errorf("with %s closed by hand too, %w", a.nameSwitches(admitted), err)
		} else {
			admitted = append(admitted, sw)
		}
	}
	return conflicts
}

// listManualPickups returns the switches with no controller, logged as open, between source and segments that reach no source.
// Behind those in unrecorded there is voltage, so a crew may have closed them. For those in candidates, the log allows a close.
func (a *Advisor) listManualPickups(source grid.SourceIndex) (unrecorded, candidates []grid.SwitchIndex) {
	for _, segment := range a.listSupplied(source) {
		for _, sw := range a.model.Segments[segment].Switches {
			switch far := a.model.Switches[sw].Across(segment); {
			case a.model.Switches[sw].Remote || a.current.MayBeClosed(sw) || a.current.IsDead(segment):
			case a.model.Segments[far].Source != grid.None || a.MayGainSupply(far):
			case !a.current.IsDead(far):
				unrecorded = append(unrecorded, sw)
			case a.isManualPickup(sw, far):
				candidates = append(candidates, sw)
			}
		}
	}
	return unrecorded, candidates
}
