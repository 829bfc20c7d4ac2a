package estimate

import (
	"cmp"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/timeline"
)

// Verdict is what the indications allow for a segment. A higher one is more restrictive.
type Verdict uint8

// The verdicts.
const (
	// Clear: no fault here can have been shown, so any switch may energize the segment.
	Clear Verdict = iota
	// Unproved: a fault may have been shown, but not located. A line test may energize the segment.
	Unproved
	// Provisional is Unproved while reports that may clear the segment are awaited.
	Provisional
	// Doubtful is Unproved for a segment at which the indications point, if they contradict each other.
	Doubtful
	// Pending: awaited reports could locate a fault here.
	Pending
	// InZone: fault current entered a zone that holds the segment, and did not leave it.
	InZone
	// Faulted is InZone for a zone with no silent switch in it.
	Faulted
)

var verdictNames = [...]string{"clear", "unproved", "provisional", "doubtful", "pending", "in_zone", "faulted"}

func (v Verdict) String() string { return verdictNames[v] }

// AllowsLineTest reports whether a close with a line test may reach the segment.
func (v Verdict) AllowsLineTest() bool { return v < Pending }

// MaxBriefSupplies is how often a segment may be energized into a trip before it needs a line test.
const MaxBriefSupplies = 3

// pathFilter reports that a supply reaches a segment only through the switch.
type pathFilter func(*timeline.Switch) bool

func excludeSwitch(*timeline.Switch) bool { return false }

func includeSwitch(*timeline.Switch) bool { return true }

// GetVerdict returns the verdict of segment for a supply by any path.
func (e *Estimate) GetVerdict(segment grid.SegmentIndex) Verdict {
	return e.getVerdictThrough(segment, excludeSwitch)
}

// GetLoggedVerdict returns the verdict of the restriction alone. It returns Unproved for Provisional.
func (e *Estimate) GetLoggedVerdict(segment grid.SegmentIndex) Verdict {
	r := e.records.GetSegmentRecord(segment).Restriction
	if verdict := max(r.Counted, r.Imposed); verdict != Provisional {
		return verdict
	}
	return Unproved
}

// HasOneSupplyLeft reports that segment will need a line test if its next supply ends in a trip too.
func (e *Estimate) HasOneSupplyLeft(segment grid.SegmentIndex) bool {
	return e.records.GetSegmentRecord(segment).Restriction.SupplyCount == MaxBriefSupplies-1
}

// ListMissingReports returns the switches in contact whose next report could change the verdict of segment.
func (e *Estimate) ListMissingReports(segment grid.SegmentIndex) []grid.SwitchIndex {
	return e.records.GetSegmentRecord(segment).Restriction.Awaited
}

// getVerdictThrough is GetVerdict for one supply path. If a switch on it has tripped, the supply stops there, so a
// fault that needs such a trip to have been shown is no obstacle.
func (e *Estimate) getVerdictThrough(segment grid.SegmentIndex, isOnPath pathFilter) Verdict {
	record := e.records.GetSegmentRecord(segment)
	if record.IsUnpatrolled {
		return Faulted
	}
	r := record.Restriction
	if record.IsDead && slices.ContainsFunc(record.Candidates, func(c Candidate) bool { return c.WasFoundOpen }) {
		r.Imposed = max(r.Imposed, InZone)
	}
	if len(r.Trippers) > 0 && r.Counted <= Provisional && !slices.ContainsFunc(r.Trippers, func(sw int32) bool {
		s := e.Timeline.GetSwitch(grid.SwitchIndex(sw))
		return !s.IsKnownClosed() || s.Command != nil || s.Device.HasReclosing() || !isOnPath(s) ||
			s.Sighting != nil && (s.Device.Remote || s.Sighting.LogTime >= r.OpenedAt) ||
			e.Timeline.MayHaveClosedSince(s, timeline.NewLogInstant(r.RaisedAt))
	}) {
		r.Counted = Clear
	}
	if r.SupplyCount >= MaxBriefSupplies || record.hasLostTest() || e.mayHoldLateralFault(segment, isOnPath) {
		return max(r.Counted, r.Imposed, Unproved)
	}
	return max(r.Counted, r.Imposed)
}

// mayHoldLateralFault reports that segment may hold the fault of a lateral incident, and that a supply by the path may
// reach that fault.
//
// If the fault is there, its candidate has opened. That switch stops the supply until a person closes it.
func (e *Estimate) mayHoldLateralFault(segment grid.SegmentIndex, isOnPath pathFilter) bool {
	record := e.records.GetSegmentRecord(segment)
	return slices.ContainsFunc(record.Candidates, func(c Candidate) bool {
		return c.IsMarked || !isOnPath(e.Timeline.GetSwitch(c.Switch))
	}) || e.Timeline.HasDisturbedSwitchAbove(segment, func(s *timeline.Switch) bool {
		return s.Sighting != nil && s.Sighting.IsUnexamined &&
			record.RepairedAt < cmp.Or(s.Sighting.LastOpenAt, s.Sighting.LogTime)
	})
}

// isReachedPastBlownFuse reports that a fault is located in segment by its blown fuse, and that a supply need not pass
// that fuse.
func (e *Estimate) isReachedPastBlownFuse(segment grid.SegmentIndex, isOnPath pathFilter) bool {
	return slices.ContainsFunc(e.records.GetSegmentRecord(segment).Candidates, func(c Candidate) bool {
		return c.HasBlown && !isOnPath(e.Timeline.GetSwitch(c.Switch))
	})
}
