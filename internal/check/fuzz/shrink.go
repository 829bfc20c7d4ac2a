package fuzz

import (
	"context"
	"slices"

	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// seedsPerCandidate is how many simulation seeds a candidate gets. Any change
// shifts the radio's draws, so a failure that needs luck may need another seed.
const seedsPerCandidate = 3

// Shrink returns a simpler case that fails in the same way, and its outcome. A
// case that passes is returned as it is. The error is that of ctx.
func Shrink(ctx context.Context, original *Case) (*Case, *Outcome, error) {
	outcome, err := original.Run(ctx)
	if err != nil || outcome.Failure == nil {
		return original, outcome, err
	}
	s := &shrinker{best: original, outcome: outcome, class: outcome.Failure.Classify()}
	for isSmaller := true; isSmaller; {
		isSmaller = s.removeEvents(ctx)
		isSmaller = s.simplifyEvents(ctx) || isSmaller
		isSmaller = s.simplifySettings(ctx) || isSmaller
	}
	return s.best, s.outcome, ctx.Err()
}

type shrinker struct {
	best    *Case
	outcome *Outcome
	class   string
}

// tryChange keeps the change if it changes the case and the failure remains.
func (s *shrinker) tryChange(ctx context.Context, change func(*Case)) bool {
	candidate, played := *s.best, *s.best.Scenario
	played.Events, candidate.Scenario = slices.Clone(played.Events), &played
	change(&candidate)
	isUnchanged := candidate.Options == s.best.Options && slices.Equal(played.Marshal(), s.best.Scenario.Marshal())
	if isUnchanged || hasRepairWithoutFault(played.Events) || hasMarkWithoutMove(played.Events) && !hasMarkWithoutMove(s.best.Scenario.Events) ||
		played.Validate(candidate.Model) != nil {
		return false
	}
	for range seedsPerCandidate {
		outcome, err := candidate.Run(ctx)
		if err != nil {
			return false
		}
		if outcome.Failure != nil && outcome.Failure.Classify() == s.class {
			s.best, s.outcome = &candidate, outcome
			return true
		}
		candidate.Options.Seed++
	}
	return false
}

// hasRepairWithoutFault detects a false report by a crew, which is never drawn.
func hasRepairWithoutFault(events []scenario.Event) bool {
	return slices.ContainsFunc(events, func(repair scenario.Event) bool {
		return repair.Type == scenario.Repair &&
			!slices.ContainsFunc(events, func(e scenario.Event) bool { return e.Type == scenario.Fault && e.Bus == repair.Bus })
	})
}

// hasMarkWithoutMove detects a false mark of a position, which would replace the cause of the failure with another.
func hasMarkWithoutMove(events []scenario.Event) bool {
	return slices.ContainsFunc(events, func(mark scenario.Event) bool {
		return mark.Action == scenario.ActionMarkSwitch && (mark.Mode == scenario.PositionOpen || mark.Mode == scenario.PositionClosed) &&
			!slices.ContainsFunc(events, func(e scenario.Event) bool {
				return e.Type == scenario.ManualSwitch && e.Position == mark.Mode && slices.Equal(e.Switches, mark.Switches)
			})
	})
}

// removeEvents removes runs of events, from long runs to single events.
func (s *shrinker) removeEvents(ctx context.Context) (isSmaller bool) {
	for size := (len(s.best.Scenario.Events) + 1) / 2; size > 0; size /= 2 {
		for end := len(s.best.Scenario.Events); end > 0; end -= size {
			isSmaller = s.tryChange(ctx, func(c *Case) {
				c.Scenario.Events = slices.Delete(c.Scenario.Events, max(end-size, 0), end)
			}) || isSmaller
		}
	}
	return isSmaller
}

// simplifyEvents removes targets and disk damage.
func (s *shrinker) simplifyEvents(ctx context.Context) (isSmaller bool) {
	for index, event := range s.best.Scenario.Events {
		for target := range slices.Backward(event.Switches) {
			isSmaller = s.tryChange(ctx, func(c *Case) {
				e := &c.Scenario.Events[index]
				e.Switches = slices.Delete(slices.Clone(e.Switches), target, target+1)
			}) || isSmaller
		}
		if event.Disk != "" {
			isSmaller = s.tryChange(ctx, func(c *Case) { c.Scenario.Events[index].Disk = scenario.DiskKept }) || isSmaller
		}
	}
	return isSmaller
}

// simplifySettings returns settings to the reference conditions.
func (s *shrinker) simplifySettings(ctx context.Context) (isSmaller bool) {
	reference := scenario.Default()
	for _, change := range []func(*Case){
		func(c *Case) { c.Options.Perturb = false },
		func(c *Case) { c.Options.Thresholds, c.Options.BatchWindow = term.Thresholds{}, 0 },
		func(c *Case) { c.Scenario.Radio = reference.Radio },
		func(c *Case) { c.Scenario.Switching = reference.Switching },
		func(c *Case) { c.Scenario.Switching.TravelSpread = 0 },
		func(c *Case) { c.Scenario.Switching.DNP3 = reference.Switching.DNP3 },
		func(c *Case) { c.Scenario.Switching.DNP3.VoltageCollapse = false },
		func(c *Case) { c.Scenario.Switching.DNP3.EarlyFlags = false },
		func(c *Case) { c.Scenario.Switching.DNP3.RoundTripMS = 0 },
		func(c *Case) {
			c.Scenario.Switching.DNP3.ShowsTravel, c.Scenario.Switching.DNP3.HandTravelMS = false, 0
		},
		func(c *Case) { c.Scenario.LineTestMismatch = nil },
		func(c *Case) { c.Scenario.Load = reference.Load },
		func(c *Case) { c.Scenario.ReplicaSites, c.Scenario.SiteRoundTripMS = nil, 0 },
		func(c *Case) { c.Scenario.Replicas = reference.Replicas },
	} {
		isSmaller = s.tryChange(ctx, change) || isSmaller
	}
	return isSmaller
}
