package term

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// records presents the draft to the estimator. A status adds only the time up to which a record is complete.
type records struct{ *Term }

func (r records) GetSwitchRecord(sw grid.SwitchIndex) estimate.SwitchRecord {
	logged, observation, link := r.Draft.Switch(sw), r.Draft.Observation(sw), r.Links.Link(sw)
	record := estimate.SwitchRecord{
		Observation: *observation, IsClosed: logged.Closed, Command: r.getCommand(sw),
		IsHeld: logged.Held, IsHeldByOperator: logged.HeldByOperator,
		OperatorOpenEpoch: logged.OperatorOpenEpoch,
		IsSilent:          r.Contacts.IsSilent(sw), HasLineTest: r.Links.HasLineTest(sw), ReportsLineTest: r.MayTestLine(sw), HasBadIndicator: logged.IndicatorBad,
		SightingDroppedAt: FromMS(logged.SightingDroppedMs), ClosedSince: FromMS(logged.ClosedSinceMs),
	}
	record.ExaminedSequence, record.ClosedUntil = logged.ExaminedSequence, FromMS(logged.ClosedUntilMs)
	if earlier := logged.EarlierEquipment; earlier != nil {
		record.IndicatorUnusableUntil = FromMS(max(earlier.MarkedBadUntilMs, earlier.NoIndicatorUntilMs))
	}
	if record.IsUnsettled = r.Draft.IsUnsettled(sw); record.IsUnsettled {
		record.OrderedAt = FromMS(r.Draft.FindSwitchOrder(sw).OpenedMs)
	}
	record.MayHaveTripped, record.HasBlown = r.Draft.MayHaveTripped(sw), r.Draft.HasBlown(sw)
	record.MayBeSilent = r.Contacts.MayBeSilent(sw)
	record.IsUnreachable = record.IsSilent && (!r.Model.Switches[sw].Remote || r.Now >= r.Contacts.GetUnreachableTime(sw))
	record.MayHaveLostCommand = (!r.Contacts.IsWitnessChecked(sw) || !r.IsLogged(sw)) && r.Model.Switches[sw].Remote && !r.IsLogProvedComplete()
	if r.IsLogged(sw) {
		record.StatusAnchorCount = len(r.AppendStatusAnchors(record.StatusAnchors[:0], sw, link.ReceivedAt))
		record.CompleteUntil, record.IsMoving = link.Status.Time, link.Status.Moving
		record.UnloggedTime = link.Status.Time - observation.CompleteUntil
		record.Age, record.HasAge = telemetry.Lengthen(r.Now-link.SampledAfter), r.isAgeBounded(link)
		if record.HasAge {
			record.ExpectedAge = max(r.Now-link.ReceivedAt, r.Now-link.SampledAfter-fieldlink.GetMaxDrift(link.SampledAfter-link.DatedFrom))
		}
	} else if link.Replaced.Cabinet == logged.Cabinet && link.Replaced.Sequence == logged.Sequence {
		record.CompleteUntil = max(record.CompleteUntil, link.Replaced.Time)
	}
	if sighting := logged.Inferred; sighting != nil {
		record.Sighting = &estimate.Sighting{
			IsClosed: logged.Closed, HasTripped: logged.Tripped, HasStayedOpen: sighting.StayedOpen, IsByCommand: sighting.ByCommand, LogTime: FromMS(sighting.LogTimeMs),
			LastOpenAt: FromMS(sighting.LastOpenMs), IsUnexamined: sighting.Unexamined,
		}
	}
	return record
}

func (r records) IsUndisturbed(sw grid.SwitchIndex) bool {
	logged := r.Draft.Switch(sw)
	return logged.Closed && logged.Inferred == nil && len(r.Draft.Observation(sw).Events) == 0 && !r.Draft.HasBlown(sw)
}

// isAgeBounded reports that the local clock bounds the age of the newest status of link. It does not if it may have stopped since the
// stamp that dates the status: log time has jumped since then, the status seems to come from the future,
// or no peer has checked the clock since.
func (t *Term) isAgeBounded(link *telemetry.Link) bool {
	return link.SampledAfter != state.Never && link.SampledAfter <= t.Now && t.Links.Clocks.IsChecked(link.DatedFrom) &&
		(t.steadySince == t.Since || link.ContactAt >= t.steadySince)
}

func (r records) getCommand(sw grid.SwitchIndex) *estimate.Command {
	logged := r.Draft.Switch(sw)
	pending := logged.Pending
	switch {
	case logged.Unverified:
		return &estimate.Command{
			CanClose: true, CanOpen: true, CanCloseDead: logged.ClosedByOrder || r.MayLackLineTest(sw),
			MayCloseByHand: logged.ClosedByOrder, HasLoggedClose: pending.GetClose(),
			Target: grid.None, SettledAt: FromMS(max(logged.UnverifiedUntilMs, pending.GetSettledMs())),
		}
	case r.Draft.MayReclose(sw):
		return r.describeReclose(sw)
	case pending == nil:
		return nil
	}
	command := &estimate.Command{
		CanClose: pending.Close, CanCloseDead: pending.Dead, CanOpen: !pending.Close, CanInterrupt: !pending.Close && !pending.OnlyIfDead, IsOperatorOpen: !pending.Close && pending.ByOperator,
		Target: grid.None, ReleasedAt: FromMS(pending.ReleasedMs), SettledAt: FromMS(pending.SettledMs),
	}
	if pending.Close {
		command.Target = grid.SegmentIndex(pending.Energizes[0])
	}
	return command
}

func (r records) GetSegmentRecord(segment grid.SegmentIndex) estimate.SegmentRecord {
	logged := r.Draft.Segment(segment)
	record := estimate.SegmentRecord{
		RepairedAt: FromMS(logged.RepairedMs), LostTestBefore: FromMS(logged.LostTestBeforeMs),
		LostTestAfter: FromMS(logged.LostTestAfterMs),
	}
	record.Restriction = r.describeRestriction(segment)
	record.IsDead, record.IsLostSource = logged.Dead, state.HoldsLostSource(logged)
	record.IsUnpatrolled = logged.Unpatrolled
	for _, candidate := range r.Draft.ListSuspectingCandidates(segment) {
		record.Candidates = append(record.Candidates, estimate.Candidate{
			Switch: grid.SwitchIndex(candidate.Switch), IsMarked: !state.AwaitsMark(candidate),
			HasBlown: candidate.State == state.CandidateBlown, WasFoundOpen: candidate.State == state.CandidateOpened,
		})
	}
	return record
}

func (r records) describeRestriction(segment grid.SegmentIndex) estimate.Restriction {
	logged := r.Draft.Segment(segment)
	return estimate.Restriction{
		Counted:  estimate.Verdict(logged.Restriction.GetCounted()),
		Imposed:  estimate.Verdict(logged.Restriction.GetImposed()),
		OpenedAt: FromMS(logged.Restriction.GetOpenedMs()), RaisedAt: FromMS(logged.Restriction.GetRaisedMs()),
		Trippers: logged.Restriction.GetTrippers(),
		Awaited:  r.AwaitedReports[segment], SupplyCount: int(logged.UntestedSupplyCount),
	}
}

func (r records) ListTests(segment grid.SegmentIndex) (tests []estimate.Test) {
	for _, test := range r.Draft.FailedTestsOf(segment) {
		converted, isKnown := r.convertedTests[test]
		if !isKnown {
			converted = estimate.Test{
				ID: test.Id, Switch: grid.SwitchIndex(test.Switch), IsUnanswered: test.Assumed, LaterEpochs: test.LaterEpochs,
				Segments: state.ConvertIndexes[grid.SegmentIndex](test.Segments), Certain: state.ConvertIndexes[grid.SegmentIndex](test.Certain),
				Passed:     state.ConvertIndexes[grid.SegmentIndex](test.Passed),
				ReleasedAt: FromMS(test.ReleasedMs), SettledAt: FromMS(test.SettledMs), CabinetTime: FromMS(test.CabinetMs),
			}
			r.convertedTests[test] = converted
		}
		tests = append(tests, converted)
	}
	return tests
}

// MayLackLineTest reports that an earlier leader may have taken sw for a switch with no line test, and so closed it dead.
func (t *Term) MayLackLineTest(sw grid.SwitchIndex) bool {
	return !t.Links.HasLineTest(sw) || !t.Links.Link(sw).IsHeard()
}

// MayTestLine reports that sw says it has a line test or, before it is heard, that the model does.
func (t *Term) MayTestLine(sw grid.SwitchIndex) bool {
	return t.Model.Switches[sw].Remote && t.Model.Switches[sw].LineTest != t.Links.HasLineTestMismatch(sw)
}

// IsLogged reports that the draft holds exactly the events up to the newest status of sw.
func (t *Term) IsLogged(sw grid.SwitchIndex) bool {
	logged, link := t.Draft.Switch(sw), t.Links.Link(sw)
	return link.IsHeard() && link.Status.Cabinet == logged.Cabinet && link.Status.Sequence == logged.Sequence &&
		link.Status.Time >= t.Draft.Observation(sw).CompleteUntil
}

// IsLoggedUntil reports that the draft holds every event that sw has sensed by the local time until.
// Link.SampledAfter alone does not prove that, since the leader may postpone the logging of a breaker's status.
func (t *Term) IsLoggedUntil(sw grid.SwitchIndex, until time.Duration) bool {
	return t.Links.Link(sw).SampledAfter >= until && t.IsLogged(sw)
}

// AppendStatusAnchors appends what the newest status of sw proves about its cabinet clock: that it followed
// a stamp of this term, and that it had reached some time by the local time arrivedBy.
func (t *Term) AppendStatusAnchors(anchors []estimate.Anchor, sw grid.SwitchIndex, arrivedBy time.Duration) []estimate.Anchor {
	link := t.Links.Link(sw)
	if anchors = slices.Grow(anchors, 2); link.ContactAt >= t.steadySince {
		anchors = append(anchors, estimate.Anchor{LogTime: t.Draft.LogTime(link.ContactAt), CabinetTime: link.ContactTime})
	}
	arrivedBy = max(arrivedBy, t.steadySince)
	return append(anchors, estimate.Anchor{LogTime: t.Draft.LogTime(arrivedBy), CabinetTime: link.GetClockBound(arrivedBy), IsArrival: true})
}
