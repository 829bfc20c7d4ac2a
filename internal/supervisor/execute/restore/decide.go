package restore

import (
	"iter"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/observe"
	"fenmark.example/fenmark/internal/supervisor/execute/release"
	"fenmark.example/fenmark/internal/supervisor/plan"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// decision is the result of planning one area.
type decision struct {
	*planView
	preparation
	survey observe.Survey
	// lacksCapacity means that a rating or the voltage limit leaves a segment dead, and isLimited that it does so in
	// the plan that needs no approval.
	lacksCapacity, isLimited bool
	// backups are the sources around the area.
	backups []grid.SourceIndex
	// approvalFrom is the index of the first step that was planned with an approval in mind.
	approvalFrom int
	// bid holds the pickups that await an auction, or is nil.
	bid *bid
}

// decide surveys an area, and chooses its steps. It changes nothing.
func (r *Restorer) decide(area []grid.SegmentIndex) *decision {
	d := &decision{planView: r.newPlanView(area)}
	if r.isOverloaded() {
		d.workLimit = overloadWorkLimit
	}
	if d.survey = r.surveyor.SurveyArea(d.estimate, area); !d.survey.ChangesInputs() {
		d.deferToReclosing()
		r.chooseSteps(d)
	}
	return d
}

func (r *Restorer) chooseSteps(d *decision) {
	d.isolateFaults()
	if d.approvalFrom = len(d.steps); d.Draft.Policy().ClosingStopped || !d.excludeAwaitingTransfer() {
		return
	}
	d.divideFailedSets()
	// What can be restored without an approval does not wait for one.
	mayNeedApproval := !d.Draft.IsAllAutomatic() && slices.ContainsFunc(d.area, d.bordersAdvisoryFeeder)
	d.isAutomaticOnly, d.keepsStuckClosed = true, true
	result := r.rationPickups(d, d.choosePickups(d.planInDeadTimes))
	d.addSteps(result.Steps...)
	d.cutUnsettled()
	d.isAutomaticOnly, d.allowsApproval, d.approvalFrom = false, true, len(d.steps)
	d.isLimited, d.lacksCapacity = result.Limited, result.Limited
	if mayNeedApproval {
		proposal := d.choosePickups(d.planForApproval)
		d.addSteps(proposal.Steps...)
		d.lacksCapacity = d.lacksCapacity || proposal.Limited
	}
	if d.lacksCapacity || len(d.steps) > 0 {
		d.backups = d.findBackupSources()
	}
}

// choosePickups returns a plan, which it makes again if its steps needed unknown switches enclosed.
func (d *decision) choosePickups(makePlan func() plan.Result) plan.Result {
	result := d.preferNormalCloses(makePlan)
	if d.encloseUnknownSwitches(result.Steps) {
		result = d.preferNormalCloses(makePlan)
	}
	return result
}

// preferNormalCloses plans with no supply through ties, if a return to normal covers a switch of the area and that restores
// as much. The return would not cover a tie that closes now.
func (v *planView) preferNormalCloses(makePlan func() plan.Result) plan.Result {
	result := makePlan()
	if !slices.ContainsFunc(v.area, func(segment grid.SegmentIndex) bool {
		return slices.ContainsFunc(v.listOuterSwitches(segment), v.Draft.IsReturning)
	}) || !slices.ContainsFunc(result.Steps, func(step plan.Step) bool { return step.Close && !v.releaser.IsNormalClose(step.Switch) }) {
		return result
	}
	segments := slices.Clone(v.segments) // Planning may exclude some.
	v.avoidsTies = true
	normal := makePlan()
	if v.avoidsTies = false; normal.RestoredWeight < result.RestoredWeight*(1-1e-9) || len(normal.Steps) == 0 {
		v.segments = segments
		return result
	}
	normal.Limited = result.Limited
	return normal
}

func (v *planView) bordersAdvisoryFeeder(segment grid.SegmentIndex) bool {
	return slices.ContainsFunc(v.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
		return v.touchesAdvisoryFeeder(sw) || slices.Contains(v.listSupplyModes(sw), state.Advisory)
	})
}

// listSupplyModes is that of the releaser for a switch with a live side. Each path into the area begins at one.
func (v *planView) listSupplyModes(sw grid.SwitchIndex) []state.Mode {
	if v.IsDeadSwitch(sw) || v.Draft.IsAllAutomatic() {
		return nil
	}
	return v.releaser.ListSupplyModes(sw)
}

func (v *planView) touchesAdvisoryFeeder(sw grid.SwitchIndex) bool {
	return slices.Contains(v.Draft.AppendSwitchModes(nil, sw), state.Advisory)
}

// A plan with no new cuts must restore minKeptShare of the best weight. The rest is planned once its closes are released.
const minKeptShare = 0.95

// planWithFewNewCuts plans the pickups. Once closes have been planned, it adds opens only if they restore more. Earlier
// cuts cost a new plan nothing, so each would otherwise choose other routes with further cuts, which delay the closes again.
func (v *planView) planWithFewNewCuts() plan.Result {
	result := v.planPickups(plan.Options{})
	newOpens := slices.DeleteFunc(slices.Clone(result.Steps), func(step plan.Step) bool { return step.Close || v.Draft.IsReserved(step.Switch) })
	// Slow switches gain from further cuts, since those overlap the opens under way.
	isSlow := func(step plan.Step) bool {
		return v.Model.Switches[step.Switch].GetCloseTime(v.Settings.CloseTime) > maxEarlyCloseTime
	}
	if len(newOpens) == 0 || slices.ContainsFunc(newOpens, isSlow) || slices.ContainsFunc(v.area, v.estimate.HasOneSupplyLeft) ||
		!slices.ContainsFunc(v.ownPlans, func(id uint64) bool { return hasWaitingClose(v.Draft.ActivePlan(id)) }) {
		return result
	}
	v.keepsCuts = true
	kept := v.planPickups(plan.Options{})
	if v.keepsCuts = false; kept.RestoredWeight < minKeptShare*result.RestoredWeight || len(kept.Steps) == 0 {
		return result
	}
	kept.Limited = result.Limited
	return kept
}

// planForApproval plans the pickups that need an approval. It moves only switches that have a logged step, unless others restore more
// or need fewer ties or untested closes. Round trips and margins vary, and each change of a proposal invalidates its version.
func (v *planView) planForApproval() plan.Result {
	result := v.planPickups(plan.Options{})
	if !slices.ContainsFunc(result.Steps, func(step plan.Step) bool { return !v.Draft.IsReserved(step.Switch) }) ||
		!slices.ContainsFunc(v.ownPlans, func(id uint64) bool { return v.Draft.ActivePlan(id).NeedsApproval }) {
		return result
	}
	refused, refusedTesters := slices.Clone(v.refused), slices.Clone(v.refusedTesters)
	v.keepsCuts, v.keepsCloses = true, true
	v.postponed = v.listStuckSwitches()
	kept := v.planAdmittedPickups(plan.Options{})
	v.keepsCuts, v.keepsCloses, v.postponed, v.refused, v.refusedTesters = false, false, nil, refused, refusedTesters
	keptCounts, bestCounts := v.countPickups(kept.Steps), v.countPickups(result.Steps)
	if len(kept.Steps) == 0 || kept.RestoredWeight < result.RestoredWeight*(1-1e-9) || keptCounts.segmentCount < bestCounts.segmentCount ||
		keptCounts.tieCount > bestCounts.tieCount || keptCounts.untestedCount > bestCounts.untestedCount {
		return result
	}
	kept.Limited = result.Limited
	return kept
}

// pickupCounts holds the segments that a plan energizes, those of them that it energizes with no line test, and the ties that it closes.
type pickupCounts struct{ segmentCount, untestedCount, tieCount int }

func (v *planView) countPickups(steps []plan.Step) (counts pickupCounts) {
	for sw, segments := range v.iteratePickups(steps) {
		counts.segmentCount += len(segments)
		if !v.Links.HasLineTest(sw) {
			counts.untestedCount += len(segments)
		}
		if v.Model.Switches[sw].NormallyOpen {
			counts.tieCount++
		}
	}
	return counts
}

// maxPlanAttempts bounds how often one pickup is planned around closes that the estimator refuses.
const maxPlanAttempts = 8

// planAdmittedPickups returns the best plan of which the estimator refuses no close.
func (v *planView) planAdmittedPickups(options plan.Options) plan.Result {
	if !slices.ContainsFunc(v.area, v.CanEnergize) {
		return plan.Result{}
	}
	options.WorkLimit = v.workLimit
	options.PeakScale, options.Conditions, options.Allowances = v.PeakScale, v.buildConditions(), v.buildAllowances()
	earlierRefused := slices.Clone(v.refused)
	result := v.planAroundRefusals(options)
	if len(result.Steps) == 0 && len(v.refused) > len(earlierRefused) {
		if partial := v.planWithoutUnproved(options, earlierRefused); len(partial.Steps) > 0 {
			return partial
		}
	}
	// A test that ended at a switch of unknown position is not repeated by a close from beyond that switch. Only the
	// estimator knows that, but it cannot divide a set, so it decides alone once the planner has no division left.
	if len(result.Steps) == 0 && slices.ContainsFunc(v.failedSets, func(set *estimate.FailedSet) bool { return !set.IsExplained && len(set.Reached) < len(set.Possible) }) {
		for i := range options.Conditions.FailedTests {
			options.Conditions.FailedTests[i].Certain = nil
		}
		refused, refusedTesters := v.refused, v.refusedTesters
		unrestricted := v.planAroundRefusals(options)
		if len(unrestricted.Steps) > 0 {
			return unrestricted
		}
		v.refused, v.refusedTesters, result.Limited = refused, refusedTesters, result.Limited || unrestricted.Limited
	}
	return result
}

// planWithoutUnproved plans with only the switches in refused excluded, and requires a line test for every unproved segment. The planner otherwise
// requires none for one that is safe from one side, so a close from another side is refused together with the clear segments before it.
func (v *planView) planWithoutUnproved(options plan.Options, refused []grid.SwitchIndex) plan.Result {
	if !slices.ContainsFunc(v.segments, func(s segmentView) bool { return s.verdict == estimate.Unproved && !s.needsLineTest }) {
		return plan.Result{}
	}
	options.Conditions = v.buildConditions()
	options.Conditions.NeedsLineTest = func(segment grid.SegmentIndex) bool {
		return v.getSegment(segment).needsLineTest || v.getSegment(segment).verdict == estimate.Unproved
	}
	allRefused, refusedTesters := v.refused, v.refusedTesters
	v.refused = refused
	result := v.planAroundRefusals(options)
	if len(result.Steps) == 0 {
		v.refused, v.refusedTesters = allRefused, refusedTesters
	}
	return result
}

// planAroundRefusals plans again without each close that the estimator refuses.
func (v *planView) planAroundRefusals(options plan.Options) plan.Result {
	for range maxPlanAttempts {
		result := v.Planner.Plan(v.selectPlannerView(), v.area, options)
		v.work, v.plannerRunCount = v.work+result.Work, v.plannerRunCount+1
		switch refused := v.findRefusedClose(result.Steps); {
		case refused == grid.None:
			return result
		case v.countsLineTest(refused) && !v.Links.HasLineTest(refused):
			v.refusedTesters = append(v.refusedTesters, refused)
		default:
			v.refused = append(v.refused, refused)
		}
	}
	return plan.Result{}
}

// findRefusedClose returns the first switch among steps whose close the estimator would refuse, or grid.None.
func (v *planView) findRefusedClose(steps []plan.Step) grid.SwitchIndex {
	if len(v.failedSets) == 0 && !slices.ContainsFunc(v.segments, func(s segmentView) bool { return s.verdict == estimate.Unproved }) {
		return grid.None
	}
	for sw, segments := range v.iteratePickups(steps) {
		if v.estimate.CheckEnergize(sw, segments) != nil {
			return sw
		}
	}
	return grid.None
}

// iteratePickups yields the switch of each live close among steps, and the segments that
// it energizes after the earlier steps, the adjacent one first.
func (v *planView) iteratePickups(steps []plan.Step) iter.Seq2[grid.SwitchIndex, []grid.SegmentIndex] {
	return func(yield func(grid.SwitchIndex, []grid.SegmentIndex) bool) {
		positions := map[grid.SwitchIndex]bool{}
		isClosed := func(sw grid.SwitchIndex) bool {
			if isClosed, isMoved := positions[sw]; isMoved {
				return isClosed
			}
			return v.IsClosed(sw)
		}
		for _, step := range steps {
			for _, side := range v.Model.Switches[step.Switch].Segments {
				if !step.Close || step.Dead || !v.Draft.IsDead(side) {
					continue
				}
				if pickup := v.Walker.WalkClosed(isClosed, side); !pickup.IsSupplied() && !yield(step.Switch, pickup.Segments) {
					return
				}
			}
			positions[step.Switch] = step.Close
		}
	}
}

// listProposals separates the steps that need an approval from the others, and those of a large area by its parts.
func (d *decision) listProposals() (proposals []release.Proposal) {
	automatic, advisory := release.Proposal{Served: d.area}, release.Proposal{NeedsApproval: true}
	for index, step := range d.steps {
		if index < d.approvalFrom && !d.touchesAdvisoryFeeder(step.Switch) {
			automatic.Moves = append(automatic.Moves, step)
			continue
		}
		advisory.Moves = append(advisory.Moves, step)
		advisory.Served = append(advisory.Served, d.listServedBy(step)...)
	}
	slices.Sort(advisory.Served)
	advisory.Served = slices.Compact(advisory.Served)
	for len(d.area) > maxJointSegments && len(automatic.Moves) > 0 {
		part := release.Proposal{Served: d.Walker.Walk(func(_ grid.SwitchIndex, far grid.SegmentIndex) bool { return d.contains(far) }, d.listDeadSides(automatic.Moves[0].Switch)...).Segments}
		slices.Sort(part.Served)
		automatic.Moves = slices.DeleteFunc(automatic.Moves, func(move plan.Step) bool {
			isInPart := len(part.Moves) == 0 || slices.ContainsFunc(d.listDeadSides(move.Switch), func(side grid.SegmentIndex) bool { return slices.Contains(part.Served, side) })
			if isInPart {
				part.Moves = append(part.Moves, move)
			}
			return isInPart
		})
		proposals = append(proposals, part)
	}
	return append(proposals, automatic, advisory)
}

func (v *planView) listDeadSides(sw grid.SwitchIndex) []grid.SegmentIndex {
	sides := v.Model.Switches[sw].Segments
	return slices.DeleteFunc(sides[:], func(side grid.SegmentIndex) bool { return !v.Draft.IsDead(side) })
}

// listServedBy returns the dead segments that wait for a step: those beside it that no automatic step supplies.
func (d *decision) listServedBy(step plan.Step) (served []grid.SegmentIndex) {
	isClosedAutomatically := func(sw grid.SwitchIndex) bool {
		return d.IsClosed(sw) && !slices.ContainsFunc(d.steps[d.approvalFrom:], func(other plan.Step) bool { return other.Switch == sw })
	}
	for _, side := range d.listDeadSides(step.Switch) {
		if component := d.Walker.WalkClosed(isClosedAutomatically, side); !component.IsSupplied() {
			served = append(served, slices.DeleteFunc(component.Segments, func(segment grid.SegmentIndex) bool { return !d.Draft.IsDead(segment) })...)
		}
	}
	if len(served) == 0 {
		return d.listDeadSides(step.Switch)
	}
	return served
}

// mayChangeByItself reports whether time alone may change what should be done about a dead segment.
// A heartbeat can still prove that a fault preceded a repair report.
func (d *decision) mayChangeByItself(segment grid.SegmentIndex) bool {
	record := d.Draft.Segment(segment)
	return !isIsolatedFault(d.Data, segment) || !d.estimate.IsDead(segment) ||
		record.RepairedMs != 0 && d.ToLocalTime(record.RepairedMs) > d.Times[segment].LostAfter-reviewInterval
}

// logArea logs, for debugging, what was concluded about each segment.
func (d *decision) logArea() {
	for index, segment := range d.area {
		d.Logger.Debug("segment planned", "segment", d.Model.SegmentID(segment), "verdict", d.segments[index].verdict,
			"excluded", d.segments[index].isExcluded, "load_scale", d.LoadScale(segment))
	}
	for _, set := range d.failedSets {
		d.Logger.Debug("failed set", "id", set.ID, "reached", set.Reached, "possible", set.Possible, "suspects", set.Suspects, "explained", set.IsExplained)
	}
}
