package execute

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// The messages logged for every command. `fenmark bench` reads them.
const (
	MessageCommandReleased = "command released"
	MessageCommandSent     = "command sent"
)

// logRelease logs a command's admission. The record's own time less step_start is
// the time spent deciding. queue runs from the newest status of the plan's area to step_start.
func (l *Leader) logRelease(active *statepb.Plan, sw grid.SwitchIndex, command *statepb.Command) {
	receivedAt := l.Links.Link(sw).ReceivedAt
	for _, segment := range state.ConvertIndexes[grid.SegmentIndex](active.Segments) {
		for _, boundary := range l.model.Segments[segment].Switches {
			receivedAt = max(receivedAt, l.Links.Link(boundary).ReceivedAt)
		}
	}
	l.Logger.Info(MessageCommandReleased, "switch", l.model.Switches[sw].ID, "epoch", command.Epoch, "close", command.Close,
		"plan", active.Id, "queue_us", int64((l.now-receivedAt)/time.Microsecond), "step_start", l.wall)
}

func (l *Leader) logFirstSend(sw grid.SwitchIndex, command *statepb.Command) {
	l.Logger.Info(MessageCommandSent, "switch", l.model.Switches[sw].ID, "epoch", command.Epoch)
}
