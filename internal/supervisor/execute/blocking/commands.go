package blocking

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/observe"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// refusalPause spaces the commands to a switch that refuses them.
const refusalPause = 5 * time.Second

// RecordStatus logs what the newest status of sw, or its silence, shows about its block.
func (b *Blocker) RecordStatus(sw grid.SwitchIndex) {
	block, link := b.Draft.Switch(sw).RecloseBlock, b.Links.Link(sw)
	if b.Model.Switches[sw].HasReclosing() && (block != nil || link.Status.Equipment.OnBattery) {
		b.batteryTimers.Schedule(sw, b.Now)
	}
	if block == nil {
		return
	}
	if b.dueSwitches.Schedule(sw, b.Now); !b.IsLogged(sw) {
		return
	}
	isBlocked := link.Status.Equipment.RecloseBlocked
	result, isResolved := observe.GetResult(block.Pending, &link.Status)
	switch {
	case isResolved:
		b.Counters["block_command_"+result.String()]++
		isDone, blocks := result == fieldlink.ResultDone, block.Pending.Blocks
		b.updateBlock(sw, func(block *statepb.RecloseBlock) {
			block.Pending, block.Confirmed = nil, isDone && blocks && isBlocked
			block.Owned = block.Owned && (blocks || !isDone)
		})
		if result != fieldlink.ResultExpired && result != fieldlink.ResultUnknown && (!isDone || blocks != isBlocked) {
			b.refusals.Schedule(sw, b.Now+refusalPause)
		}
		b.WakeSwitch(sw)
	case block.Confirmed && !isBlocked: // A person has unblocked it at the switch.
		b.updateBlock(sw, func(block *statepb.RecloseBlock) { block.Confirmed = false })
	}
}

// Step releases the commands that are due.
func (b *Blocker) Step() {
	b.endVerificationWait()
	if b.DueBlockPaths.GetDeadline() <= b.Now {
		b.endLoopBlocks()
		b.followPaths()
	}
	b.batteryTimers.RunDue(b.Now, nil, b.followBattery)
	b.planTimers.RunDue(b.Now, nil, b.endPlanBlocks)
	b.refusals.RunDue(b.Now, nil, func(sw grid.SwitchIndex) { b.dueSwitches.Schedule(sw, b.Now) })
	b.dueSwitches.RunDue(b.Now, nil, b.advanceBlock)
}

// NextDeadline returns when Step is next due.
func (b *Blocker) NextDeadline() time.Duration {
	deadline := min(b.DueBlockPaths.GetDeadline(), b.refusals.GetDeadline(), b.dueSwitches.GetDeadline(),
		b.planTimers.GetDeadline(), b.batteryTimers.GetDeadline())
	if b.verificationEnd != 0 {
		return min(deadline, b.verificationEnd)
	}
	return deadline
}

// advanceBlock releases the command that the block of sw needs. The end of a silence, of local mode or of another
// command comes with a status, which makes sw due again.
func (b *Blocker) advanceBlock(sw grid.SwitchIndex) {
	record, link := b.Draft.Switch(sw), b.Links.Link(sw)
	blocks := len(record.RecloseBlock.GetHolderIds()) > 0
	switch {
	case record.RecloseBlock == nil || blocks && record.RecloseBlock.Confirmed || b.refusals.IsScheduled(sw):
	case b.Draft.GetUnresolvedCommand(sw) != nil || record.Local || b.Contacts.IsSilent(sw):
	case !blocks && b.Draft.Policy().EntriesLost: // A lost tag may need the block.
		b.refusals.Schedule(sw, b.Now+refusalPause)
	case !blocks && b.awaitsTripReport(sw):
		b.dueSwitches.Schedule(sw, b.Now+term.StepInterval)
	case !b.IsLogged(sw) || !b.Contacts.IsReady(sw, 0) || link.Status.Epoch >= b.Draft.Version ||
		!blocks && !b.Contacts.IsWitnessChecked(sw):
		b.Contacts.RequestStatus(sw, 0, true)
		b.dueSwitches.Schedule(sw, b.Now+term.StepInterval)
	default:
		command := b.NewCommand(sw)
		command.WritesBlock, command.Blocks = true, blocks
		b.updateBlock(sw, func(block *statepb.RecloseBlock) {
			block.Pending, block.Confirmed = command, false
			block.Owned = block.Owned || !link.Status.Equipment.RecloseBlocked
		})
		b.Contacts.HandleRelease(sw)
		b.Logger.Info("reclose block released", "switch", b.Model.Switches[sw].ID, "epoch", command.Epoch,
			"blocks", blocks)
	}
}
