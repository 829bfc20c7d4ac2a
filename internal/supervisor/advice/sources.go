package advice

import (
	"cmp"
	"fmt"
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// CauseSourceLost is that of a healthy segment which waits for the return of a source.
const CauseSourceLost = "source_lost"

const (
	sourceAdvice = "Have the transmission operator or a substation crew restore the source. " +
		"Automation then brings its feeders back."
	stagedReturnAdvice = "Wait: more load is restored as the cold load of the earlier stages ends. " +
		"If none is left, lower the forecast if it is too high."
)

func (a *Advisor) describeLoss(bus grid.SegmentIndex) string {
	return fmt.Sprintf("source %s is lost", a.model.Sources[a.model.Segments[bus].Source].ID)
}

// findLostSupply returns the obstacle of a lost source that closed switches join to a side of sw, or nil.
func (a *Advisor) findLostSupply(sw grid.SwitchIndex) *Reason {
	if !a.current.HasLostSource() {
		return nil
	}
	bus := a.walker.FindOnSupplyPaths(a.current.IsClosed, sw, a.current.IsLostSourceSegment)
	if bus == grid.None {
		return nil
	}
	return &Reason{Cause: CauseSourceLost, Detail: a.describeLoss(bus), NextAction: Advise("%s", sourceAdvice)}
}

// explainLostSource returns the reason of a dead segment that closed switches join to a lost source, or nil.
func (a *Advisor) explainLostSource(segment grid.SegmentIndex) *Reason {
	if !a.current.HasLostSource() {
		return nil
	}
	path := a.walker.FindSupplyPath(a.current.IsClosed, segment)
	if path == nil {
		return nil
	}
	breaker := path[len(path)-1]
	source := a.model.Feeders[a.model.Switches[breaker].Heads].Source
	if !a.current.IsSourceLost(source) || !a.current.IsDead(a.getHead(breaker)) {
		return nil
	}
	if a.lostSourceReasons[breaker] == nil {
		detail, action := a.explainClosedBreaker(breaker)
		detail = a.describeLoss(a.model.Sources[source].Segment) + ", and " + detail
		a.lostSourceReasons[breaker] = &Reason{Cause: CauseSourceLost, Detail: detail, NextAction: action}
	}
	return a.lostSourceReasons[breaker]
}

// getHead returns the first segment behind breaker.
func (a *Advisor) getHead(breaker grid.SwitchIndex) grid.SegmentIndex {
	device := &a.model.Switches[breaker]
	return device.Across(a.model.Sources[a.model.Feeders[device.Heads].Source].Segment)
}

// explainClosedBreaker returns a clause on why a breaker of a lost source is still closed, and the next action.
func (a *Advisor) explainClosedBreaker(breaker grid.SwitchIndex) (string, *fenmarkv1.NextAction) {
	device := &a.model.Switches[breaker]
	active, step := a.current.FindStep(breaker)
	obstacle := a.findPlanObstacle(breaker, false)
	if head := a.getHead(breaker); obstacle == nil && a.current.SwitchMode(breaker) > state.Advisory {
		obstacle = a.explainMode(head)
	}
	switch {
	case !a.current.GetSourceLoss(a.model.Feeders[device.Heads].Source).Lasting:
		return "automation waits for source_loss_delay_s, in case it returns", Advise("Wait a few seconds.")
	case !a.current.IsDead(a.getHead(breaker)):
		return device.ID + " may feed its bus from another supply", a.adviseOpen([]grid.SwitchIndex{breaker})
	case obstacle != nil:
		return fmt.Sprintf("%s cannot be opened: %s", device.ID, obstacle.Detail), obstacle.NextAction
	case active.GetState() == statepb.PlanState_PLAN_STATE_PROPOSED && !step.Approved:
		return fmt.Sprintf("the open of %s waits for approval", device.ID), AdviseApproval(active)
	}
	return device.ID + " is about to open", Advise("Wait a few seconds.")
}

// blameSource changes reason, a completed Reason of segment, if the loss or the return of a source explains it better.
func (a *Advisor) blameSource(segment grid.SegmentIndex, logged Reason, reason *Reason) {
	lostSupply := logged.LostSupply
	if feeder := a.model.Segments[segment].Feeder; reason.Cause == plan.CauseLimit && feeder != grid.None {
		// Ties may supply the segments between this one and its own source.
		if source := a.model.Feeders[feeder].Source; a.current.IsSourceLost(source) {
			lostSupply = a.describeLoss(a.model.Sources[source].Segment)
		}
	}
	switch {
	case reason.Cause != plan.CauseLimit && reason.Cause != plan.CauseNoPath:
	case lostSupply != "":
		if reason.NextAction.Kind == fenmarkv1.NextAction_KIND_UNSPECIFIED {
			reason.NextAction = Advise("%s", sourceAdvice)
		}
		reason.Cause, reason.Detail = CauseSourceLost, lostSupply+", and no neighbour can take it: "+reason.Detail
	case reason.Cause == plan.CauseLimit && a.current.Segment(segment).Origin == statepb.Origin_ORIGIN_SOURCE &&
		reason.NextAction.Kind == fenmarkv1.NextAction_KIND_UNSPECIFIED:
		reason.NextAction = Advise("%s", stagedReturnAdvice)
	}
}

// ListLostSources describes each lost source. The next action concerns a breaker that is still closed, if there is one.
func (a *Advisor) ListLostSources() (lost []*fenmarkv1.LostSource) {
	for _, index := range a.current.ListLostSources() {
		source, loss := &a.model.Sources[index], a.current.GetSourceLoss(index)
		described := &fenmarkv1.LostSource{
			Source: source.ID, Substation: a.model.Substations[source.Substation].ID, Incident: loss.Incident,
			SinceUnixMs: loss.SinceWallMs, Text: fmt.Sprintf("Source %s is lost", source.ID),
		}
		closed := slices.DeleteFunc(slices.Clone(a.model.Segments[source.Segment].Switches),
			func(sw grid.SwitchIndex) bool { return !a.current.MayBeClosed(sw) })
		for _, breaker := range closed {
			described.ClosedBreakers = append(described.ClosedBreakers, a.model.Switches[breaker].ID)
		}
		if len(closed) > 0 {
			var detail string
			detail, described.NextAction = a.explainClosedBreaker(closed[0])
			described.Text += fmt.Sprintf(", and %s. Treat all behind %s as live, since it may return at any time",
				detail, a.nameSwitches(closed))
		}
		described.NextAction = cmp.Or(described.NextAction, Advise("%s", sourceAdvice))
		lost = append(lost, described)
	}
	return lost
}

// AdviseOnReturnedSource returns a sentence and an action if source is back from a loss, and ties still supply load
// that the loss moved. Otherwise the action is nil.
func (a *Advisor) AdviseOnReturnedSource(index grid.SourceIndex) (string, *fenmarkv1.NextAction) {
	if a.current.GetSourceLoss(index) == nil || a.current.IsSourceLost(index) {
		return "", nil
	}
	source := &a.model.Sources[index]
	var open []grid.SwitchIndex
	needsRequest := false
	for _, feeder := range source.Feeders {
		for _, sw := range a.current.ListUncoveredOpens(feeder) {
			if a.isOpenSinceLoss(sw, index) {
				open, needsRequest = append(open, sw), true
			}
		}
		for _, sw := range a.current.ListReturning(feeder) {
			if a.model.Switches[sw].Feeder == feeder && a.isOpenSinceLoss(sw, index) {
				open = append(open, sw)
			}
		}
	}
	if len(open) == 0 {
		return "", nil
	}
	text := fmt.Sprintf("Source %s has returned, and ties still supply the load of %s", source.ID, a.nameSwitches(open))
	if action := a.adviseOnManualTie(open); action != nil {
		return text, action
	}
	if !needsRequest {
		return text + ". Their return is requested: " + a.ExplainPendingReturn(a.model.Switches[open[0]].Feeder),
			Advise("The return continues by itself once nothing prevents it.")
	}
	return text, &fenmarkv1.NextAction{
		Kind: fenmarkv1.NextAction_KIND_RETURN_SOURCE, Source: source.ID,
		Text: "Once its supply is steady, return its feeders to normal. That briefly interrupts those customers.",
	}
}

// isOpenSinceLoss reports that sw is open between two live segments, and is a breaker of source that has not tripped,
// or has a side whose last interruption was the loss of source.
func (a *Advisor) isOpenSinceLoss(sw grid.SwitchIndex, source grid.SourceIndex) bool {
	device, incident := &a.model.Switches[sw], a.current.GetSourceLoss(source).Incident
	if a.current.IsClosed(sw) || a.current.Switch(sw).Tripped ||
		slices.ContainsFunc(device.Segments[:], a.current.IsDead) {
		return false
	}
	return device.Heads != grid.None || slices.ContainsFunc(device.Segments[:], func(side grid.SegmentIndex) bool {
		return a.current.Segment(side).LastInterruption.GetIncident() == incident
	})
}
