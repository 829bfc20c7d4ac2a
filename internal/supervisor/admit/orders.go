package admit

import (
	"errors"
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/reservation"
)

// Orders is the part of a View that describes the open switching orders.
type Orders interface {
	HasOrders() bool
	// IsOrdered reports that people may move the switch at any time.
	IsOrdered(grid.SwitchIndex) bool
}

// maxOrderStates bounds the states that one close is checked in. A feeder has several only if ordered switches
// form a loop on it.
const maxOrderStates = 64

var (
	errOrderedLoop = errors.New("a manual switch of an open switching order may be closed, and would make a loop " +
		"or join two supplies; record its position first")
	errOrderStates = fmt.Errorf("the feeder has more than %d possible arrangements; "+
		"record the finished moves first", maxOrderStates)
)

// orderedView is the state after the close of sw, with some ordered switches moved.
type orderedView struct {
	withClosed
	positions reservation.Positions
}

func (v orderedView) IsClosed(sw grid.SwitchIndex) bool {
	if isClosed, isMoved := v.positions[sw]; isMoved {
		return isClosed
	}
	return v.withClosed.IsClosed(sw)
}

func (v orderedView) IsOrdered(sw grid.SwitchIndex) bool { return sw != v.sw && v.View.IsOrdered(sw) }

func (v orderedView) MayBeOpen(sw grid.SwitchIndex) bool {
	return v.IsOrdered(sw) || v.withClosed.MayBeOpen(sw)
}

// checkOrders extends the check of a close, which energizes those segments in the recorded positions, to the other
// positions of the ordered switches. It returns the segments that the close may energize.
func (c *Checker) checkOrders(
	view View, sw grid.SwitchIndex, energized []grid.SegmentIndex, peakScale float64,
) ([]grid.SegmentIndex, error) {
	if !view.HasOrders() {
		return energized, nil
	}
	reach := c.walker.WalkClosed(func(other grid.SwitchIndex) bool {
		return other != sw && c.mayConduct(view, other)
	}, energized[0])
	if reach.IsSupplied() || reach.HasLoop {
		return nil, errOrderedLoop
	}
	if len(reach.Segments) > len(energized) {
		if err := c.checkDead(view, reach.Segments); err != nil {
			return nil, err
		}
		if err := view.CheckEnergize(sw, reach.Segments); err != nil {
			return nil, fmt.Errorf("a manual switch of an open switching order may be closed: %w", err)
		}
	}
	after := orderedView{withClosed: withClosed{view, sw}}
	if err := c.checkReservations(after, reach.Segments, peakScale); err != nil {
		return nil, fmt.Errorf("with the load that is reserved for an open switching order, %w", err)
	}
	return reach.Segments, nil
}

// mayConduct reports a closed switch, or an ordered one whose close no controller would report.
func (c *Checker) mayConduct(view View, sw grid.SwitchIndex) bool {
	return view.IsClosed(sw) || !c.model.Switches[sw].Remote && view.IsOrdered(sw)
}

// checkReservations checks the limits and the allowances of each feeder that may carry the first of energized, with
// all that the ordered switches may add to it.
func (c *Checker) checkReservations(view orderedView, energized []grid.SegmentIndex, peakScale float64) error {
	segment := energized[0]
	network := reservation.Network{Model: c.model, Walker: c.walker, IsClosed: view.IsClosed, IsOrdered: view.IsOrdered}
	mayConduct := func(sw grid.SwitchIndex) bool { return view.IsClosed(sw) || view.IsOrdered(sw) }
	for _, breaker := range c.walker.WalkClosed(mayConduct, segment).Breakers {
		feeder := c.model.Switches[breaker].Heads
		source := c.model.Feeders[feeder].Source
		for _, breakers := range c.listBreakerOrders(feeder) {
			stateCount := 0
			for positions := range network.IterateStates(breakers) {
				if stateCount++; stateCount > maxOrderStates {
					return errOrderStates
				}
				moved := orderedView{view.withClosed, positions}
				path := c.walker.FindSupplyPath(moved.IsClosed, segment)
				if len(positions) == 0 || len(path) == 0 {
					continue
				}
				if carrier := c.model.Switches[path[len(path)-1]].Heads; c.model.Feeders[carrier].Source == source {
					if violation := c.limits.Check(moved, carrier, peakScale); violation != nil {
						return errors.New(violation.String())
					}
					if err := c.checkAllowances(moved, source, energized); err != nil {
						return err
					}
				}
			}
		}
	}
	return nil
}

// listBreakerOrders returns the breakers of the source of feeder, in one order for each feeder whose own limits the
// load of feeder affects. That feeder's breaker comes first.
func (c *Checker) listBreakerOrders(feeder grid.FeederIndex) (orders [][]grid.SwitchIndex) {
	source := c.model.Feeders[feeder].Source
	var breakers []grid.SwitchIndex
	for _, sibling := range c.model.Sources[source].Feeders {
		breakers = append(breakers, c.model.Feeders[sibling].Breaker)
	}
	for index, sibling := range c.model.Sources[source].Feeders {
		if sibling == feeder || c.limits.IsCoupled(source) {
			orders = append(orders, slices.Concat(breakers[index:], breakers[:index]))
		}
	}
	return orders
}
