package observe

import (
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/linetest"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/timeline"
)

// Nothing senses an ordinary lateral, so its records follow from those of its anchor and its switches, with no
// estimate.

// isLateralDead reports that a segment of an ordinary lateral counts as dead, given the record of its parent.
// A suspect does until its repair report, since a closed mark proves no repair.
func isLateralDead(t *termView, segment grid.SegmentIndex) bool {
	supply, record := t.Draft.Laterals.GetSupplySwitch(segment), t.Draft.Segment(segment)
	return t.Draft.IsDead(t.Model.Switches[supply].Across(segment)) || !t.Draft.IsClosed(supply) ||
		t.Draft.HasBlown(supply) || record.Restriction.GetImposed() >= statepb.Restriction_VERDICT_IN_ZONE
}

// recordLaterals brings the records of the ordinary laterals of anchor up to date with its own.
func (o *Observer) recordLaterals(anchor grid.SegmentIndex) {
	for _, segment := range o.Draft.Laterals.ListSegments(anchor) {
		switch dead, wasDead := isLateralDead(o.termView, segment), o.Draft.IsDead(segment); {
		case dead && !wasDead && o.Draft.IsDead(anchor):
			record := o.Draft.Segment(anchor)
			o.SetLossTime(segment, o.Times[anchor].LostAfter)
			o.startOutage(segment, record.Incident)
		case dead && !wasDead:
			parent := o.Model.Switches[o.Draft.Laterals.GetSupplySwitch(segment)].Across(segment)
			incident := o.Draft.Segment(parent).Incident
			if incident == 0 {
				incident = o.Draft.AllocateID()
			}
			o.startOutage(segment, incident)
		case !dead && wasDead:
			o.endLateralOutage(segment, anchor)
		case !dead:
			o.shareColdLoads(segment, anchor)
		}
	}
	o.shareOutageCause(anchor)
}

// shareOutageCause gives the ordinary laterals that lost supply with anchor its incident, and tells whether a command
// began it.
func (o *Observer) shareOutageCause(anchor grid.SegmentIndex) {
	shared, origin := o.Draft.Segment(anchor), statepb.Origin_ORIGIN_UNSPECIFIED
	if shared.Origin == statepb.Origin_ORIGIN_COMMAND || shared.Origin == statepb.Origin_ORIGIN_SOURCE {
		origin = shared.Origin
	}
	for _, segment := range o.Draft.Laterals.ListSegments(anchor) {
		if record := o.Draft.Segment(segment); shared.Dead && record.DeadSinceWallMs == shared.DeadSinceWallMs &&
			!isOriginSettled(record) && (record.Incident != shared.Incident || record.Origin != origin) &&
			!o.hasMarkAbove(segment) {
			o.Draft.UpdateSegment(segment,
				func(record *statepb.Segment) { record.Incident, record.Origin = shared.Incident, origin })
		}
	}
}

// hasMarkAbove reports that a switch between a segment of an ordinary lateral and its anchor has a mark.
func (o *Observer) hasMarkAbove(segment grid.SegmentIndex) bool {
	return o.Draft.Laterals.HasSwitchAbove(o.Model, segment, func(sw grid.SwitchIndex) bool {
		return o.Draft.Switch(sw).Inferred != nil
	})
}

// isConnectedLateral reports a segment of an ordinary lateral that is recorded as joined to its anchor.
// A hold of the anchor covers it, so it needs none of its own.
func (t *termView) isConnectedLateral(segment grid.SegmentIndex) bool {
	return t.Draft.Laterals.Contains(segment) &&
		!t.Draft.Laterals.HasSwitchAbove(
			t.Model,
			segment,
			func(sw grid.SwitchIndex) bool { return !t.Draft.IsClosed(sw) },
		)
}

// endLateralOutage logs the supply of a segment of an ordinary lateral. Nothing dates an outage of its own.
func (o *Observer) endLateralOutage(segment, anchor grid.SegmentIndex) {
	hasMark := o.hasMarkAbove(segment)
	if hasMark || o.Draft.Segment(segment).DeadSinceWallMs != o.Draft.Segment(anchor).DeadSinceWallMs {
		o.addColdLoad(segment, o.Settings.ColdLoad.GetFactor(o.Settings.ColdLoad.Ramp), 0, true)
	}
	o.endOutage(segment, func(record *statepb.Segment) {
		record.ColdLoads = o.mergeColdLoads(record.ColdLoads, o.Draft.Segment(anchor).ColdLoads)
		record.Held, record.HeldMs, record.Origin = false, 0, statepb.Origin_ORIGIN_UNSPECIFIED
		if !hasMark { // A closed mark may precede its close, so it ends no restriction.
			record.Restriction = nil
		}
	})
	if len(o.Draft.FailedTestsOf(segment)) > 0 {
		o.testedLaterals = append(o.testedLaterals, segment)
	}
	if supply := o.Draft.Laterals.GetSupplySwitch(segment); o.Draft.Switch(supply).Inferred != nil {
		o.scheduleCompaction(supply)
	}
}

// shareColdLoads gives a live segment of an ordinary lateral the cold load of an outage that only its anchor's
// switches recorded.
func (o *Observer) shareColdLoads(segment, anchor grid.SegmentIndex) {
	own := o.Draft.Segment(segment).ColdLoads
	if merged := o.mergeColdLoads(own, o.Draft.Segment(anchor).ColdLoads); !slices.Equal(merged, own) {
		o.Draft.UpdateSegment(segment, func(record *statepb.Segment) { record.ColdLoads = merged })
	}
}

// mergeColdLoads returns own with those of added that none of them covers. It drops the ended ones only if it adds one.
func (o *Observer) mergeColdLoads(own, added []*statepb.ColdLoad) []*statepb.ColdLoad {
	hasEnded := func(cold *statepb.ColdLoad) bool { return o.Draft.LogTime(o.Now) >= term.FromMS(cold.UntilMs) }
	for _, cold := range added {
		covers := func(other *statepb.ColdLoad) bool {
			return other.Factor >= cold.Factor && other.UntilMs >= cold.UntilMs
		}
		if !hasEnded(cold) && !slices.ContainsFunc(own, covers) {
			own = append(slices.DeleteFunc(slices.Clone(own), func(other *statepb.ColdLoad) bool {
				return hasEnded(other) || other.Factor <= cold.Factor && other.UntilMs <= cold.UntilMs
			}), cold)
		}
	}
	return own
}

// reviewLateralMark logs that the mark of a switch of an ordinary lateral has been examined, once it has.
// It drops a closed mark on which no restriction rests.
func (o *Observer) reviewLateralMark(sw grid.SwitchIndex) {
	sides, sighting := o.Model.Switches[sw].Segments[:], o.Draft.Switch(sw).Inferred
	// A test that followed the mark reached the lateral only if the switch had closed, so a later supply reaches it too.
	mayPrecedeMark := func(set *linetest.FailedSet) bool {
		l := o.NewTimeline()
		return !l.IsBefore(timeline.NewLogInstant(term.FromMS(sighting.LogTimeMs)), linetest.DateTest(l, set.Test))
	}
	isRestricted := func(segment grid.SegmentIndex) bool {
		return o.Draft.Laterals.Contains(segment) && (len(o.Draft.ListSuspectingCandidates(segment)) > 0 ||
			slices.ContainsFunc(o.NewEstimate().ListFailedSets(segment), mayPrecedeMark))
	}
	switch {
	case sighting.GetUnexamined():
		o.examineLateralMark(sw)
	case sighting == nil || slices.ContainsFunc(sides, o.Draft.IsDead):
	case slices.ContainsFunc(sides, isRestricted):
		o.scheduleCompaction(sw)
	default:
		o.dropSighting(sw)
		for _, side := range sides {
			o.removeVoidTests(o.NewEstimate(), side)
		}
	}
}

func (o *Observer) examineLateralMark(sw grid.SwitchIndex) {
	examiners, awaited, isUnindicated := o.NewEstimate().ListExaminers(sw)
	if len(awaited) > 0 {
		delay := 5 * inferenceInterval
		for _, examiner := range slices.DeleteFunc(awaited, o.Contacts.IsSilent) {
			delay = inferenceInterval
			o.pollSensors([]grid.SwitchIndex{examiner})
			o.passages.Schedule(examiner, o.Now)
		}
		o.compactions.Schedule(sw, o.Now+delay)
		return
	}
	for _, examiner := range examiners { // Their statuses are the proof.
		if o.IsLogged(examiner) {
			o.putObservation(examiner, estimate.Observation{CompleteUntil: o.Links.Link(examiner).Status.Time}, false)
		}
	}
	if isUnindicated {
		o.suspectUnindicatedLateral(sw)
	}
	examined := o.Draft.Switch(sw).Inferred.CloneVT()
	examined.Unexamined = false
	o.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Inferred = examined })
	o.noteChange(sw)
}

// listSegmentsBehind returns the segments of its zone that candidate supplies, by the recorded positions.
func (o *Observer) listSegmentsBehind(candidate *state.Candidate) []grid.SegmentIndex {
	return o.Draft.ListSegmentsBehind(o.Walker, candidate,
		func(sw grid.SwitchIndex) bool { return !o.Model.Switches[sw].Remote })
}
