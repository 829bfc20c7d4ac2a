package observe

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/workers"
)

// Fence describes the latest takeover.
type Fence struct {
	// Term and Index are where this cluster's log resumed.
	Term, Index uint64
	// IsEarlierClusterStopped is an administrator's statement.
	IsEarlierClusterStopped bool
}

// ReviewFence logs which switches the cluster from before a takeover can still command. A controller that reports
// a grant of this cluster has saved this cluster's term with it, and so ignores the earlier one.
func (o *Observer) ReviewFence(fence Fence) {
	hasChanged := func(sw grid.SwitchIndex) bool {
		link, wasUnfenced := o.Links.Link(sw), state.IsUnfenced(o.Draft.Switch(sw))
		if fence.IsEarlierClusterStopped || !link.IsHeard() {
			return fence.IsEarlierClusterStopped && wasUnfenced
		}
		return wasUnfenced != (link.Status.WitnessTerm < fence.Term || link.Status.GrantVersion < fence.Index)
	}
	for _, sw := range workers.SelectIndexes(o.Workers, len(o.Model.Switches), hasChanged) {
		if !state.IsUnfenced(o.Draft.Switch(sw)) { // Its controller has lost its disk.
			o.Draft.UpdateSwitch(sw, state.MarkUnfenced)
		} else {
			o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.UnverifiedUntilMs = 0 })
			if o.markUnverified(sw); fence.IsEarlierClusterStopped {
				o.markUnverifiedSince(sw, o.Now)
			}
		}
		o.RecordStatus(sw)
		o.WakeSwitch(sw)
	}
}

// isClosedInLiveLine reports that sw is logged as closed between live segments, with no command of this log pending.
// Once no earlier cluster can move it, it is like any other silent switch: it already counts as closed, and no line
// test by it can have failed in a present outage.
func (o *Observer) isClosedInLiveLine(sw grid.SwitchIndex) bool {
	record := o.Draft.Switch(sw)
	return record.Closed && record.Pending == nil && state.HasReported(record) &&
		!slices.ContainsFunc(o.Model.Switches[sw].Segments[:], o.Draft.IsDead)
}
