package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/util/enumname"
)

func init() {
	register("switches", "List, move or mark a running cluster's switches.", &switchesCommand{})
}

type switchesCommand struct {
	List  listSwitchesCommand `cmd:"" default:"withargs" help:"Print positions that are at most 5 s stale."`
	Open  openSwitchCommand   `cmd:"" help:"Open a switch, through the admission check."`
	Close closeSwitchCommand  `cmd:"" help:"Close a switch, through the admission check."`
	Mark  markSwitchCommand   `cmd:"" help:"Mark an indicator as bad or good, a stuck switch as fixed, a removed controller as disconnected, or the position of a switch with no controller."`
}

type listSwitchesCommand struct {
	remoteFlags
	Switch []string `placeholder:"ID" sep:"none" help:"Only this switch; repeatable."`
	Feeder []string `placeholder:"ID" sep:"none" help:"Only this feeder's switches; repeatable."`
}

func (c *listSwitchesCommand) Run(ctx context.Context, console *Console) error {
	request := &fenmarkv1.GetSwitchStatesRequest{Switches: c.Switch, Feeders: c.Feeder}
	return runQuery(ctx, console, &c.remoteFlags, request, func(table io.Writer, response *fenmarkv1.GetSwitchStatesResponse) {
		printRow(table, "SWITCH", "POSITION", "NORMAL", "NOTES")
		for _, state := range response.Switches {
			printRow(table, state.Id, formatEnum(state.Position), formatEnum(state.NormalPosition), describeSwitch(state))
		}
		printRow(table, "version", response.Version)
	})
}

func describeSwitch(state *fenmarkv1.SwitchState) string {
	var notes []string
	addNote := func(applies bool, note string) {
		if applies {
			notes = append(notes, note)
		}
	}
	addNote(state.Position == fenmarkv1.Position_POSITION_UNKNOWN, "last known "+formatEnum(state.LastKnownPosition))
	addNote(state.CommandedPosition != fenmarkv1.Position_POSITION_UNKNOWN, "commanded "+formatEnum(state.CommandedPosition))
	addNote(state.Local, "local")
	addNote(state.Stuck, "stuck")
	addNote(state.DiskFailed, "disk failed")
	addNote(state.IndicatorBad, "bad indicator")
	addNote(state.Reclosing == fenmarkv1.Reclosing_RECLOSING_IN_SEQUENCE, "reclosing")
	addNote(state.Reclosing == fenmarkv1.Reclosing_RECLOSING_LOCKED_OUT, "locked out")
	addNote(state.ReclosingBlocked, "reclosing blocked")
	addNote(len(state.UnblockedTagIds) > 0, "block not confirmed")
	addNote(state.OnBattery, "on battery")
	addNote(state.BatteryRemainingS != nil, fmt.Sprintf("%.0f s left", state.GetBatteryRemainingS()))
	addNote(state.Held, "held")
	addNote(state.Tagged, "tagged")
	return strings.Join(notes, ", ")
}

type switchWriteFlags struct {
	writeFlags
	Switch string `arg:"" help:"The switch's id."`
}

func (f *switchWriteFlags) operateSwitch(ctx context.Context, console *Console, position fenmarkv1.Position) error {
	return f.runWrite(ctx, console, &fenmarkv1.OperateSwitchRequest{Options: f.buildOptions(), Switch: f.Switch, Position: position})
}

type openSwitchCommand struct{ switchWriteFlags }

func (c *openSwitchCommand) Run(ctx context.Context, console *Console) error {
	return c.operateSwitch(ctx, console, fenmarkv1.Position_POSITION_OPEN)
}

type closeSwitchCommand struct{ switchWriteFlags }

func (c *closeSwitchCommand) Run(ctx context.Context, console *Console) error {
	return c.operateSwitch(ctx, console, fenmarkv1.Position_POSITION_CLOSED)
}

type markSwitchCommand struct {
	switchWriteFlags
	occurredFlag
	Mark string `arg:"" enum:"indicator-bad,indicator-good,fixed,controller-disconnected,open,closed" help:"One of ${enum}. The last two record a move by hand of a switch with no controller."`
}

func (c *markSwitchCommand) Run(ctx context.Context, console *Console) error {
	mark := enumname.ParseKeyword[fenmarkv1.MarkSwitchRequest_Mark](fenmarkv1.MarkSwitchRequest_Mark_value, "MARK", c.Mark)
	return c.runWrite(ctx, console, &fenmarkv1.MarkSwitchRequest{
		Options: c.buildOptions(), Switch: c.Switch, Mark: mark, OccurredUnixMs: c.getOccurredUnixMS(),
	})
}
