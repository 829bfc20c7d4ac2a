package term

import (
	"fmt"
	"math"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// Every load flow ends at the bus of another source. So no close draws on a source whose load may pass such a bus.

// hasBusTie reports that some switch of model joins the segments of two sources.
func hasBusTie(model *grid.Model) bool {
	return slices.ContainsFunc(model.Feeders, func(feeder grid.Feeder) bool { return isBusTie(model, feeder.Breaker) })
}

func isBusTie(model *grid.Model, sw grid.SwitchIndex) bool {
	sides := model.Switches[sw].Segments
	return model.Segments[sides[grid.From]].Source != grid.None && model.Segments[sides[grid.To]].Source != grid.None
}

// CheckSourceLoad returns an error if segment is that of a source whose load no limit check can bound.
func (t *Term) CheckSourceLoad(segment grid.SegmentIndex) error {
	source := t.Model.Segments[segment].Source
	if source == grid.None {
		return nil
	}
	id := t.Model.Sources[source].ID
	for _, sw := range t.Model.Segments[segment].Switches {
		if !isBusTie(t.Model, sw) || !t.Draft.MayAddLoad(sw) {
			continue
		}
		remedy := "open it"
		if t.Draft.IsOpenUnproved(sw) || t.Draft.IsOrdered(sw) {
			remedy = "complete a switching order that opens it"
		}
		return fmt.Errorf("the load of source %s is unknown while the bus tie %s may be closed; %s",
			id, t.Model.Switches[sw].ID, remedy)
	}
	if breaker := t.findBackfedBreaker(source); breaker != grid.None {
		return fmt.Errorf("the load of source %s is unknown while it supplies the bus of a lost source; open %s",
			id, t.Model.Switches[breaker].ID)
	}
	return nil
}

// findBackfedBreaker returns a closed breaker through which a feeder of source supplies the bus of a lost source, or
// grid.None. It ignores a source whose feeders share no limit, since admission refuses a close on that feeder itself.
func (t *Term) findBackfedBreaker(source grid.SourceIndex) grid.SwitchIndex {
	if !t.Draft.HasLostSource() ||
		!t.Limits.HasSharedLimits(source) && math.IsInf(t.Draft.GetAllowanceKW(source), 1) {
		return grid.None
	}
	bus := t.Model.Sources[source].Segment
	var heads []grid.SegmentIndex
	for _, sw := range t.Model.Segments[bus].Switches {
		if head := t.Model.Switches[sw].Across(bus); t.Draft.IsClosed(sw) && !t.Draft.IsDead(head) {
			heads = append(heads, head)
		}
	}
	for _, breaker := range t.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return !t.Draft.Laterals.Contains(far) && t.Draft.IsClosed(sw) && !t.Draft.IsDead(far)
	}, heads...).Breakers {
		if sides := t.Model.Switches[breaker].Segments; !slices.Contains(sides[:], bus) &&
			slices.ContainsFunc(sides[:], t.Draft.IsLostSourceSegment) {
			return breaker
		}
	}
	return grid.None
}

// CheckSupplyLoad is CheckSourceLoad for the sources that supply either side of sw, with the positions of isClosed.
func (t *Term) CheckSupplyLoad(isClosed func(grid.SwitchIndex) bool, sw grid.SwitchIndex) (err error) {
	if t.hasBusTie || t.Draft.HasLostSource() {
		t.Walker.FindOnSupplyPaths(isClosed, sw, func(segment grid.SegmentIndex) bool {
			err = t.CheckSourceLoad(segment)
			return err != nil
		})
	}
	return err
}
