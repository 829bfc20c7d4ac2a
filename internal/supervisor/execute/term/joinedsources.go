package term

import (
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// Every load flow ends at the bus of another source. So no close draws on a source whose load may pass such a bus.

// IsBusTie reports that sw joins the segments of two sources.
func IsBusTie(model *grid.Model, sw grid.SwitchIndex) bool {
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
		if !IsBusTie(t.Model, sw) || !t.Draft.MayAddLoad(sw) {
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
		return fmt.Errorf("the load of source %s is unknown while it is joined to the bus of source %s through %s; "+
			"open that path", id, t.Model.Sources[t.GetBreakerSource(breaker)].ID, t.Model.Switches[breaker].ID)
	}
	return nil
}

// findBackfedBreaker returns a closed breaker of another source that a feeder of source reaches, or grid.None.
// That path hides the loss of either source, after which it and the other source carry the load of both.
func (t *Term) findBackfedBreaker(source grid.SourceIndex) grid.SwitchIndex {
	bus := t.Model.Sources[source].Segment
	var heads []grid.SegmentIndex
	for _, sw := range t.Model.Segments[bus].Switches {
		if head := t.Model.Switches[sw].Across(bus); t.Draft.IsClosed(sw) && !t.Draft.IsDead(head) {
			heads = append(heads, head)
		}
	}
	breakers := t.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return !t.Draft.Laterals.Contains(far) && t.Draft.IsClosed(sw) && !t.Draft.IsDead(far)
	}, heads...).Breakers
	for _, breaker := range breakers {
		if !slices.Contains(t.Model.Switches[breaker].Segments[:], bus) {
			return breaker
		}
	}
	return grid.None
}

// CheckSupplyLoad is CheckSourceLoad for the sources that supply a live side of sw, with the positions of isClosed.
func (t *Term) CheckSupplyLoad(isClosed func(grid.SwitchIndex) bool, sw grid.SwitchIndex) error {
	conducts := func(other grid.SwitchIndex) bool { return other != sw && isClosed(other) }
	for _, side := range t.Model.Switches[sw].Segments {
		if t.Draft.IsDead(side) {
			continue
		}
		if supply := t.Walker.ListSupplySegments(conducts, side); supply != nil {
			if err := t.CheckSourceLoad(supply[len(supply)-1]); err != nil {
				return err
			}
		}
	}
	return nil
}
