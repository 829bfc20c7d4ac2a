package observe

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/position"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// Survey is what an estimate shows about a dead area that the log does not hold yet.
type Survey struct {
	// AwaitingLockout lists the segments for which FindAwaitedLockout finds a switch, in the order of the area.
	AwaitingLockout []grid.SegmentIndex
	conditions      []conditionChange
	sightings       []sighting
	// sensors may prove the position of a silent switch.
	sensors    []grid.SwitchIndex
	misaligned []grid.SwitchIndex
	origins    []originChange
	// outdated lists the segments whose logged supply or tests the estimate no longer supports.
	outdated []grid.SegmentIndex
	// untested lists the segments whose assumed lost line test the records refute.
	untested []grid.SegmentIndex
	// unrefuted lists the segments for which needsImposedFault holds.
	unrefuted []grid.SegmentIndex
	// extendsTest means that one of the tests of outdated has a suspect under which it is not logged.
	extendsTest bool
}

type conditionChange struct {
	segment   grid.SegmentIndex
	condition statepb.Condition
}

type sighting struct {
	sw        grid.SwitchIndex
	inference position.Inference
}

// ChangesInputs reports that recording the survey changes what the area must be planned from.
func (s *Survey) ChangesInputs() bool {
	return len(s.sightings)+len(s.origins)+len(s.untested)+len(s.unrefuted) > 0 || s.extendsTest
}

// Surveyor surveys dead areas. Each worker has its own.
type Surveyor struct{ view *termView }

// NewSurveyor returns a Surveyor that reads t.
func NewSurveyor(t *term.Term) Surveyor { return Surveyor{newTermView(t)} }

// SurveyArea compares a dead area with its estimate. It changes nothing.
func (s Surveyor) SurveyArea(e *estimate.Estimate, area []grid.SegmentIndex) (survey Survey) {
	t := s.view
	var examined []grid.SwitchIndex
	l := t.NewTimeline()
	examine := func(sw grid.SwitchIndex) {
		if slices.Contains(examined, sw) || t.Draft.IsInDoubt(sw) && t.Now < t.GetSettledTime(sw) || t.IsUnderWay(sw) && !t.Draft.IsClosed(sw) {
			return
		}
		examined = append(examined, sw)
		inference := inferPosition(t, l, sw)
		if survey.sensors = append(survey.sensors, inference.Sensors...); inference.Position != position.Unknown {
			survey.sightings = append(survey.sightings, sighting{sw, inference})
		}
	}
	survey.origins = listOriginChanges(t, newOriginFinder(t, e.Timeline, nil), area, nil)
	survey.AwaitingLockout = t.ListAwaitingLockout(area)
	awaiting := survey.AwaitingLockout
	for _, segment := range area {
		if len(awaiting) > 0 && awaiting[0] == segment {
			awaiting = awaiting[1:] // Its fault may be temporary.
		} else if needsImposedFault(t, e, segment) {
			survey.unrefuted = append(survey.unrefuted, segment)
		} else if condition := deriveCondition(t, e, segment); condition != t.Draft.Segment(segment).Condition {
			survey.conditions = append(survey.conditions, conditionChange{segment, condition})
		}
		if extendsTest := slices.ContainsFunc(e.ListFailedSets(segment), hasUnloggedMember); extendsTest || !isDead(t, e, segment) || hasVoidTest(e, segment) {
			survey.outdated, survey.extendsTest = append(survey.outdated, segment), survey.extendsTest || extendsTest
		}
		if e.IsLostTestRefuted(segment) {
			survey.untested = append(survey.untested, segment)
		}
		for _, lateral := range t.Draft.Laterals.ListSegments(segment) {
			if t.Draft.Segment(lateral).LostTestBeforeMs != 0 && e.IsLostTestRefuted(lateral) {
				survey.untested = append(survey.untested, lateral)
			}
		}
		for _, sw := range t.Draft.Laterals.ListOuterSwitches(t.Model, segment) {
			switch {
			case t.Contacts.IsSilent(sw) && t.Draft.MayBeClosed(sw):
				examine(sw)
			case !t.Contacts.IsSilent(sw) && !e.IsDead(segment):
				survey.sensors = append(survey.sensors, sw)
			case !e.IsCurrent(sw, segment) && t.IsLogged(sw) && mayRestartRecord(t, sw, segment) && e.IsMisaligned(sw):
				survey.misaligned = append(survey.misaligned, sw)
			}
			for _, supplier := range listSilentSuppliers(t, t.Model.Switches[sw].Across(segment)) {
				examine(supplier)
			}
		}
	}
	return survey
}

// listSilentSuppliers returns, for a live segment that has no supply in the log, the silent switches that a crew may have closed to supply it.
func listSilentSuppliers(t *termView, segment grid.SegmentIndex) (suppliers []grid.SwitchIndex) {
	if t.Draft.IsDead(segment) || t.Draft.Segment(segment).OutageCount == 0 {
		return nil
	}
	island := t.Walker.WalkToSource(func(sw grid.SwitchIndex, _ grid.SegmentIndex) bool { return t.Draft.MayBeClosed(sw) }, segment)
	for _, member := range island.Segments {
		for _, sw := range t.Model.Segments[member].Switches {
			if !island.IsSupplied() && t.Model.Switches[sw].Remote && t.Contacts.IsSilent(sw) && !t.Draft.MayBeClosed(sw) {
				suppliers = append(suppliers, sw)
			}
		}
	}
	return suppliers
}

// deriveCondition returns what the operators are told about a dead segment.
func deriveCondition(t *termView, e *estimate.Estimate, segment grid.SegmentIndex) statepb.Condition {
	verdict, record := e.GetVerdict(segment), t.Draft.Segment(segment)
	isLeftSuspect := false
	for _, set := range e.ListFailedSets(segment) {
		if set.IsOpen() && slices.Contains(set.Suspects, segment) {
			isLeftSuspect = isLeftSuspect || !canDivide(t, set.Suspects)
		}
	}
	switch {
	case e.HasFailedAlone(segment):
		return statepb.Condition_CONDITION_FAULTED
	case verdict >= estimate.InZone && record.Condition == statepb.Condition_CONDITION_FAULTED:
		return record.Condition
	case verdict >= estimate.InZone || t.Draft.HasBlownItsFuse(segment):
		return statepb.Condition_CONDITION_SUSPECT
	case verdict == estimate.Pending:
		return record.Condition
	case !e.IsSensed(segment) && !e.IsDead(segment):
		return record.Condition // markLive reads it.
	case verdict == estimate.Doubtful || isLeftSuspect:
		return statepb.Condition_CONDITION_DOUBTFUL
	case record.Condition == statepb.Condition_CONDITION_REPAIRED:
		return record.Condition
	}
	return statepb.Condition_CONDITION_NONE
}

// canDivide reports that a working switch lies between two of segments.
func canDivide(t *termView, segments []grid.SegmentIndex) bool {
	return slices.ContainsFunc(segments, func(segment grid.SegmentIndex) bool {
		return slices.ContainsFunc(t.Model.Segments[segment].Switches, func(sw grid.SwitchIndex) bool {
			record := t.Draft.Switch(sw)
			return slices.Contains(segments, t.Model.Switches[sw].Across(segment)) && !t.Contacts.IsSilent(sw) && !record.Stuck && !record.Local
		})
	})
}

// RecordSurvey logs the findings of a survey.
func (o *Observer) RecordSurvey(survey *Survey) {
	for _, change := range survey.conditions {
		o.Draft.UpdateSegment(change.segment, func(record *statepb.Segment) { record.Condition = change.condition })
		o.Logger.Debug("segment condition changed", "segment", o.Model.SegmentID(change.segment), "condition", change.condition)
		if change.condition == statepb.Condition_CONDITION_SUSPECT {
			o.markLateralsUnproved(change.segment)
		}
	}
	for _, segment := range survey.unrefuted {
		o.markInZone(segment)
	}
	o.recordOrigins(survey.origins)
	for _, segment := range survey.untested { // A sighting may assume a new test, so it comes later.
		o.Draft.UpdateSegment(segment, clearLostTest)
	}
	for _, s := range survey.sightings {
		o.recordSighting(s.sw, s.inference)
	}
	for _, sw := range survey.misaligned {
		o.startRecord(sw)
	}
	for segment := range o.iterateByTest(survey.outdated) {
		o.removeVoidTests(o.NewEstimate(), segment)
		o.extendTests(segment)
	}
	for _, sw := range survey.sensors {
		sides := o.Model.Switches[sw].Segments
		if o.Now < max(o.Times[sides[grid.From]].ChangedBefore, o.Times[sides[grid.To]].ChangedBefore)+inferenceWindow {
			o.pollSensors([]grid.SwitchIndex{sw})
		}
	}
	o.changed = append(o.changed, survey.outdated...)
	o.deriveSupply()
}
