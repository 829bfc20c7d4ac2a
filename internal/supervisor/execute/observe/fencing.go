package observe

import (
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
