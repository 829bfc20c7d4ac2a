// Package judge is the leader's stage that keeps each segment's restriction.
//
// Every outage, and every supply that may have ended unseen, opens a restriction. Only a proof ends it: balanced counts
// (package evidence), a lasting supply, a passed line test or a repair report. Both are logged in the entry that logs
// their cause, so a later loss of events changes no verdict.
package judge

import (
	"cmp"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/timeline"
	"fenmark.example/fenmark/internal/util/indexmap"
)

const (
	// minSegmentsPerTask is how many segments repay the waking of a worker. A larger feeder than maxSegmentsPerTask is
	// divided.
	minSegmentsPerTask, maxSegmentsPerTask = 3, 12
	// maxTimersPerStep bounds the examinations that no report has caused. Each decision of a turn may make a Step, so
	// maxTimersPerRefill bounds them between two calls of RefillTimers.
	maxTimersPerStep   = 128
	maxTimersPerRefill = 4 * maxTimersPerStep
	// A verdict that awaits reports is examined again after 1/recheckAgeDivisor of its age, up to maxRecheckDelay,
	// and the time for which reports wait in the leader's own queues.
	recheckAgeDivisor = 8
	maxRecheckDelay   = 2 * time.Second
	// A pending segment with more than maxPromptInputCount inputs waits for delayPerInput for each.
	maxPromptInputCount = 64
	delayPerInput       = time.Millisecond
)

// Judge examines a segment again only when one of its inputs has changed.
type Judge struct {
	*termView
	// due lists the segments for the next Step, and timers holds those for a later one.
	due    []grid.SegmentIndex
	timers term.Timers[grid.SegmentIndex]
	// timerCount counts the timers that have fired since RefillTimers.
	timerCount int
	// results is the buffer of Step.
	results []examination

	watches indexmap.Table[grid.SegmentIndex, watch]
	// readers is the inverse of watch.inputs.
	readers indexmap.Table[grid.SwitchIndex, []grid.SegmentIndex]
	// doubtCount is the number of segments with a doubt.
	doubtCount int
	// energizedBy holds, by segment, a local time after the start of the latest supply that its own switches may not
	// have reported.
	energizedBy map[grid.SegmentIndex]time.Duration
	// doubtedAfterMS holds, for a segment whose doubt and restriction have no other cause than possible supplies of
	// this term, a log time before all of those.
	doubtedAfterMS map[grid.SegmentIndex]uint64
	// sharedAfter holds, for an unsensed segment with a restriction, a local time before a loss that it may have shared.
	sharedAfter map[grid.SegmentIndex]time.Duration
	// eventsAfter holds a local time before the events that each switch has added since the last Step.
	eventsAfter map[grid.SwitchIndex]time.Duration
}

// watch is what the next examination of a segment needs.
type watch struct {
	// inputs holds the switches that its last examination has read, if it is restricted.
	inputs []grid.SwitchIndex
	doubt  doubt
	// awaitsStatus means that a status with no event can change its verdict.
	awaitsStatus bool
	// hasNewEvents means that an input has gained an event since that examination. hasNewMarks is the same for the
	// marks of indicators, and hasEmptyRecords for new cabinets with no event.
	hasNewEvents, hasNewMarks, hasEmptyRecords bool
}

// doubt is why a segment needs a new proof.
type doubt uint8

const (
	noDoubt doubt = iota
	// possibleSupply: it may have been energized. That needs no restriction while closed switches join it to a source.
	possibleSupply
	// sharedLoss: it has no sensor, and one that may share its supply has reported a loss.
	sharedLoss
	// newOutage: it has been logged as dead, or both of the others apply.
	newOutage
)

func (j *Judge) setDoubt(segment grid.SegmentIndex, d doubt) {
	w := j.watches.GetPointer(segment)
	if w.doubt != noDoubt {
		j.doubtCount--
	}
	if w.doubt = d; d != noDoubt {
		j.doubtCount++
	}
}

func (j *Judge) addDoubt(segment grid.SegmentIndex, d doubt) {
	if earlier := j.watches.Get(segment).doubt; earlier != noDoubt && earlier != d {
		d = newOutage
	}
	j.setDoubt(segment, d)
}

// New returns the Judge of a term.
func New(t *term.Term) *Judge {
	return &Judge{
		termView: newTermView(t), energizedBy: map[grid.SegmentIndex]time.Duration{},
		sharedAfter: map[grid.SegmentIndex]time.Duration{}, eventsAfter: map[grid.SwitchIndex]time.Duration{},
		doubtedAfterMS: map[grid.SegmentIndex]uint64{},
	}
}

// NoteSegment has segment examined in the next Step.
func (j *Judge) NoteSegment(segment grid.SegmentIndex) {
	if j.Model.Segments[segment].Source == grid.None {
		j.due = append(j.due, segment)
	}
}

// NoteOutage follows the logging of segment as dead. An ordinary lateral shares the outages of its anchor, through
// which its every supply passes, and so needs no restriction for them.
func (j *Judge) NoteOutage(segment grid.SegmentIndex) {
	if !j.Draft.Laterals.Contains(segment) {
		j.setDoubt(segment, newOutage)
		j.NoteSegment(segment)
		j.noteUnansweredCloses(segment)
	}
}

// NoteChange follows a change of the record of sw.
func (j *Judge) NoteChange(sw grid.SwitchIndex) {
	changedAfter, isDated := j.eventsAfter[sw]
	switch {
	case isDated:
	case j.Now == j.Since && j.Model.Switches[sw].Remote:
		changedAfter = term.NoDeadline // A new term reviews every record, and observes nothing.
	default:
		changedAfter = state.Never
	}
	j.noteChangeAfter(sw, changedAfter)
}

// NoteReview follows a change of the record of sw that adds no event and no position.
func (j *Judge) NoteReview(sw grid.SwitchIndex) { j.noteChangeAfter(sw, term.NoDeadline) }

// noteChangeAfter notes that the record of sw has gained something that happened after the local time changedAfter.
func (j *Judge) noteChangeAfter(sw grid.SwitchIndex, changedAfter time.Duration) {
	// A fault that the flags point at is not judged again for a later change, which would only widen the time bounds.
	for _, segment := range j.readers.Get(sw) {
		restriction := j.Draft.Segment(segment).Restriction
		if counted := restriction.GetCounted(); counted != doubtful && counted != faulted ||
			changedAfter <= j.ToLocalTime(restriction.RaisedMs)+getReportHorizon(j.termView) {
			j.watches.GetPointer(segment).hasNewEvents = true
		}
	}
	j.noteInput(sw)
}

// NoteStatus follows a status of sw that has changed something, or the start of its silence.
func (j *Judge) NoteStatus(sw grid.SwitchIndex) {
	if j.Draft.Switch(sw).Silent || len(j.readers.Get(sw)) > 0 ||
		slices.ContainsFunc(j.Model.Switches[sw].Segments[:], j.Draft.IsDead) {
		j.recordSilence(sw)
	}
	if j.Contacts.GetSilentSince(sw) == j.Now && !j.Contacts.IsSilent(sw) {
		j.NoteChange(sw)
	} else {
		j.noteInput(sw)
	}
}

// recordSilence logs whether the controller of sw is silent. It is only for the switches around an outage, so that a
// radio failure in a healthy area logs nothing.
func (j *Judge) recordSilence(sw grid.SwitchIndex) {
	if isSilent := j.Contacts.IsSilent(sw) && j.Model.Switches[sw].Remote; isSilent != j.Draft.Switch(sw).Silent {
		j.Draft.UpdateSwitch(sw, func(record *statepb.Switch) { record.Silent = isSilent })
	}
}

// NoteRepair follows the repair report of segment.
func (j *Judge) NoteRepair(segment grid.SegmentIndex) {
	j.watches.GetPointer(segment).hasNewEvents = true
	j.NoteSegment(segment)
}

func (j *Judge) noteInput(sw grid.SwitchIndex) {
	for _, segment := range j.readers.Get(sw) {
		j.noteReader(segment)
	}
	for _, side := range j.Model.Switches[sw].Segments {
		if j.Draft.Segment(side).Restriction != nil || j.getOutageNumber(side) > j.Draft.Segment(side).SettledOutage {
			j.NoteSegment(side)
		}
	}
}

// NoteHeartbeat follows a status of sw that has changed nothing.
func (j *Judge) NoteHeartbeat(sw grid.SwitchIndex) {
	for _, segment := range j.readers.Get(sw) {
		if j.watches.Get(segment).awaitsStatus && slices.Contains(j.Model.Switches[sw].Segments[:], segment) {
			j.NoteSegment(segment)
		} else if j.watches.Get(segment).awaitsStatus {
			j.noteReader(segment)
		}
	}
}

// noteReader has segment examined after a change of one of its inputs. While its reports are awaited, a segment deep in
// a large feeder reads every switch up to the breaker. No close can reach it then, so it takes their changes together.
func (j *Judge) noteReader(segment grid.SegmentIndex) {
	if j.Draft.Segment(segment).Restriction.GetCounted() != pending ||
		len(j.watches.Get(segment).inputs) <= maxPromptInputCount {
		j.due = append(j.due, segment)
	} else {
		j.timers.Schedule(segment, j.Now+time.Duration(len(j.watches.Get(segment).inputs))*delayPerInput)
	}
}

// IsInput reports that the verdict of a restricted segment may yet change by the events of sw.
func (j *Judge) IsInput(sw grid.SwitchIndex) bool {
	return slices.ContainsFunc(j.readers.Get(sw), func(segment grid.SegmentIndex) bool {
		counted := j.Draft.Segment(segment).Restriction.GetCounted()
		return counted != cleared && counted != faulted
	})
}

// NextDeadline returns when Step is next due.
func (j *Judge) NextDeadline() time.Duration {
	if len(j.due) > 0 {
		return j.Now
	}
	return j.timers.GetDeadline()
}

// RefillTimers lets the following Steps examine maxTimersPerRefill more segments whose timers are due.
func (j *Judge) RefillTimers() { j.timerCount = 0 }

// Step logs the restrictions and the proofs that are due, and returns the segments whose verdict has changed.
func (j *Judge) Step() (changed []grid.SegmentIndex) {
	hasBudget := term.NewCountBudget(min(maxTimersPerStep, maxTimersPerRefill-j.timerCount))
	j.timers.RunDue(j.Now, hasBudget, func(segment grid.SegmentIndex) {
		j.timerCount++
		j.NoteSegment(segment)
	})
	if len(j.eventsAfter) > 0 {
		defer func() { j.eventsAfter = map[grid.SwitchIndex]time.Duration{} }()
	}
	if len(j.due) == 0 {
		return nil
	}
	slices.Sort(j.due)
	segments := slices.Compact(j.due)
	j.due = nil
	j.results = slices.Grow(j.results[:0], len(segments))
	results := j.results[:len(segments)]
	defer clear(results)
	caches := make([]stepCache, min(len(segments), len(j.WorkerTools)))
	tasks := j.divideByFeeder(segments)
	j.RunOnWorkers(len(tasks)-1, func(own *term.Term, task int) {
		r := reader{newTermView(own), &caches[own.WorkerIndex]}
		r.selectFeeder(j.Model.Segments[segments[tasks[task]]].Feeder)
		for index := tasks[task]; index < tasks[task+1]; index++ {
			results[index] = j.examineSegment(r, segments[index])
		}
	})
	j.Counters["segment_judged"] += uint64(len(segments))
	for index := range results {
		if j.recordExamination(&results[index]) {
			changed = append(changed, segments[index])
		}
	}
	for index := range results {
		if results[index].isNewlyLocated {
			j.reviewUnindicatedZone(segments[index])
		}
		if results[index].isSettledUnjudged {
			changed = append(changed, j.suspectUnreportedLaterals(segments[index])...)
		}
		if outageMS := results[index].uncountedMS; outageMS != 0 && !j.Draft.Laterals.Contains(segments[index]) {
			changed = append(changed, j.suspectBeyondOpenMarks(segments[index], outageMS)...)
		}
	}
	return changed
}

// divideByFeeder returns the index in segments at which each task starts, and their length. The segments of a feeder
// share its reports and its tree, which each worker would otherwise derive again.
func (j *Judge) divideByFeeder(segments []grid.SegmentIndex) []int {
	starts := []int{0}
	for index := 1; index < len(segments); index++ {
		isNewFeeder := j.Model.Segments[segments[index]].Feeder != j.Model.Segments[segments[index-1]].Feeder
		if length := index - starts[len(starts)-1]; length == maxSegmentsPerTask ||
			isNewFeeder && length >= minSegmentsPerTask {
			starts = append(starts, index)
		}
	}
	return append(starts, len(segments))
}

// recordExamination logs x, and reports whether it has changed the verdict.
func (j *Judge) recordExamination(x *examination) (hasChanged bool) {
	if j.awaitsNewRecord(x) {
		j.timers.Schedule(x.segment, j.Now+term.StepInterval)
		return false
	}
	for _, sw := range x.inputs {
		if j.Contacts.IsSilent(sw) {
			j.recordSilence(sw)
		}
	}
	logged := *j.Draft.Segment(x.segment)
	w := j.watches.GetPointer(x.segment)
	if w.hasNewMarks, w.hasEmptyRecords, w.hasNewEvents = false, false, false; !x.keepsDoubt {
		j.setDoubt(x.segment, noDoubt)
	}
	if x.next.Restriction == nil {
		x.inputs, x.awaited, x.awaitsStatus, x.recheckAt = nil, nil, false, term.NoDeadline
		delete(j.sharedAfter, x.segment)
	}
	if x.next.Restriction.GetOpenedMs() == 0 && !x.keepsDoubt || x.doubtedAfterMS == 0 {
		delete(j.doubtedAfterMS, x.segment)
	}
	earlierInputs := w.inputs
	j.setInputs(x.segment, x.inputs)
	defer func() {
		for _, sw := range earlierInputs {
			j.releaseReplacedRecord(sw)
		}
	}()
	w.awaitsStatus = x.awaitsStatus
	if j.timers.Cancel(x.segment); x.recheckAt != term.NoDeadline {
		if len(x.awaited) > 0 {
			age := j.Now - j.ToLocalTime(x.next.Restriction.RaisedMs)
			x.recheckAt = max(x.recheckAt, j.Now+min(age/recheckAgeDivisor, maxRecheckDelay)+j.Progress.InputDelay)
		}
		j.timers.Schedule(x.segment, x.recheckAt)
	}
	if !slices.Equal(j.AwaitedReports[x.segment], x.awaited) {
		if j.AwaitedReports[x.segment] = x.awaited; x.awaited == nil {
			delete(j.AwaitedReports, x.segment)
		}
		j.WakeSegment(x.segment)
	}
	if isSameRestriction(logged.Restriction, x.next.Restriction) && logged.SettledOutage == x.next.SettledOutage &&
		logged.ProvedMs == x.next.ProvedMs && logged.UntestedSupplyCount == x.next.UntestedSupplyCount {
		return false
	}
	j.StampLogTime()
	if counted := logged.Restriction.GetCounted(); isFinalVerdict(counted) &&
		counted != x.next.Restriction.GetCounted() && logged.RepairedMs < logged.Restriction.RaisedMs &&
		!j.hasAddedEvents(earlierInputs) {
		j.logHeartbeats(earlierInputs)
	}
	j.Draft.LowerVerdict(x.segment, x.proofs, func(record *statepb.Segment) {
		record.Restriction, record.SettledOutage = x.next.Restriction, x.next.SettledOutage
		record.ProvedMs, record.UntestedSupplyCount = x.next.ProvedMs, x.next.UntestedSupplyCount
		record.AssumedSupplyMs = x.next.AssumedSupplyMs
	})
	if j.IsDebugging() {
		j.Logger.Debug("segment judged", "segment", j.Model.SegmentID(x.segment), "reason", x.reason,
			"counted", x.next.Restriction.GetCounted(), "imposed", x.next.Restriction.GetImposed(),
			"settled", x.next.SettledOutage)
	}
	j.WakeSegment(x.segment)
	before, after := logged.Restriction, j.Draft.Segment(x.segment).Restriction
	if x.isNewlyLocated = before.GetCounted() < inZone && after.GetCounted() >= inZone; x.isNewlyLocated {
		j.withdrawCloses(x.segment)
	}
	return max(before.GetCounted(), before.GetImposed()) != max(after.GetCounted(), after.GetImposed())
}

// logHeartbeats logs the newest statuses of switches, since a verdict rests on them. That of a replaced cabinet is its
// last.
func (j *Judge) logHeartbeats(switches []grid.SwitchIndex) {
	for _, sw := range switches {
		added := timeline.Observation{CompleteUntil: getCompleteUntil(j.termView, sw)}
		if added.CompleteUntil <= j.Draft.Observation(sw).CompleteUntil {
			continue
		}
		if j.IsLogged(sw) {
			added.Anchors = j.AppendStatusAnchors(nil, sw, j.Now)
		} else {
			loggedAt := term.FromMS(term.RoundUpMS(j.StampLogTime()))
			added.Anchors = []timeline.Anchor{{LogTime: loggedAt, CabinetTime: added.CompleteUntil, IsArrival: true}}
		}
		j.Draft.PutObservation(sw, added, false)
	}
}

// hasAddedEvents reports that one of switches has added an event since the last Step.
func (j *Judge) hasAddedEvents(switches []grid.SwitchIndex) bool {
	return slices.ContainsFunc(switches, func(sw grid.SwitchIndex) bool {
		_, hasEvents := j.eventsAfter[sw]
		return hasEvents
	})
}

func isSameRestriction(a, b *statepb.Restriction) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.Counted == b.Counted && a.OpenedMs == b.OpenedMs && a.RaisedMs == b.RaisedMs &&
		a.LastOutage == b.LastOutage && a.EnergizedByMs == b.EnergizedByMs && a.Imposed == b.Imposed &&
		a.ImposedMs == b.ImposedMs && a.ImposedBySilence == b.ImposedBySilence && a.TestedMs == b.TestedMs &&
		slices.Equal(a.Trippers, b.Trippers)
}

func (j *Judge) setInputs(segment grid.SegmentIndex, inputs []grid.SwitchIndex) {
	w := j.watches.GetPointer(segment)
	if slices.Equal(w.inputs, inputs) {
		return
	}
	for _, sw := range w.inputs {
		readers := j.readers.GetPointer(sw)
		*readers = slices.DeleteFunc(*readers, func(other grid.SegmentIndex) bool { return other == segment })
	}
	for _, sw := range inputs {
		readers := j.readers.GetPointer(sw)
		*readers = append(*readers, segment)
	}
	w.inputs = inputs
}

// Impose gives segment at least verdict, until its repair report, its lasting supply or a passed line test.
func (j *Judge) Impose(segment grid.SegmentIndex, verdict statepb.Restriction_Verdict) {
	j.imposeSince(segment, verdict, term.RoundUpMS(j.StampLogTime()))
}

// ImposeUntilReported is Impose for a fault that a closed mark extends to segment. If only controllers bound it, it was
// reached across a silent one, and so their counts end that verdict too.
func (j *Judge) ImposeUntilReported(segment grid.SegmentIndex, verdict statepb.Restriction_Verdict) {
	earlier := j.Draft.Segment(segment).Restriction
	hasOtherCause := earlier.GetImposed() != cleared && !earlier.ImposedBySilence
	if j.Impose(segment, verdict); !hasOtherCause {
		next := j.Draft.Segment(segment).Restriction.CloneVT()
		next.ImposedBySilence = true
		j.Draft.UpdateSegment(segment, func(record *statepb.Segment) { record.Restriction = next })
	}
}

// MarkIndicator sets whether the indicator of sw is ignored. The mark applies to the present outages too, and neither
// it nor its removal lowers a verdict. After its removal, it still applies to each loss that may precede that.
func (j *Judge) MarkIndicator(sw grid.SwitchIndex, isBad bool) {
	earlier := j.Draft.Switch(sw).EarlierEquipment
	if !isBad {
		earlier = cmp.Or(earlier.CloneVT(), &statepb.EarlierEquipment{})
		earlier.MarkedBadUntilMs = term.RoundUpMS(j.StampLogTime())
	}
	j.Draft.UpdateSwitch(sw, func(record *statepb.Switch) {
		record.IndicatorBad, record.EarlierEquipment = isBad, earlier
	})
	for _, segment := range slices.Clone(j.readers.Get(sw)) {
		j.watches.GetPointer(segment).hasNewMarks = true
		j.NoteSegment(segment)
		if counted := j.Draft.Segment(segment).Restriction.GetCounted(); !isBad && counted == doubtful {
			j.Impose(segment, counted)
		}
	}
	for _, side := range j.Model.Switches[sw].Segments {
		if isBad && j.Draft.IsDead(side) && j.Draft.Segment(side).Restriction.GetCounted() < inZone {
			j.reopenOutages(side, j.Draft.Segment(side).OutageCount)
		}
	}
}

// reopenOutages withdraws the counts that have settled the outages of segment after the one with that number, and the
// present outages of the rest of its zone. It follows a fact that those counts ignored.
func (j *Judge) reopenOutages(segment grid.SegmentIndex, number uint32) {
	if j.Draft.Segment(segment).SettledOutage <= number {
		return
	}
	for _, member := range j.Walker.Walk(func(sw grid.SwitchIndex, far grid.SegmentIndex) bool {
		return !j.Model.Switches[sw].Remote && j.Draft.IsClosed(sw) && !j.Draft.Laterals.Contains(far)
	}, segment).Segments {
		logged := j.Draft.Segment(member)
		if logged.Condition == statepb.Condition_CONDITION_REPAIRED || member != segment && !logged.Dead {
			continue
		}
		j.Draft.UpdateSegment(member, func(record *statepb.Segment) {
			if record.ProvedMs = 0; member == segment {
				record.SettledOutage = number
			} else {
				record.SettledOutage = min(record.SettledOutage, record.OutageCount)
			}
		})
		if j.NoteSegment(member); logged.Dead {
			j.setDoubt(member, newOutage)
		}
	}
}

// imposeSince is Impose for a cause that precedes the log time causeMS.
func (j *Judge) imposeSince(segment grid.SegmentIndex, verdict statepb.Restriction_Verdict, causeMS uint64) {
	next := j.Draft.Segment(segment).Restriction.CloneVT()
	if next == nil {
		next = &statepb.Restriction{}
	}
	repair := state.Proof{Kind: state.RepairReport, Segment: segment, LogTimeMS: j.Draft.Segment(segment).RepairedMs}
	if next.ImposedMs <= repair.LogTimeMS {
		next.Imposed = cleared
	}
	next.Imposed, next.ImposedMs, next.ImposedBySilence = max(next.Imposed, verdict), max(next.ImposedMs, causeMS), false
	j.Draft.LowerVerdict(segment, []state.Proof{repair}, func(record *statepb.Segment) { record.Restriction = next })
	j.NoteSegment(segment)
	j.WakeSegment(segment)
}
