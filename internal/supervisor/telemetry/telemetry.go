// Package telemetry holds the newest status of every controller, with proved
// bounds on when it was sampled. It is soft state: every replica keeps its own,
// and none of it is logged.
package telemetry

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// Outages that begin within outageSeriesWindow of the first form a series.
const outageSeriesWindow = time.Minute

// maxEstimateRoundTrips is the most by which the bounds on a sampling time may differ for an estimate.
const maxEstimateRoundTrips = 6

// Link is what is known about one controller.
type Link struct {
	Status fieldpb.Status
	// The status shows every change in the plant before SampledAfter, which allows for the sensing delay,
	// and none after ReceivedAt, on the local clock. Each is state.Never without a status or without a proof.
	SampledAfter, ReceivedAt time.Duration
	// IsTimed means that the status echoed a known clock. Otherwise SampledAfter is that of an older one.
	IsTimed bool
	// LostBefore is, for each dead side, an upper bound on when it lost voltage.
	LostBefore [2]time.Duration
	// Supplies holds, for each side, the supply that preceded its latest series of outages.
	Supplies [2]Supply
	// ContactAt is when the newest message that the controller has received was sent.
	ContactAt time.Duration
	// The status with reading number MovedReading, received at MovedAt, was the last to show a new position.
	MovedReading uint64
	MovedAt      time.Duration
	// fastest is the status of this boot that best bounds the controller's clock from above.
	fastest arrival
}

// arrival states that a status with the timestamp timeMs had arrived at a local time.
type arrival struct {
	timeMs uint64
	at     time.Duration
}

// getSampledBefore is ReceivedAt, or less if an earlier status shows that this one was delayed.
func (l *Link) getSampledBefore() time.Duration {
	return min(l.ReceivedAt, l.fastest.at+Lengthen(FromMilliseconds(l.Status.TimeMs+1-l.fastest.timeMs)))
}

// Supply states that every outage with a loss number above LossNumber began after LiveAt.
type Supply struct {
	LossNumber uint64
	LiveAt     time.Duration
}

// IsHeard reports whether any status has arrived.
func (l *Link) IsHeard() bool { return l.ReceivedAt != state.Never }

// Has reports whether the status carries flag.
func (l *Link) Has(flag fieldpb.Flag) bool { return l.Status.Flags&uint32(flag) != 0 }

// HasLostBothSides reports that the latest losses of voltage of the two sides belong to one event.
func (l *Link) HasLostBothSides() bool {
	return l.Status.FromLoss == l.Status.ToLoss || l.Has(fieldpb.Flag_FLAG_LOST_BOTH_SIDES)
}

// ExtrapolateClockMS returns a lower bound on the controller's clock at a local time after ReceivedAt.
func (l *Link) ExtrapolateClockMS(at time.Duration) uint64 {
	return l.Status.TimeMs + uint64(max(0, Shorten(at-l.ReceivedAt)).Milliseconds())
}

// BoundLocalTime returns a lower bound on the local time at which the controller's clock showed timeMs, or state.Never.
func (l *Link) BoundLocalTime(boot uint32, timeMs uint64) time.Duration {
	if l.SampledAfter == state.Never || l.Status.Boot != boot {
		return state.Never
	}
	elapsed := FromMilliseconds(l.Status.TimeMs+1) - FromMilliseconds(timeMs)
	if elapsed < 0 {
		return l.SampledAfter + Shorten(-elapsed)
	}
	return l.SampledAfter - Lengthen(elapsed)
}

// Terminal is a status's view of one side of the switch.
type Terminal struct {
	Live bool
	// PassageIn and PassageOut tell that fault current entered or left that side's segment.
	PassageIn, PassageOut bool
	// LossNumber and DeadFor describe the latest outage, which on a live side has ended.
	LossNumber uint64
	DeadFor    time.Duration
}

// Terminal returns the status of one side.
func (l *Link) Terminal(side grid.Side) Terminal {
	if side == grid.From {
		return Terminal{l.Has(fieldpb.Flag_FLAG_FROM_LIVE), l.Has(fieldpb.Flag_FLAG_FROM_IN), l.Has(fieldpb.Flag_FLAG_FROM_OUT),
			l.Status.FromLoss, FromMilliseconds(l.Status.FromDeadMs)}
	}
	return Terminal{l.Has(fieldpb.Flag_FLAG_TO_LIVE), l.Has(fieldpb.Flag_FLAG_TO_IN), l.Has(fieldpb.Flag_FLAG_TO_OUT),
		l.Status.ToLoss, FromMilliseconds(l.Status.ToDeadMs)}
}

// EarlierOutage is an outage of one side shortly before the present one. Its passage is given only if the supply was brief.
type EarlierOutage struct {
	PassageIn, PassageOut bool
	// SuppliedFor is how long the supply lasted, or 0 if the controller has observed no such outage.
	SuppliedFor time.Duration
}

// EarlierOutage returns what the status says about one side's earlier outage.
func (l *Link) EarlierOutage(side grid.Side) EarlierOutage {
	if side == grid.From {
		return EarlierOutage{l.Has(fieldpb.Flag_FLAG_EARLIER_FROM_IN), l.Has(fieldpb.Flag_FLAG_EARLIER_FROM_OUT), FromMilliseconds(uint64(l.Status.FromSupplyMs))}
	}
	return EarlierOutage{l.Has(fieldpb.Flag_FLAG_EARLIER_TO_IN), l.Has(fieldpb.Flag_FLAG_EARLIER_TO_OUT), FromMilliseconds(uint64(l.Status.ToSupplyMs))}
}

// PeerActions is what a controller has heard from its peers on one side in the present outage.
type PeerActions struct{ MayHaveOpened, IsAnyUnheard bool }

// HasMissedLoss reports that the controller has rebooted, or received a new grant, since the outage began.
func (p PeerActions) HasMissedLoss() bool { return p.MayHaveOpened && p.IsAnyUnheard }

// PeerActions returns what the status says about the peers on one side.
func (l *Link) PeerActions(side grid.Side) PeerActions {
	if side == grid.From {
		return PeerActions{l.Has(fieldpb.Flag_FLAG_FROM_PEERS_MAY_OPEN), l.Has(fieldpb.Flag_FLAG_FROM_PEER_UNHEARD)}
	}
	return PeerActions{l.Has(fieldpb.Flag_FLAG_TO_PEERS_MAY_OPEN), l.Has(fieldpb.Flag_FLAG_TO_PEER_UNHEARD)}
}

// FromMilliseconds converts a wire time. It saturates at about 35 years, so sums cannot overflow.
func FromMilliseconds(milliseconds uint64) time.Duration {
	return time.Duration(min(milliseconds, 1<<40)) * time.Millisecond
}

// Table holds the links of all controllers.
type Table struct {
	Clocks    Clocks
	model     *grid.Model
	senseTime time.Duration
	links     []Link
	lostAfter []time.Duration // by segment
	// untimedLosses bounds from above, by segment, the latest loss that a status without an echo has shown.
	untimedLosses []time.Duration
	roundTrips    []roundTrip // by substation
	heardCount    int
}

// NewTable returns an empty table for a replica whose clock has the id localClock.
// senseTime is the longest delay with which a switch senses a change.
func NewTable(model *grid.Model, localClock uint32, senseTime time.Duration) *Table {
	t := &Table{
		Clocks:     Clocks{Local: localClock},
		model:      model,
		senseTime:  senseTime,
		links:      make([]Link, len(model.Switches)),
		lostAfter:  make([]time.Duration, len(model.Segments)),
		roundTrips: make([]roundTrip, len(model.Substations)),
	}
	for i := range t.links {
		t.links[i] = Link{SampledAfter: state.Never, ReceivedAt: state.Never, ContactAt: state.Never, Supplies: [2]Supply{{LiveAt: state.Never}, {LiveAt: state.Never}}}
	}
	for i := range t.lostAfter {
		t.lostAfter[i] = state.Never
	}
	t.untimedLosses = slices.Clone(t.lostAfter)
	for i := range t.roundTrips {
		t.roundTrips[i] = roundTrip{initialRoundTrip, initialRoundTrip, medianStepShare / 4}
	}
	return t
}

// Link returns the link of the controller of sw.
func (t *Table) Link(sw grid.SwitchIndex) *Link { return &t.links[sw] }

// HasLineTest reports that the model gives sw a line test, and that its controller does not deny it.
func (t *Table) HasLineTest(sw grid.SwitchIndex) bool {
	return t.model.Switches[sw].LineTest && !t.links[sw].Has(fieldpb.Flag_FLAG_NO_LINE_TEST)
}

// HasLineTestMismatch reports that sw and the model disagree about its line test.
func (t *Table) HasLineTestMismatch(sw grid.SwitchIndex) bool {
	return t.links[sw].IsHeard() && t.model.Switches[sw].LineTest == t.links[sw].Has(fieldpb.Flag_FLAG_NO_LINE_TEST)
}

// HeardCount returns how many controllers have sent a status.
func (t *Table) HeardCount() int { return t.heardCount }

// RoundTrip returns the typical round trip to the controller of sw.
func (t *Table) RoundTrip(sw grid.SwitchIndex) time.Duration {
	return t.roundTrips[t.model.Switches[sw].Substation].recent
}

// UsualRoundTrip is RoundTrip without the passing effect of a queue at the collector.
func (t *Table) UsualRoundTrip(sw grid.SwitchIndex) time.Duration {
	return t.roundTrips[t.model.Switches[sw].Substation].usual
}

// LostAfter returns a lower bound on the time of the segment's latest reported loss of voltage.
func (t *Table) LostAfter(segment grid.SegmentIndex) time.Duration { return t.lostAfter[segment] }

// MayHaveLostBefore returns an upper bound on the segment's latest loss of voltage that LostAfter may not reflect.
func (t *Table) MayHaveLostBefore(segment grid.SegmentIndex) time.Duration {
	return t.untimedLosses[segment]
}

// Record stores status if it is newer than the stored one, in the switch's own
// order. It returns false for a duplicate, a replay or a reordered status.
func (t *Table) Record(now time.Duration, sw grid.SwitchIndex, status *fieldpb.Status) bool {
	link := &t.links[sw]
	if !link.IsHeard() {
		t.heardCount++
	} else if previous := &link.Status; status.Reading < previous.Reading ||
		status.Reading == previous.Reading && (status.Boot != previous.Boot || status.TimeMs <= previous.TimeMs) {
		return false
	}
	if link.IsHeard() && (link.Status.Flags^status.Flags)&uint32(fieldpb.Flag_FLAG_CLOSED) != 0 {
		link.MovedReading, link.MovedAt = status.Reading, now
	}
	previous := *link
	link.Status, link.ReceivedAt = *status, now
	if !previous.IsHeard() || previous.Status.Boot != status.Boot || link.getSampledBefore() == now {
		link.fastest = arrival{status.TimeMs, now}
	}
	// A bound for an older status holds for this one too. An echo from the future proves nothing.
	echo, ok := t.Clocks.Translate(status.Clock, FromMilliseconds(status.EchoMs))
	if link.IsTimed = ok && echo <= now; link.IsTimed {
		link.SampledAfter = max(link.SampledAfter, echo-t.senseTime)
		link.ContactAt = max(link.ContactAt, echo-FromMilliseconds(uint64(status.ContactMs)))
		t.roundTrips[t.model.Switches[sw].Substation].addSample(now - echo)
	}
	t.recordLosses(sw, &previous)
	return true
}

func (t *Table) recordLosses(sw grid.SwitchIndex, previous *Link) {
	link := &t.links[sw]
	for side, segment := range t.model.Switches[sw].Segments {
		terminal := link.Terminal(grid.Side(side))
		earlier := previous.Terminal(grid.Side(side))
		if earlier.Live && earlier.LossNumber != terminal.LossNumber && previous.SampledAfter > link.Supplies[side].LiveAt+outageSeriesWindow {
			link.Supplies[side] = Supply{earlier.LossNumber, previous.SampledAfter}
		}
		if terminal.Live {
			continue
		}
		after, before := link.SampledAfter-Lengthen(terminal.DeadFor)-time.Millisecond, link.ReceivedAt-Shorten(terminal.DeadFor)
		if previous.IsHeard() && !earlier.Live && earlier.LossNumber == terminal.LossNumber {
			before = min(before, previous.LostBefore[side])
		} else {
			after = max(after, previous.SampledAfter)
			if !link.IsTimed {
				t.untimedLosses[segment] = max(t.untimedLosses[segment], before)
			}
		}
		t.lostAfter[segment], link.LostBefore[side] = max(t.lostAfter[segment], after), before
	}
}

// EstimateTime returns the likeliest local time of an event that preceded the status of sw
// by ageMs, or false if the status was delayed too long for that. It is no bound.
func (t *Table) EstimateTime(sw grid.SwitchIndex, ageMs uint64) (time.Duration, bool) {
	after, before := t.boundSampleTime(sw)
	roundTrip, width := t.RoundTrip(sw), before-after
	// An echo is late only by the fastest downlink, so it is a better guide than the arrival.
	return after + min(width/2, roundTrip/4) - FromMilliseconds(ageMs), width < maxEstimateRoundTrips*roundTrip
}

// boundSampleTime bounds when the status of sw was sampled, if it shows the latest loss on each dead side.
// All switches around a segment sensed its loss of voltage within senseTime, so the fastest of their statuses dates the others.
func (t *Table) boundSampleTime(sw grid.SwitchIndex) (after, before time.Duration) {
	link := &t.links[sw]
	after, before = link.SampledAfter+t.senseTime, link.getSampledBefore()
	for _, segment := range t.model.Switches[sw].Segments {
		if !t.ShowsLatestLoss(sw, segment) {
			continue
		}
		deadFor := link.Terminal(t.model.Switches[sw].SideOf(segment)).DeadFor
		after = max(after, t.lostAfter[segment]+Shorten(deadFor))
		for _, other := range t.model.Segments[segment].Switches {
			if t.ShowsLatestLoss(other, segment) {
				before = min(before, t.links[other].LostBefore[t.model.Switches[other].SideOf(segment)]+t.senseTime+Lengthen(deadFor))
			}
		}
	}
	return after, before
}

// ShowsLatestLoss reports that the status of sw shows segment dead, and that no status proves a later loss.
func (t *Table) ShowsLatestLoss(sw grid.SwitchIndex, segment grid.SegmentIndex) bool {
	link, side := &t.links[sw], t.model.Switches[sw].SideOf(segment)
	return link.IsHeard() && !link.Terminal(side).Live && link.LostBefore[side] >= t.lostAfter[segment]
}
