package observe

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// unprovedIDGap exceeds the ids of tags, plans and incidents that lost entries can have given out.
const unprovedIDGap = 100_000

// recordUnprovedElection logs that entries may be missing, and that any open switch may therefore be closed.
// An entry is lost only if it was proposed before the restart of a voter, so its command expires counting from then.
func (o *Observer) recordUnprovedElection() {
	o.Draft.SkipIDs(unprovedIDGap)
	hadUnverified := false
	for i := range o.Model.Switches {
		sw := grid.SwitchIndex(i)
		hadUnverified = hadUnverified || o.Draft.Switch(sw).Unverified
		if !o.Draft.IsClosed(sw) && o.Model.Switches[sw].Remote {
			o.markUnverifiedSince(sw, o.Since-o.MinRecoveryTime)
		}
	}
	o.Draft.UpdatePolicy(func(policy *statepb.Policy) {
		policy.UnprovedTerm, policy.UnprovedVersion = o.Number, o.Draft.Version
		if !hadUnverified {
			policy.UnprovedFrom = o.LastChangeIndex + 1
		}
	})
}

// recordRestore treats a restore as an unproved election whose loss is certain. Each tag counts as placed now,
// since a controller may have got a grant that ignores it.
func (o *Observer) recordRestore() {
	o.UnprovedElection = true
	o.recordUnprovedElection()
	o.Draft.UpdatePolicy(func(policy *statepb.Policy) { policy.Restored, policy.UnprovedFrom = false, 0 })
	o.AssumeLostTests(true)
	for _, tag := range o.Draft.Tags() {
		tag = tag.CloneVT()
		tag.Version = o.Draft.Version
		if o.Draft.PutTag(tag); tag.Switch != grid.None {
			o.ReissueGrants(grid.SwitchIndex(tag.Switch))
		}
	}
}

// markUnverified logs that a command from before the term may close sw.
func (o *Observer) markUnverified(sw grid.SwitchIndex) { o.markUnverifiedSince(sw, o.Since) }

// markUnverifiedSince logs that a command from before the local time releasedBefore may close sw.
func (o *Observer) markUnverifiedSince(sw grid.SwitchIndex, releasedBefore time.Duration) {
	untilMS := max(o.Draft.Switch(sw).UnverifiedUntilMs, term.RoundUpMS(o.StampLogTime()+max(0, releasedBefore+o.GetCloseDelay()-o.Now)))
	o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Unverified, record.UnverifiedUntilMs = true, untilMS })
}

// AwaitOrderedClose follows the completion of an order that closes sw. If its controller has not reported that close,
// sw is in doubt until a later status or its neighbours show its position.
func (o *Observer) AwaitOrderedClose(sw grid.SwitchIndex) {
	if !o.Model.Switches[sw].Remote || o.Draft.IsClosed(sw) {
		return
	}
	o.markUnverifiedSince(sw, o.Now-o.GetCloseDelay())
	o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.ClosedByOrder = true })
	o.inferences.Schedule(sw, o.Now)
	o.Judge.NoteUnseenClose(sw)
	o.noteChange(sw)
}

func (o *Observer) markVerified(sw grid.SwitchIndex) {
	o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) {
		record.Unverified, record.UnverifiedUntilMs, record.ClosedByOrder = false, 0, false
	})
	o.noteFreedCapacity(sw)
	o.Judge.NoteChange(sw)
	o.WakeSwitch(sw)
}
