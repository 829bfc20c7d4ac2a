// Package observe is the leader's first stage. It logs the switches' events, ends the commands
// that a status or the neighbours' voltages resolve, and logs what the estimator derives for
// planning and for the operators: positions, dead segments, cold load and faults.
package observe

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/judge"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/origin"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/indexmap"
)

// maxPassagesPerStep bounds the estimates for lateral incidents in one step.
const maxPassagesPerStep = 64

// maxEarlySourcesPerStep bounds the losses of sources that one step logs before the events of their breakers.
const maxEarlySourcesPerStep = 512

// Outcome is the end of a command.
type Outcome struct {
	Switch  grid.SwitchIndex
	Command *statepb.Command
	Result  fieldlink.Result
	// IsReached means that the switch has, or had, the commanded position.
	IsReached bool
	// IsInferred means that the neighbours' voltages stand in for the controller's answer.
	IsInferred bool
}

// Observer turns statuses into log records.
type Observer struct {
	*termView
	// Judge keeps the restrictions.
	Judge *judge.Judge
	// inheritedVersion is the end of the log at the start of the term.
	inheritedVersion uint64
	// inherited lists the switches of Resume that are yet to be examined.
	inherited []grid.SwitchIndex
	outcomes  []Outcome
	// changed lists the segments whose supply must be derived again.
	changed []grid.SegmentIndex
	// loopChanges lists the segments beside which a loop may have begun or ended since the last Step.
	loopChanges []grid.SegmentIndex
	// droppedSegments lists the segments that people's opens have cut off since the last Step.
	droppedSegments []int32
	// requestedOpens lists the operators' opens that have been logged since then.
	requestedOpens []requestedOpen
	// testedLaterals have regained supply with a failed test, which deriveOutages reviews at its end.
	testedLaterals []grid.SegmentIndex
	// cutOffSwitches lists the switches for which holdCutOffSegments is due, once the supply has been derived.
	cutOffSwitches []grid.SwitchIndex
	// inferences holds the silent switches to examine, each at least until its time in inferUntil.
	inferences  term.Timers[grid.SwitchIndex]
	inferUntil  map[grid.SwitchIndex]time.Duration
	compactions term.Timers[grid.SwitchIndex]
	// overflows holds the switches with more than maxEventCount events. Each Step empties it.
	overflows term.Timers[grid.SwitchIndex]
	// eventsRequestedAt is when the omitted events of a new cabinet were first requested.
	eventsRequestedAt map[grid.SwitchIndex]time.Duration
	// seenDeadTimes holds the sequence number of the latest status that showed a switch in a dead time.
	seenDeadTimes map[grid.SwitchIndex]uint64
	// lockoutsSeenAt holds the cabinet time of the first status that showed a lockout which settleLockout has yet to judge.
	lockoutsSeenAt map[grid.SwitchIndex]time.Duration
	// openMarks holds the switches whose open mark the readings may prove.
	openMarks term.Timers[grid.SwitchIndex]
	// passages holds the switches that fault current has passed and left live.
	passages    term.Timers[grid.SwitchIndex]
	unconfirmed unconfirmedSupplies
	// revisions holds the ids of the lateral incidents whose revision awaits further reports.
	revisions term.Timers[uint64]
	// alignments holds the switches that lack an outage which a neighbour has recorded.
	alignments term.Timers[grid.SwitchIndex]
	// sags holds the breakers whose sag awaits its examination, and lastSags the latest such sag of each.
	sags     term.Timers[grid.SwitchIndex]
	lastSags map[grid.SwitchIndex]sag
	// unanchored holds the times of the first and the last repair report beside each switch that had not been heard
	// by then. An anchor bounds the cabinet clock only at later log times, so the first one serves the reports between them.
	unanchored map[grid.SwitchIndex][]moment
	// revocableLostTests holds the segments whose LostTestBeforeMs rests only on this term's doubt about the log.
	revocableLostTests map[grid.SegmentIndex]bool
	// lastOutages gives an outage that is reported late the incident of its feeder's other segments.
	lastOutages map[grid.FeederIndex]outageStart
	// loggedOutages holds the last outages that this term has logged for each segment.
	loggedOutages indexmap.Table[grid.SegmentIndex, []loggedOutage]
	// sharedLosses holds the loss of each dead segment.
	sharedLosses indexmap.Table[grid.SegmentIndex, *sharedLoss]
	// changingRecords is the buffer of listChangingRecords.
	changingRecords []statepb.Segment
	// tripFinder caches the result of getTripFinder.
	tripFinder *origin.Finder
	wall       wallTracker
	// dueSources holds the sources whose loss may have begun, outlasted its delay or ended.
	dueSources term.Timers[grid.SourceIndex]
	// earlySources holds those whose loss only an unlogged status shows.
	earlySources term.Timers[grid.SourceIndex]
}

// New returns the Observer of a term.
func New(t *term.Term) *Observer {
	view := newTermView(t)
	inheritSequences(view)
	return &Observer{
		Judge: judge.New(t), lastSags: map[grid.SwitchIndex]sag{},
		termView: view, revocableLostTests: map[grid.SegmentIndex]bool{},
		seenDeadTimes:     map[grid.SwitchIndex]uint64{},
		lockoutsSeenAt:    map[grid.SwitchIndex]time.Duration{},
		eventsRequestedAt: map[grid.SwitchIndex]time.Duration{},
		wall:              wallTracker{wallMS: t.Draft.WallMS(), readAt: state.Never, confirmedAt: t.Now},
		lastOutages:       map[grid.FeederIndex]outageStart{}, inheritedVersion: t.Committed.Version, inferUntil: map[grid.SwitchIndex]time.Duration{}, unanchored: map[grid.SwitchIndex][]moment{},
	}
}

// RecordStatus logs whatever the newest status of sw, or its silence, adds to the draft.
func (o *Observer) RecordStatus(sw grid.SwitchIndex) {
	if link := o.Links.Link(sw); link.IsHeard() {
		o.recordEvents(sw, link)
		o.watchAlignment(sw)
		o.recordSequence(sw, &link.Status)
		o.recordSourceLoss(sw)
		o.noteSag(sw, link)
		if o.IsLogged(sw) {
			o.recordState(sw, link)
		}
	}
	o.noteSourceStatus(sw)
	o.Judge.NoteStatus(sw)
	o.watchOpenMarks(sw)
	for _, side := range o.Model.Switches[sw].Segments {
		if len(o.Draft.ListIncidentsOfSegment(side)) > 0 {
			o.changed = append(o.changed, side)
		}
		o.watchPendingSwitches(side)
		o.resumeRechecks(sw, side)
	}
	if record := o.Draft.Switch(sw); record.Pending != nil || record.Unverified {
		o.inferences.Schedule(sw, o.Now)
	}
}

// Step derives the consequences of the records so far, and returns the commands that have ended.
func (o *Observer) Step() []Outcome {
	o.Judge.RefillTimers()
	o.logClockSteps()
	o.examineInherited(inheritedCountPerStep, o.RecordStatus)
	o.revokeLostTests()
	o.alignments.RunDue(o.Now, term.NewCountBudget(maxPassagesPerStep), o.reviewAlignment)
	o.dueSources.RunDue(o.Now, nil, o.reviewSource)
	o.earlySources.RunDue(o.Now, term.NewCountBudget(maxEarlySourcesPerStep), o.reviewSource)
	o.deriveSupply()
	o.recheckUnconfirmed()
	o.examineDueSwitches()
	o.examineDuePassages()
	o.revisions.RunDue(o.Now, term.NewCountBudget(maxPassagesPerStep), o.resumeRevision)
	o.sags.RunDue(o.Now, nil, o.examineSag)
	o.compactEvents()
	o.compactOverflows()
	o.deriveSupply()
	o.reviewLoops()
	o.openMarks.RunDue(o.Now, nil, o.examineOpenMark)
	outcomes := o.outcomes
	o.outcomes = nil
	return outcomes
}

// NextDeadline returns when Step is next due.
func (o *Observer) NextDeadline() time.Duration {
	if len(o.changed)+len(o.outcomes)+len(o.inherited)+len(o.loopChanges) > 0 || o.Judge.NextDeadline() <= o.Now {
		return o.Now
	}
	return min(o.inferences.GetDeadline(), o.passages.GetDeadline(), o.compactions.GetDeadline(),
		o.unconfirmed.rechecks.GetDeadline(), o.openMarks.GetDeadline(), o.alignments.GetDeadline(),
		o.dueSources.GetDeadline(), o.earlySources.GetDeadline(), o.sags.GetDeadline(), o.revisions.GetDeadline(),
		o.Judge.NextDeadline())
}

// noteChange follows new observations of sw.
func (o *Observer) noteChange(sw grid.SwitchIndex) {
	o.Judge.NoteChange(sw)
	o.scheduleReviews(sw)
}

// scheduleReviews has all but the verdicts derived again from the record of sw.
func (o *Observer) scheduleReviews(sw grid.SwitchIndex) {
	for _, segment := range o.Model.Switches[sw].Segments {
		if o.Model.Segments[segment].Source == grid.None {
			o.changed, o.Times[segment].ChangedBefore = append(o.changed, segment), o.Now
		}
	}
	o.WakeSwitch(sw)
	o.scheduleCompaction(sw)
	if o.Draft.Switch(sw).Inferred.GetUnexamined() {
		o.compactions.Schedule(sw, o.Now)
	}
}
