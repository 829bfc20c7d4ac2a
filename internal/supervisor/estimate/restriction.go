package estimate

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
)

// Restriction is the logged verdict of a segment.
type Restriction struct {
	// Counted comes from the count rule, and Imposed from any other cause.
	Counted, Imposed Verdict
	// Trippers, unless empty, lists switches of which one has been open since before RaisedAt if Counted has a cause.
	Trippers []int32
	RaisedAt time.Duration
	// Awaited lists the switches in contact whose next status may change Counted.
	Awaited []grid.SwitchIndex
	// SupplyCount is how many supplies with no line test may have energized a fault.
	SupplyCount int
}

// readRestriction is judgeOutages by the log.
func (e *Estimate) readRestriction(segment grid.SegmentIndex, isOnPath func(*switchState) bool) (Verdict, int) {
	r := e.records.GetSegmentRecord(segment).Restriction
	if len(r.Trippers) > 0 && r.Counted <= Provisional && !slices.ContainsFunc(r.Trippers, func(sw int32) bool {
		s := e.getSwitch(grid.SwitchIndex(sw))
		return !s.isKnownClosed() || s.Command != nil || s.device.HasReclosing() || !isOnPath(s) ||
			s.Sighting != nil && s.device.Remote || e.mayHaveClosedSince(s, getLogStamp(r.RaisedAt))
	}) {
		r.Counted = Clear
	}
	return max(r.Counted, r.Imposed), r.SupplyCount
}

