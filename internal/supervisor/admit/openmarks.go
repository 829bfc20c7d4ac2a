package admit

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"fenmark.example/fenmark/internal/grid"
)

// OpenMarks is the part of a View that describes the open marks which may precede their moves.
type OpenMarks interface {
	HasUnprovedOpens() bool
	IsOpenUnproved(grid.SwitchIndex) bool
	// MayLackVoltage reports that nothing shows a supply of the segment, which lies beyond the marked switch.
	MayLackVoltage(grid.SwitchIndex, grid.SegmentIndex) bool
	// CheckFaults is the part of CheckEnergize that concerns faults, failed line tests and the segments under an order.
	CheckFaults(grid.SwitchIndex, []grid.SegmentIndex) error
}

// OpenMarkError refuses a close that is unsafe only if Switch, which is marked open, is still closed.
type OpenMarkError struct {
	Switch grid.SwitchIndex
	id     string
	cause  error
}

func (e *OpenMarkError) Error() string {
	return fmt.Sprintf("no reading and no person has confirmed the open mark of %s, and if it is still closed: %v",
		e.id, e.cause)
}

var errMarkedLoop = errors.New("the close may make a loop, join two supplies or reach a fault")

// markedView lets each switch for which isUnproved holds be in either position, like one of an order.
type markedView struct {
	View
	isUnproved func(grid.SwitchIndex) bool
}

func (v markedView) IsOrdered(sw grid.SwitchIndex) bool {
	return v.View.IsOrdered(sw) || v.isUnproved(sw)
}

// checkOpenMarks extends the check of a close, which may energize those segments if every open mark is true, to the
// states in which some are not. Its error names the first mark that is needed for the refusal.
func (c *Checker) checkOpenMarks(
	view View, sw grid.SwitchIndex, energized []grid.SegmentIndex, peakScale float64,
) error {
	if !view.HasUnprovedOpens() {
		return nil
	}
	isUnproved := func(other grid.SwitchIndex) bool { return other != sw && view.IsOpenUnproved(other) }
	return BlameOpenMark(c.model, isUnproved, func(isUnproved func(grid.SwitchIndex) bool) error {
		return c.checkMarkedStates(markedView{view, isUnproved}, sw, energized, peakScale)
	})
}

// BlameOpenMark returns the result of check(isUnproved), for a check that passes if every open mark is true. If it has
// read an unproved mark, its error becomes an OpenMarkError with the first mark that is needed for the refusal.
func BlameOpenMark(
	model *grid.Model, isUnproved func(grid.SwitchIndex) bool, check func(isUnproved func(grid.SwitchIndex) bool) error,
) error {
	var marks []grid.SwitchIndex
	err := check(func(sw grid.SwitchIndex) bool {
		isMark := isUnproved(sw)
		if isMark && !slices.Contains(marks, sw) {
			marks = append(marks, sw)
		}
		return isMark
	})
	if err == nil || len(marks) == 0 {
		return err
	}
	checkFirst := func(count int) error {
		return check(func(sw grid.SwitchIndex) bool { return slices.Contains(marks[:count], sw) })
	}
	index := sort.Search(len(marks)-1, func(index int) bool { return checkFirst(index+1) != nil })
	if index < len(marks)-1 {
		err = checkFirst(index + 1)
	}
	return &OpenMarkError{marks[index], model.Switches[marks[index]].ID, err}
}

// checkMarkedStates ignores a hold beyond a mark. If the switch is still closed, no person has de-energized that side.
// A live side beside the dead segments shows that the switch is open.
func (c *Checker) checkMarkedStates(
	view markedView, sw grid.SwitchIndex, energized []grid.SegmentIndex, peakScale float64,
) error {
	reach := c.walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		return other != sw && (c.mayConduct(view.View, other) ||
			view.IsOpenUnproved(other) && view.MayLackVoltage(other, far) && view.isUnproved(other))
	}, energized[0])
	if reach.IsSupplied() || reach.HasLoop {
		return errMarkedLoop
	}
	if len(reach.Segments) > len(energized) {
		if err := view.CheckFaults(sw, reach.Segments); err != nil {
			return err
		}
	}
	return c.checkReservations(orderedView{withClosed: withClosed{view, sw}}, reach.Segments, peakScale)
}
