// Package telemetry holds the newest status and the unlogged events of every controller,
// with proved bounds on when they were sampled. It is soft state: every replica keeps its own.
package telemetry

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/cpu"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/switchio"
)

const (
	// maxStoredEvents bounds the events of one link. The oldest are dropped, which leaves a gap.
	maxStoredEvents = 4 * switchio.RetainedEventCount
	// Within reorderWindow of a stored status, an older report that does not match it is taken as reordered.
	reorderWindow = 5 * time.Second
)

// ErrStale means that a report is a duplicate, a replay, or older than the stored status.
var ErrStale = errors.New("report is not newer than the stored status")

// Link is what is known about one controller.
type Link struct {
	Status fieldlink.Status
	// The status was sampled between SampledAfter and ReceivedAt, on the local
	// clock. Each is state.Never without a status or without a proof.
	SampledAfter, ReceivedAt time.Duration
	// DatedFrom is the result of Clocks.Translate for the stamp from which SampledAfter derives.
	DatedFrom time.Duration
	// A message sent at or after local time ContactAt had reached the controller by cabinet time ContactTime.
	ContactAt, ContactTime time.Duration
	// clockBound is a lower bound on the cabinet clock at ReceivedAt.
	clockBound time.Duration
	// ChangeCount counts the statuses that brought events, or changed more than the times, the witness and the current of a switch that is no breaker.
	ChangeCount uint32
	// KeyGeneration authenticated the newest status whose generation is known, or is 0. The caller of Record sets it.
	KeyGeneration uint32
	// Flags and Route are those of the report that brought Status.
	Flags fieldlink.Flags
	Route fieldlink.Route
	// NeedsFull means that a later report could not be completed from Status, or came unproved from another cabinet.
	NeedsFull bool
	// Events ascends, may have holes, and may hold events that are already logged. It is valid until the next call of Record.
	Events []switchio.Event
	// FirstRetained is the lowest sequence that the switch can still send.
	FirstRetained uint64
	// The status with sequence MovedSequence, received at MovedAt, was the last to show a new position.
	MovedSequence uint64
	MovedAt       time.Duration
	// BeforeMove is the last status that showed the other position.
	BeforeMove PositionSample
	// Replaced is from the last status of the previous cabinet, or zero.
	Replaced CabinetEnd
	// CurrentDrop is that of the last passage which was the only event between two statuses, or zero.
	CurrentDrop CurrentDrop
	// BeforeSag is from the status before the last one that flagged a sag, for a breaker with no indicator.
	BeforeSag CurrentSample
}

// CurrentSample is the current of a status that was sampled after the local time SampledAfter.
type CurrentSample struct {
	SampledAfter time.Duration
	CurrentA     uint32
	// Sequence is that of the last event of the status.
	Sequence uint64
}

// CurrentDrop holds the currents of the statuses before and after the passage in the event with Sequence.
type CurrentDrop struct {
	Sequence        uint64
	BeforeA, AfterA uint32
}

// CabinetEnd states that a cabinet had sensed no event after Sequence by the cabinet time Time.
type CabinetEnd struct {
	Cabinet  uint32
	Sequence uint64
	Time     time.Duration
}

// PositionSample holds what dates the position in a status. The fields are those of Link and its Status.
type PositionSample struct {
	SampledAfter, DatedFrom time.Duration
	MovedSequence, Epoch    uint64
}

var unheardLink = Link{SampledAfter: state.Never, DatedFrom: state.Never, ReceivedAt: state.Never, ContactAt: state.Never}

// IsHeard reports whether any status has arrived.
func (l *Link) IsHeard() bool { return l.ReceivedAt != state.Never }

// GetHopCount returns the length of the route over which the status came, or 0.
func (l *Link) GetHopCount() int {
	if l.Flags.Has(fieldlink.FlagDetour) {
		return int(l.Route.HopCount)
	}
	return 0
}

// GetClockBound returns a lower bound on the cabinet clock at local time now. The link must be heard.
func (l *Link) GetClockBound(now time.Duration) time.Duration {
	return l.clockBound + Shorten(now-l.ReceivedAt)
}

// GetBatteryRemaining returns the time until the cabinet's battery is empty, if that drains and the cabinet knows it.
func (l *Link) GetBatteryRemaining(now time.Duration) (remaining time.Duration, isKnown bool) {
	if emptyAt := l.Status.Equipment.BatteryEmptyAt; emptyAt != 0 {
		return max(0, emptyAt-l.GetClockBound(now)), true
	}
	return 0, false
}

// BuildReport returns the full report that gives another replica this status and its latest run of events.
func (l *Link) BuildReport() fieldlink.Report {
	count := 0
	for count < min(len(l.Events), switchio.RetainedEventCount) && l.Events[len(l.Events)-1-count].Sequence == l.Status.Sequence-uint64(count) {
		count++
	}
	flags := fieldlink.AllGroups | l.Flags&fieldlink.FlagDetour
	return fieldlink.Report{Status: l.Status, Flags: flags, Events: l.Events[len(l.Events)-count:], Route: l.Route}
}

// addEvents merges a gap-free run that ends with the newest event, and reports whether any was missing.
func (l *Link) addEvents(run []switchio.Event) bool {
	count, keptCount := len(l.Events), len(l.Events)
	for keptCount > 0 && l.Events[keptCount-1].Sequence >= run[0].Sequence {
		keptCount--
	}
	l.Events = append(l.Events[:keptCount], run...)
	l.Events = l.Events[max(0, len(l.Events)-maxStoredEvents):]
	return keptCount+len(run) > count
}

// Table holds the links of all controllers.
type Table struct {
	Clocks     Clocks
	model      *grid.Model
	links      []Link      // by grid.Model.GetControllerIndex
	roundTrips []roundTrip // by substation
	bandwidths []bandwidth // by substation
	// ShardCount is the number of shards, and shards holds that of each switch.
	ShardCount int
	shards     []uint8
	// reports has one for each shard, which Record reuses so that it does not allocate.
	reports []paddedReport
}

type paddedReport struct {
	fieldlink.Report
	suspends suspendDetector
	_        cpu.CacheLinePad
}

// NewTable returns an empty table for a replica whose clock has the id localClock.
func NewTable(model *grid.Model, localClock uint32) *Table {
	shards, shardCount := assignShards(model)
	return &Table{
		ShardCount: shardCount,
		shards:     shards,
		reports:    make([]paddedReport, shardCount),
		Clocks:     Clocks{Local: localClock},
		model:      model,
		bandwidths: newBandwidths(model),
		links:      slices.Repeat([]Link{unheardLink}, len(model.Controllers)+1),
		roundTrips: slices.Repeat([]roundTrip{unmeasuredRoundTrip}, len(model.Substations)),
	}
}

// Link returns the link of the controller of sw. The switches with no controller share one, which is never heard.
func (t *Table) Link(sw grid.SwitchIndex) *Link { return &t.links[t.model.GetControllerIndex(sw)] }

// RoundTrip returns the median of the recent round trips through the collector of sw, or over its route.
func (t *Table) RoundTrip(sw grid.SwitchIndex) time.Duration {
	r := &t.roundTrips[t.model.GetSubstation(sw)]
	return r.recent + time.Duration(t.Link(sw).GetHopCount())*r.perHop
}

// UsualRoundTrip is the round trip through the collector of sw, without the passing effect of a queue at the collector.
func (t *Table) UsualRoundTrip(sw grid.SwitchIndex) time.Duration {
	return t.roundTrips[t.model.Switches[sw].Substation].usual
}

// DiscardEvents drops the events of sw up to throughSequence.
func (t *Table) DiscardEvents(sw grid.SwitchIndex, throughSequence uint64) {
	link := t.Link(sw)
	for len(link.Events) > 0 && link.Events[0].Sequence <= throughSequence {
		if link.Events = link.Events[1:]; len(link.Events) == 0 {
			link.Events = nil
		}
	}
}

// DiscardLink returns sw to the state before its first status.
func (t *Table) DiscardLink(sw grid.SwitchIndex) {
	if t.model.HasController(sw) {
		*t.Link(sw) = unheardLink
		t.Link(sw).NeedsFull = true
	}
}

// Record decodes the report in payload, and stores it if it is newer than the stored status, in the switch's
// own order. It returns ErrStale, fieldlink.ErrMalformed, fieldlink.ErrMisaddressed for a switch with no controller,
// or fieldlink.ErrNoBase if it has set Link.NeedsFull.
func (t *Table) Record(now time.Duration, sw grid.SwitchIndex, payload []byte) error {
	if !t.model.HasController(sw) {
		return fieldlink.ErrMisaddressed
	}
	link, report := t.Link(sw), &t.reports[t.shards[sw]].Report
	switch err := report.Decode(payload, &link.Status); {
	case err == nil:
	case !errors.Is(err, fieldlink.ErrNoBase):
		return err
	case report.Time <= link.Status.Time && now-link.ReceivedAt < reorderWindow:
		return ErrStale
	default:
		link.NeedsFull = true
		return err
	}
	contactAt, sampledAfter, datedFrom := t.dateStatus(now, &report.Status)
	advanced := state.Never
	switch {
	case report.Cabinet == link.Status.Cabinet:
		if !report.IsAfter(&link.Status) {
			return ErrStale
		}
		// The earlier bound, advanced on the cabinet clock, keeps the benefit of the fastest stamp.
		if link.SampledAfter != state.Never {
			advanced = link.SampledAfter + Shorten(report.Time-link.Status.Time)
			if t.Clocks.IsChecked(link.DatedFrom) {
				t.reports[t.shards[sw]].suspends.observeClock(sw, advanced-now)
			}
		}
		link.clockBound = max(link.GetClockBound(now), report.Time)
	case link.IsHeard() && sampledAfter <= link.ReceivedAt: // It may be a replay from replaced electronics.
		link.NeedsFull = true
		return fieldlink.ErrNoBase
	default:
		replaced := CabinetEnd{link.Status.Cabinet, link.Status.Sequence, link.Status.Time}
		t.DiscardLink(sw)
		link.clockBound, link.Replaced = report.Time, replaced
	}
	t.storeReport(now, sw, report)
	link.ContactAt, contactAt = link.checkDate(link.ContactAt, link.ContactTime), link.checkDate(contactAt, report.ContactTime)
	if contactAt > link.ContactAt {
		link.ContactAt, link.ContactTime = contactAt, report.ContactTime
	}
	sampledBy := report.Time + time.Millisecond // The field link truncates it.
	sampledAfter, advanced = link.checkDate(sampledAfter, sampledBy), link.checkDate(advanced, sampledBy)
	// A bound that rests on a clock that may have stood still gives way to one that does not, even if that is lower.
	isChecked, wasChecked := sampledAfter != state.Never && t.Clocks.IsChecked(datedFrom), advanced != state.Never && t.Clocks.IsChecked(link.DatedFrom)
	if link.SampledAfter = advanced; isChecked && !wasChecked || isChecked == wasChecked && sampledAfter >= advanced {
		link.SampledAfter, link.DatedFrom = sampledAfter, datedFrom
	}
	if contactAt != state.Never {
		sample := now - contactAt - (report.Time - report.ContactTime)
		t.roundTrips[t.model.GetSubstation(sw)].addSample(sample, link.GetHopCount())
	}
	if report.Flags.Has(fieldlink.FlagProbeGap) {
		t.bandwidths[t.model.GetSubstation(sw)].addSample(report.ProbeGap)
	}
	return nil
}

// DateSample returns Link.SampledAfter and Link.DatedFrom of sw. If those rest on no checked clock, it dates
// the status again, since the clock that it echoes may have been related to the local one after its arrival.
func (t *Table) DateSample(sw grid.SwitchIndex) (sampledAfter, datedFrom time.Duration) {
	link := t.Link(sw)
	if t.Clocks.IsChecked(link.DatedFrom) || !link.IsHeard() {
		return link.SampledAfter, link.DatedFrom
	}
	_, sampledAfter, datedFrom = t.dateStatus(link.ReceivedAt, &link.Status)
	return link.checkDate(sampledAfter, link.Status.Time+time.Millisecond), datedFrom
}

// checkDate takes a local time that should precede cabinetTime. It returns state.Never instead if that time is in the future, or if
// the cabinet clock had passed cabinetTime by then. After an unnoticed stop of the local clock, another replica's stamp can translate to either.
func (l *Link) checkDate(local, cabinetTime time.Duration) time.Duration {
	if local == state.Never || local > l.ReceivedAt || l.GetClockBound(local) > cabinetTime {
		return state.Never
	}
	return local
}

// dateStatus returns lower bounds on the local times at which the echoed stamp was sent, and at which the
// cabinet clock read status.Time. All results are state.Never for a stamp of an unknown clock or from the future.
func (t *Table) dateStatus(now time.Duration, status *fieldlink.Status) (contactAt, sampledAfter, datedFrom time.Duration) {
	contactAt, datedFrom = t.Clocks.Translate(status.Clock, status.Stamp)
	if sampledAfter = contactAt + Shorten(status.Time-status.ContactTime); contactAt == state.Never || sampledAfter > now {
		return state.Never, state.Never, state.Never
	}
	return contactAt, sampledAfter, datedFrom
}

func (t *Table) storeReport(now time.Duration, sw grid.SwitchIndex, report *fieldlink.Report) {
	link := t.Link(sw)
	changes := report.FindChanges(&link.Status) &^ (fieldlink.GroupWitness | fieldlink.GroupLeader)
	if changes == fieldlink.GroupCurrent && t.model.Switches[sw].Heads == grid.None {
		changes = 0
	}
	hasNewSag := report.Flags.Has(fieldlink.FlagSag) ||
		report.Flags.Has(fieldlink.FlagEarlierSag) && !link.Flags.Has(fieldlink.FlagSag|fieldlink.FlagEarlierSag)
	if device := &t.model.Switches[sw]; hasNewSag && link.IsHeard() &&
		device.Heads != grid.None && device.Indicator == grid.IndicatorNone {
		link.BeforeSag = CurrentSample{link.SampledAfter, link.Status.CurrentA, link.Status.Sequence}
		link.ChangeCount++
	}
	if len(report.Events) > 0 && link.addEvents(report.Events) || changes != 0 {
		link.ChangeCount++
		link.FirstRetained = max(report.Sequence, switchio.RetainedEventCount) - switchio.RetainedEventCount + 1
		if last := len(report.Events) - 1; last >= 0 && report.Events[last].Passage != switchio.NoPassage &&
			link.IsHeard() && report.Sequence == link.Status.Sequence+1 {
			link.CurrentDrop = CurrentDrop{report.Sequence, link.Status.CurrentA, report.CurrentA}
		}
		if link.IsHeard() && report.Closed != link.Status.Closed {
			link.BeforeMove = PositionSample{link.SampledAfter, link.DatedFrom, link.MovedSequence, link.Status.Epoch}
			link.MovedSequence, link.MovedAt = report.Sequence, now
		}
	}
	link.Status, link.Flags, link.NeedsFull, link.ReceivedAt = report.Status, report.Flags, false, now
	link.Route = report.Route
}

// HasLineTest reports that the model gives sw a line test, and that the switch does not deny it. A move by hand tests nothing.
func (t *Table) HasLineTest(sw grid.SwitchIndex) bool {
	return t.model.Switches[sw].Remote && t.model.Switches[sw].LineTest && !t.HasLineTestMismatch(sw)
}

// HasLineTestMismatch reports that sw and the model disagree about its line test.
func (t *Table) HasLineTestMismatch(sw grid.SwitchIndex) bool {
	return t.Link(sw).IsHeard() && t.model.Switches[sw].LineTest != t.Link(sw).Status.HasLineTest
}
