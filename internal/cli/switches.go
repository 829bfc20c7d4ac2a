package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/util/enumname"
)

const planPollInterval = 50 * time.Millisecond

func init() {
	register("switches", "List, move or mark a running cluster's switches.", &switchesCommand{})
}

type switchesCommand struct {
	List  listSwitchesCommand `cmd:"" default:"withargs" help:"Print positions that are at most 5 s stale."`
	Open  openSwitchCommand   `cmd:"" help:"Open a switch, through the admission check, and wait until it is open."`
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
	request := &fenmarkv1.OperateSwitchRequest{Options: f.buildOptions(), Switch: f.Switch, Position: position}
	return f.useClient(ctx, func(ctx context.Context, api *client.Client) error {
		accepted, err := sendWrite(ctx, api, request)
		if err != nil {
			return err
		}
		if err := f.printAcceptance(console, accepted); err != nil || f.DryRun {
			return err
		}
		outcome := fmt.Sprintf("plan %d has begun; `fenmark plans` shows whether it closes %s", accepted.Id, f.Switch)
		if position == fenmarkv1.Position_POSITION_OPEN {
			if err := waitForPlan(ctx, api, accepted); err != nil {
				return fmt.Errorf("switch %s is NOT confirmed open, so treat both of its sides as LIVE: %w", f.Switch, err)
			}
			outcome = fmt.Sprintf("plan %d has opened %s", accepted.Id, f.Switch)
		}
		if !f.JSON {
			printRow(console.Out, outcome)
		}
		return nil
	})
}

// waitForPlan returns nil once the plan that the write accepted began is applied, and an error if it ends otherwise.
func waitForPlan(ctx context.Context, api *client.Client, accepted *fenmarkv1.WriteResponse) error {
	for request := (&fenmarkv1.ListPlansRequest{AfterVersion: accepted.Version - 1}); ; {
		response, err := api.ListPlans(ctx, request)
		if err != nil {
			return fmt.Errorf("the outcome of plan %d is unknown: %w", accepted.Id, err)
		}
		index := slices.IndexFunc(response.Plans, func(plan *fenmarkv1.Plan) bool { return plan.Id == accepted.Id })
		if index >= 0 {
			switch plan := response.Plans[index]; plan.State {
			case fenmarkv1.Plan_STATE_APPLIED:
				return nil
			case fenmarkv1.Plan_STATE_FAILED, fenmarkv1.Plan_STATE_CANCELLED:
				return fmt.Errorf("plan %d ended as %s: %s", plan.Id, formatEnum(plan.State), describeSteps(plan))
			default:
			}
		} else if response.PrunedVersion > request.AfterVersion {
			return fmt.Errorf("plan %d is no longer listed; see `fenmark switches`", accepted.Id)
		}
		request.AfterVersion = max(request.AfterVersion, response.Version)
		select {
		case <-time.After(planPollInterval):
		case <-ctx.Done():
			return fmt.Errorf("plan %d has not ended; see `fenmark plans`: %w", accepted.Id, ctx.Err())
		}
	}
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
