// Package admit is the one check that guards every close.
//
// It examines the state in which every switch that may be closed is closed. If
// that state is radial, every other state that the in-doubt switches allow is a
// subtree of it, and so carries less load and energizes fewer segments.
package admit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/limits"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// View is the worst-case state. Its IsClosed must hold for every switch that may be closed.
type View interface {
	limits.State
	Orders
	OpenMarks
	Allowances
	IsDead(grid.SegmentIndex) bool
	// IsClosing reports an unresolved close whose controller is in contact.
	IsClosing(grid.SwitchIndex) bool
	// CheckEnergize returns why closing the switch must not energize these
	// segments together, or nil.
	CheckEnergize(grid.SwitchIndex, []grid.SegmentIndex) error
	// CheckSupply returns why a close must not draw its supply through these segments, or nil.
	CheckSupply([]grid.SegmentIndex) error
	// CheckJoin returns why a dead close of the switch must not join these segments, or nil.
	CheckJoin(grid.SwitchIndex, []grid.SegmentIndex) error
	// MayBeClosingDead reports that a dead close may still move the switch.
	MayBeClosingDead(grid.SwitchIndex) bool
	// IsOpenMarkContradicted reports a switch that is marked open, although no other supply explains a live side.
	IsOpenMarkContradicted(grid.SwitchIndex) bool
}

// ErrNoSupply refuses a close that no source could reach.
var ErrNoSupply = errors.New("neither side has a supply")

// ErrDeadClose refuses a close that could supply a switch during its dead close, which no interlock stops.
var ErrDeadClose = errors.New("a dead close among the segments may not have ended")

// ErrOverlap refuses a close under the normal-state exception while another close on its feeder is unresolved.
var ErrOverlap = errors.New("another close on the feeder is unresolved, and a limit is broken in the normal state too")

var (
	errClosed = errors.New("the switch is closed or in doubt")
	errLoop   = errors.New("the close could make a loop")
)

// Checker admits closes.
type Checker struct {
	model  *grid.Model
	walker *topology.Walker
	limits *limits.Checker
}

// NewChecker returns a Checker for model.
func NewChecker(model *grid.Model, limitChecker *limits.Checker) *Checker {
	return &Checker{model: model, walker: topology.NewWalker(model), limits: limitChecker}
}

type withClosed struct {
	View
	sw grid.SwitchIndex
}

func (v withClosed) IsClosed(sw grid.SwitchIndex) bool { return sw == v.sw || v.View.IsClosed(sw) }

func (v withClosed) MayBeOpen(sw grid.SwitchIndex) bool { return sw == v.sw || v.View.MayBeOpen(sw) }

// withLiveLoad adds the load that is still live behind open marks, which may precede their moves.
// It is only for the limits, since no close may draw its supply through such a switch.
type withLiveLoad struct{ withClosed }

func (v withLiveLoad) IsClosed(sw grid.SwitchIndex) bool {
	return v.withClosed.IsClosed(sw) || v.IsOpenMarkContradicted(sw)
}

func (v withLiveLoad) MayBeOpen(sw grid.SwitchIndex) bool {
	return v.withClosed.MayBeOpen(sw) || v.IsOpenMarkContradicted(sw)
}

// CheckClose returns the segments that closing sw energizes, the adjacent one
// first, or the reason why the close is unsafe.
func (c *Checker) CheckClose(view View, sw grid.SwitchIndex, peakScale float64) ([]grid.SegmentIndex, error) {
	device := &c.model.Switches[sw]
	if view.IsClosed(sw) {
		return nil, errClosed
	}
	var sides [2]topology.Component
	conducts := func(other grid.SwitchIndex, _ grid.SegmentIndex) bool { return view.IsClosed(other) }
	for side, segment := range device.Segments {
		sides[side] = c.walker.WalkRadial(topology.MaxMeshedCount, conducts, segment) // Any loop refuses the close.
		if c.model.Segments[segment].Source != grid.None {
			sides[side].Breakers = []grid.SwitchIndex{sw}
		}
	}
	supply := grid.From
	if !sides[supply].IsSupplied() {
		supply = grid.To
	}
	live, dead := sides[supply], sides[supply.Opposite()]
	switch {
	case !live.IsSupplied():
		return nil, ErrNoSupply
	case slices.Contains(live.Segments, device.Segments[supply.Opposite()]):
		return nil, errLoop
	case dead.IsSupplied():
		return nil, errors.New("the close could join two supplies")
	case live.HasLoop || dead.HasLoop || len(live.Breakers) > 1:
		return nil, errors.New("closed or in-doubt switches could form a loop on one side")
	}
	if slices.ContainsFunc(dead.Parents[1:], view.MayBeClosingDead) {
		return nil, ErrDeadClose
	}
	if err := c.checkDead(view, dead.Segments); err != nil {
		return nil, err
	}
	if err := view.CheckEnergize(sw, dead.Segments); err != nil {
		return nil, err
	}
	if err := view.CheckSupply(c.walker.ListSupplySegments(view.IsClosed, device.Segments[supply])); err != nil {
		return nil, err
	}
	feeder, loaded := c.model.Switches[live.Breakers[0]].Heads, withLiveLoad{withClosed{view, sw}}
	if violation := c.limits.Check(loaded, feeder, peakScale); violation != nil {
		return nil, errors.New(violation.String())
	}
	// The exception is exact only with every switch closed, and the other close may bring a capacitor that this one needs.
	if c.limits.DependsOnSupport() && slices.ContainsFunc(live.Parents[min(1, len(live.Parents)):], view.IsClosing) {
		return nil, ErrOverlap
	}
	if err := c.checkAllowances(loaded, c.model.Feeders[feeder].Source, dead.Segments); err != nil {
		return nil, err
	}
	energized, err := c.checkOrders(view, sw, dead.Segments, peakScale)
	if err == nil {
		err = c.checkOpenMarks(view, sw, energized, peakScale)
	}
	if err != nil {
		return nil, err
	}
	return energized, nil
}

// CheckDeadClose returns the segments that a dead close of sw joins, or the reason why it is unsafe.
func (c *Checker) CheckDeadClose(view View, sw grid.SwitchIndex) ([]grid.SegmentIndex, error) {
	sides := c.model.Switches[sw].Segments
	if view.IsClosed(sw) {
		return nil, errClosed
	}
	if err := c.checkDead(view, sides[:]); err != nil {
		return nil, err
	}
	joined := c.walker.WalkClosed(withClosed{view, sw}.IsClosed, sides[grid.From])
	switch {
	case joined.IsSupplied():
		return nil, errors.New("a side could have supply during the dead close")
	case joined.HasLoop:
		return nil, errLoop
	}
	if err := cmp.Or(c.checkDead(view, joined.Segments), view.CheckJoin(sw, joined.Segments)); err != nil {
		return nil, err
	}
	return joined.Segments, nil
}

func (c *Checker) checkDead(view View, segments []grid.SegmentIndex) error {
	for _, segment := range segments {
		if !view.IsDead(segment) {
			return fmt.Errorf("segment %s is live from an unknown supply", c.model.SegmentID(segment))
		}
	}
	return nil
}
