package execute

import (
	"slices"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// A conditional close is admitted while the opens that it needs are released but not
// read back. Its controller starts it only after each has been proved, by a notice
// from that controller or by the leader's read-back.

// findAwaitedOpens returns the released opens that bound the dead sections at sw, and
// all those in the closed dead sections. isBlocked reports a needed open that is not released.
func (l *Leader) findAwaitedOpens(active *statepb.Plan, sw grid.SwitchIndex) (nearest, all []grid.SwitchIndex, isBlocked bool) {
	for _, boundary := range l.findDeadBoundary(sw) {
		if l.draft.IsClosed(boundary) && l.isUnderWay(boundary) && l.draft.Switch(boundary).Pending.OnlyIfDead &&
			!l.isSilent(boundary) && !slices.Contains(all, boundary) {
			all = append(all, boundary)
		}
	}
	sides := slices.DeleteFunc(slices.Clone(l.model.Switches[sw].Segments[:]), func(side grid.SegmentIndex) bool { return !l.draft.IsDead(side) })
	for _, segment := range l.walker.Walk(func(other grid.SwitchIndex, far grid.SegmentIndex) bool {
		return l.draft.IsClosed(other) && l.draft.IsDead(far) && !slices.Contains(all, other)
	}, sides...).Segments {
		for _, boundary := range l.model.Segments[segment].Switches {
			if slices.Contains(all, boundary) {
				nearest = append(nearest, boundary)
			} else if l.isOpenExpected(active, boundary) {
				return nil, nil, true
			}
		}
	}
	return nearest, all, false
}

// recordAwaitedOpens stores the prerequisites in command, and sends their opens again with the new recipient.
func (l *Leader) recordAwaitedOpens(command *statepb.Command, awaited []grid.SwitchIndex) {
	for _, sw := range awaited {
		command.AwaitedSwitches = append(command.AwaitedSwitches, int32(sw))
		command.AwaitedEpochs = append(command.AwaitedEpochs, l.draft.Switch(sw).Pending.Epoch)
		l.restartCopies(sw)
	}
	if len(awaited) > 0 {
		l.Counters["close_conditional"]++
	}
}

func (l *Leader) restartCopies(sw grid.SwitchIndex) {
	l.contacts[sw].copyCount, l.contacts[sw].sendAt = 0, l.now
	l.switchTimers.schedule(sw, l.now)
}

// findDependents returns the switches whose released close awaits the open of sw, which command carries.
func (l *Leader) findDependents(sw grid.SwitchIndex, command *statepb.Command) (dependents []grid.SwitchIndex) {
	for _, step := range l.draft.ActivePlan(command.Plan).GetSteps() {
		other := grid.SwitchIndex(step.Switch)
		if slices.Contains(l.draft.Switch(other).Pending.GetAwaitedSwitches(), int32(sw)) {
			dependents = append(dependents, other)
		}
	}
	return dependents
}

func (l *Leader) listRecipients(sw grid.SwitchIndex, command *statepb.Command) (peers []*fieldpb.Peer) {
	for _, dependent := range l.findDependents(sw, command) {
		peers = append(peers, l.Field.GetPeer(sw, dependent))
	}
	return peers
}

// listPrerequisites returns the awaited opens that have not been read back.
func (l *Leader) listPrerequisites(sw grid.SwitchIndex, command *statepb.Command) (prerequisites []*fieldpb.Prerequisite) {
	for i, awaited := range state.ConvertIndexes[grid.SwitchIndex](command.AwaitedSwitches) {
		if l.draft.MayBeClosed(awaited) {
			prerequisites = append(prerequisites, &fieldpb.Prerequisite{Peer: l.Field.GetPeer(sw, awaited), Epoch: command.AwaitedEpochs[i]})
		}
	}
	return prerequisites
}
