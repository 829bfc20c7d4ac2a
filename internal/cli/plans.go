package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor/advice"
)

func init() {
	register("plans", "List, approve, reject or abort a running cluster's plans.", &plansCommand{})
}

type plansCommand struct {
	List    listPlansCommand   `cmd:"" default:"withargs" help:"Print the recent plans."`
	Approve approvePlanCommand `cmd:"" help:"Approve a proposed plan. It is checked again."`
	Reject  rejectPlanCommand  `cmd:"" help:"Reject a proposed plan."`
	Abort   abortPlanCommand   `cmd:"" help:"Release no further step of a running plan."`
}

type listPlansCommand struct {
	remoteFlags
	AfterVersion uint64 `placeholder:"N" help:"Only plans that changed after this version."`
}

func (c *listPlansCommand) Run(ctx context.Context, console *Console) error {
	request := &fenmarkv1.ListPlansRequest{AfterVersion: c.AfterVersion}
	return runQuery(ctx, console, &c.remoteFlags, request, func(table io.Writer, response *fenmarkv1.ListPlansResponse) {
		printRow(table, "PLAN", "VERSION", "CREATED", "PURPOSE", "STATE", "RESTORES", "STEPS")
		for _, plan := range response.Plans {
			printRow(table, plan.Id, plan.Version, formatTime(plan.CreatedUnixMs), formatEnum(plan.Purpose), formatEnum(plan.State),
				advice.NameCustomers(plan.Restores), describeSteps(plan))
		}
		for _, pending := range response.PendingReturns {
			printRow(table,
				fmt.Sprintf("A return to normal of feeder %s is pending, and may move %s. It waits because %s.",
					pending.Feeder, cmp.Or(strings.Join(pending.Switches, ", "), "no switch"), pending.Obstacle))
		}
	})
}

func describeSteps(plan *fenmarkv1.Plan) string {
	var steps []string
	for _, step := range plan.Steps {
		state := strings.TrimSuffix(formatEnum(step.State)+": "+step.Failure, ": ")
		steps = append(steps, step.Switch+" "+formatEnum(step.Position)+" ("+state+")")
	}
	return strings.Join(steps, ", ")
}

type planWriteFlags struct {
	writeFlags
	ID uint64 `arg:"" name:"plan" help:"The plan's id."`
}

func (f *planWriteFlags) decidePlan(ctx context.Context, console *Console, decision fenmarkv1.DecidePlanRequest_Decision, version uint64) error {
	return f.runWrite(ctx, console, &fenmarkv1.DecidePlanRequest{Options: f.buildOptions(), Id: f.ID, Decision: decision, Version: version})
}

type approvePlanCommand struct {
	planWriteFlags
	Version uint64 `required:"" placeholder:"N" help:"The plan's version as listed. If the plan has changed since, the approval is refused."`
}

func (c *approvePlanCommand) Run(ctx context.Context, console *Console) error {
	return c.decidePlan(ctx, console, fenmarkv1.DecidePlanRequest_DECISION_APPROVE, c.Version)
}

type rejectPlanCommand struct{ planWriteFlags }

func (c *rejectPlanCommand) Run(ctx context.Context, console *Console) error {
	return c.decidePlan(ctx, console, fenmarkv1.DecidePlanRequest_DECISION_REJECT, 0)
}

type abortPlanCommand struct{ planWriteFlags }

func (c *abortPlanCommand) Run(ctx context.Context, console *Console) error {
	return c.decidePlan(ctx, console, fenmarkv1.DecidePlanRequest_DECISION_ABORT, 0)
}
