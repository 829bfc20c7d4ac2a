package blocking

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/admit"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// A close with no line test may connect a hidden fault, and each reclose would energize that fault again. A
// sectionalizer with a start interlock may be opening when a reclose drives fault current through it. So reclosing is
// blocked for as long as such a move lasts, or can cause a trip. The block is held under the id of the move's plan.

// Exposure lists the switches that could reclose, with no line test, onto a fault during or after a move.
type Exposure struct {
	// Required must be blocked before the move.
	Required []grid.SwitchIndex
	// Backups trip only if nearer protection fails. One that cannot be blocked does not prevent the move.
	Backups []grid.SwitchIndex
	// UnblockedShotCount is the number of recloses of a switch that would be required, and is left unblocked.
	UnblockedShotCount int
}

// FindCloseExposure returns the Exposure of a close of sw that energizes target, with the positions of isClosed.
func (b *Blocker) FindCloseExposure(
	isClosed func(grid.SwitchIndex) bool, sw grid.SwitchIndex, target grid.SegmentIndex,
) Exposure {
	return b.findMarkedExposure(isClosed, b.Draft.IsOpenUnproved, sw, target)
}

// ExplainRefusal returns err, a result of CheckExposure for FindCloseExposure(isClosed, sw, target), or an
// admit.OpenMarkError if only an unproved open mark causes it.
func (b *Blocker) ExplainRefusal(
	err error, isClosed func(grid.SwitchIndex) bool, sw grid.SwitchIndex, target grid.SegmentIndex,
) error {
	check := func(isUnproved func(grid.SwitchIndex) bool) error {
		return b.CheckExposure(b.findMarkedExposure(isClosed, isUnproved, sw, target))
	}
	if !b.Draft.HasUnprovedOpens() || check(func(grid.SwitchIndex) bool { return false }) != nil {
		return err
	}
	return cmp.Or(admit.BlameOpenMark(b.Model, b.Draft.IsOpenUnproved, check), err)
}

// findMarkedExposure is FindCloseExposure if each open mark is true for which isUnproved does not hold.
func (b *Blocker) findMarkedExposure(
	isClosed, isUnproved func(grid.SwitchIndex) bool, sw grid.SwitchIndex, target grid.SegmentIndex,
) Exposure {
	if !b.HasReclosing() || b.Links.HasLineTest(sw) {
		return Exposure{}
	}
	mayBeClosedByHand := func(other grid.SwitchIndex) bool {
		return b.Draft.MayBeClosedByHand(other) &&
			(!b.Draft.IsOpenUnproved(other) || b.Draft.IsUnsettled(other) || isUnproved(other))
	}
	supply := b.Model.Switches[sw].Across(target)
	exposure := b.FindSupplyExposure(b.Walker, isClosed, sw, supply)
	beyond := b.listSwitchesBeyond(isClosed, mayBeClosedByHand, sw, target)
	exposure.Required = append(exposure.Required, b.selectUntested(beyond)...)
	others := b.FindOtherSupplyExposure(b.Walker, mayBeClosedByHand, sw, supply)
	exposure.Required = append(exposure.Required, others.Required...)
	exposure.Backups = append(exposure.Backups, others.Backups...)
	return exposure
}

// FindOtherSupplyExposure is FindSupplyExposure for the paths that only the switches of mayBeClosedByHand add.
func (b *Blocker) FindOtherSupplyExposure(
	walker *topology.Walker, mayBeClosedByHand func(grid.SwitchIndex) bool, sw grid.SwitchIndex,
	supply grid.SegmentIndex,
) (exposure Exposure) {
	others := b.selectUntested(b.listOtherSupplies(walker, mayBeClosedByHand, sw, supply))
	if len(others) == 0 {
		return exposure
	}
	// As on the recorded path, a switch is only a backup if protection with a controller lies before it on every path.
	var nearest []grid.SwitchIndex
	if !b.Model.Switches[sw].IsProtective() {
		walker.WalkClosed(func(other grid.SwitchIndex) bool {
			if b.hasRemoteProtection(other) {
				nearest = append(nearest, other)
				return false
			}
			return other != sw && (b.Draft.IsClosed(other) || mayBeClosedByHand(other))
		}, supply)
	}
	for _, other := range others {
		if slices.Contains(nearest, other) {
			exposure.Required = append(exposure.Required, other)
		} else {
			exposure.Backups = append(exposure.Backups, other)
		}
	}
	return exposure
}

func (b *Blocker) hasRemoteProtection(sw grid.SwitchIndex) bool {
	return b.Model.Switches[sw].Remote && b.Model.Switches[sw].IsProtective()
}

// listOtherSupplies returns the switches that join side to a source, apart from sw, if announced moves by hand may have
// changed that path. It omits those of the recorded path.
func (b *Blocker) listOtherSupplies(
	walker *topology.Walker, mayBeClosedByHand func(grid.SwitchIndex) bool, sw grid.SwitchIndex, side grid.SegmentIndex,
) []grid.SwitchIndex {
	if b.Draft.CountOrders() == 0 && !b.Draft.HasUnprovedOpens() {
		return nil
	}
	isClosed := func(other grid.SwitchIndex) bool { return other != sw && b.Draft.IsClosed(other) }
	recorded := walker.FindSupplyPath(isClosed, side)
	return slices.DeleteFunc(walker.ListPossibleSupplyPaths(func(other grid.SwitchIndex) bool {
		return isClosed(other) || mayBeClosedByHand(other)
	}, side), func(other grid.SwitchIndex) bool { return slices.Contains(recorded, other) })
}

// FindSupplyExposure returns the part of FindCloseExposure that lies between supply, a side of sw, and its source.
// walker belongs to the caller's goroutine.
func (b *Blocker) FindSupplyExposure(
	walker *topology.Walker, isClosed func(grid.SwitchIndex) bool, sw grid.SwitchIndex, supply grid.SegmentIndex,
) Exposure {
	if !b.HasReclosing() || b.Links.HasLineTest(sw) || b.Model.Segments[supply].Source != grid.None {
		return Exposure{}
	}
	path := walker.FindSupplyPath(func(other grid.SwitchIndex) bool { return other != sw && isClosed(other) }, supply)
	requiredCount := 0
	if !b.Model.Switches[sw].IsProtective() { // Otherwise it trips itself, and locks out.
		requiredCount = 1 + slices.IndexFunc(path, b.hasRemoteProtection)
	}
	exposure := Exposure{
		Required: b.selectUntested(slices.Clone(path[:requiredCount])), Backups: b.selectUntested(path[requiredCount:]),
	}
	if len(exposure.Required) == 1 && b.staysUnblockable(exposure.Required[0]) {
		if shotCount := len(b.Model.Switches[exposure.Required[0]].RecloseS); b.mayEnergizeRepeatedly(
			walker, isClosed, sw, supply, 1+shotCount) {
			exposure.Required, exposure.UnblockedShotCount = nil, shotCount
		}
	}
	return exposure
}

// mayEnergizeRepeatedly reports that a fault beyond sw, seen from supply, may still be energized count times.
func (b *Blocker) mayEnergizeRepeatedly(
	walker *topology.Walker, isClosed func(grid.SwitchIndex) bool, sw grid.SwitchIndex, supply grid.SegmentIndex,
	count int,
) bool {
	isExhausted := func(segment grid.SegmentIndex) bool {
		return int(b.Draft.Segment(segment).UntestedSupplyCount)+count > estimate.MaxBriefSupplies
	}
	return count <= estimate.MaxBriefSupplies &&
		!slices.ContainsFunc(walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
			return other != sw && (isClosed(other) || b.Draft.MayBeClosedByHand(other) && b.Draft.IsDead(far))
		}, b.Model.Switches[sw].Across(supply)).Segments, isExhausted)
}

// IsStartSectionalizer reports a switch that can neither interrupt fault current nor abort an open.
func IsStartSectionalizer(device *grid.Switch) bool {
	return device.Interlock == grid.InterlockStart && !device.IsProtective()
}

// FindOpenExposure returns the Exposure of an open of sw. If sw is live, a fault may begin before that
// open does, and any switch in series with sw may then reclose onto it.
func (b *Blocker) FindOpenExposure(sw grid.SwitchIndex) Exposure {
	device := &b.Model.Switches[sw]
	if !b.HasReclosing() || !IsStartSectionalizer(device) || b.IsDeadSwitch(sw) {
		return Exposure{}
	}
	inSeries := b.ListPossibleSupplySwitches(device.Segments[grid.From])
	for _, side := range device.Segments {
		inSeries = append(inSeries, b.listOtherSupplies(b.Walker, b.Draft.MayBeClosedByHand, sw, side)...)
	}
	if interrupted := b.FindInterrupted(sw); len(interrupted) > 0 {
		inSeries = append(inSeries,
			b.listSwitchesBeyond(b.Draft.MayBeClosed, b.Draft.MayBeClosedByHand, sw, interrupted[0])...)
	}
	return Exposure{Required: b.selectUntested(inSeries)}
}

// listSwitchesBeyond returns the switches that may join other segments to side, apart from sw.
func (b *Blocker) listSwitchesBeyond(
	isClosed, mayBeClosedByHand func(grid.SwitchIndex) bool, sw grid.SwitchIndex, side grid.SegmentIndex,
) []grid.SwitchIndex {
	return b.Walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		return other != sw && (isClosed(other) || mayBeClosedByHand(other) && b.Draft.IsDead(far))
	}, side).Parents[1:]
}

// selectUntested deletes from switches all but those that reclose with no line test.
func (b *Blocker) selectUntested(switches []grid.SwitchIndex) []grid.SwitchIndex {
	return slices.DeleteFunc(switches, func(sw grid.SwitchIndex) bool { return !b.reclosesUntested(sw) })
}

func (b *Blocker) reclosesUntested(sw grid.SwitchIndex) bool {
	return b.Model.Switches[sw].HasReclosing() && !b.Links.HasLineTest(sw)
}

// IsUnblockable reports that sw recloses with no line test, and that no command can be expected to block that now.
func (b *Blocker) IsUnblockable(sw grid.SwitchIndex) bool {
	return b.reclosesUntested(sw) && !b.Draft.Switch(sw).RecloseBlock.GetConfirmed() && b.refusesBlock(sw)
}

// minLastingSilence is the silence after which a block is no longer worth waiting for.
const minLastingSilence = 5 * time.Second

// staysUnblockable is IsUnblockable for a cause that is unlikely to end within seconds.
func (b *Blocker) staysUnblockable(sw grid.SwitchIndex) bool {
	return b.IsUnblockable(sw) && (b.Draft.Switch(sw).Local ||
		b.Contacts.IsSilent(sw) && b.Now-b.Contacts.GetSilentSince(sw) >= minLastingSilence)
}

// refusesBlock reports that no command can be expected to block sw now.
func (b *Blocker) refusesBlock(sw grid.SwitchIndex) bool {
	return b.Draft.Switch(sw).Local || b.Contacts.IsSilent(sw) || b.refusals.IsScheduled(sw)
}

// CheckExposure returns an error that names a required switch which cannot be blocked now, or nil.
func (b *Blocker) CheckExposure(exposure Exposure) error {
	if index := slices.IndexFunc(exposure.Required, b.IsUnblockable); index >= 0 {
		return fmt.Errorf("the reclosing of %s cannot be blocked, and could drive fault current through the switch",
			b.Model.Switches[exposure.Required[index]].ID)
	}
	return nil
}
