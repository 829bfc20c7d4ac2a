package soak

import (
	"cmp"
	"slices"

	"fenmark.example/fenmark/internal/runfile/trace"
)

// planHistory is what the history says about a plan that needs approval.
type planHistory struct {
	// versions holds those at which a list shows that the plan changed.
	versions []uint64
	// approvals holds those that may have taken effect.
	approvals []*Call
}

// checkApprovals checks that an approval is accepted only for the plan's current version,
// and that a plan that was proposed commands only steps that an operator saw and approved.
func (r *Report) checkApprovals(writes, calls []*Call, records []trace.Record) {
	plans := map[string]planHistory{}
	for _, call := range calls {
		for _, listed := range call.Plans {
			plan := plans[listed.formatID()]
			plans[listed.formatID()] = planHistory{versions: append(plan.versions, listed.Version)}
		}
	}
	approvals := slices.DeleteFunc(slices.Clone(writes), func(write *Call) bool { return write.Method != DecidePlan })
	for _, approval := range approvals {
		plan := plans[approval.Plan.formatID()]
		plans[approval.Plan.formatID()] = planHistory{plan.versions, append(plan.approvals, approval)}
	}
	for _, approval := range approvals {
		if approval.Outcome != Accepted {
			continue
		}
		if r.Approvals++; plans[approval.Plan.formatID()].hasChangedBefore(approval) {
			r.addViolation(StaleApproval, approval.Returned, "key %q approved version %d of plan %d at version %d, after the plan had changed",
				approval.Key, approval.Plan.Version, approval.Plan.ID, approval.Version)
		}
	}
	for index := range records {
		record := &records[index]
		if plan, wasProposed := plans[record.Plan]; wasProposed && plan.isApproved(record) {
			r.ApprovedMoves++
		} else if wasProposed {
			r.addViolation(UnapprovedMove, record.T, "plan %s operated switch %q at epoch %d, before any approval of that step", record.Plan, record.Switch, record.Epoch)
		}
	}
}

// hasChangedBefore reports whether the plan changed between the version that approval names and its own. Another approval is a change.
func (p planHistory) hasChangedBefore(approval *Call) bool {
	isEarlierChange := func(version uint64) bool { return approval.Plan.Version < version && version < approval.Version }
	return slices.ContainsFunc(p.versions, isEarlierChange) || slices.ContainsFunc(p.approvals, func(other *Call) bool {
		return other != approval && (other.Version == approval.Version || isEarlierChange(other.Version))
	})
}

// isApproved reports whether an approval of the command's step precedes it. Epochs and versions are indexes in one log.
func (p planHistory) isApproved(command *trace.Record) bool {
	step := trace.SwitchPosition{Switch: command.Switch, Position: cmp.Or(command.Position, trace.Closed)}
	return slices.ContainsFunc(p.approvals, func(approval *Call) bool {
		return approval.Sent < command.T && approval.Version <= command.Epoch && slices.Contains(approval.Plan.Steps, step)
	})
}
