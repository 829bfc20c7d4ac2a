package evidence

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/planted"
)

// Settings describes the equipment.
type Settings struct {
	// SenseTime is the longest that a switch takes to sense a change.
	SenseTime time.Duration
	// MaxTripTime is the longest that protection takes to clear a fault.
	MaxTripTime time.Duration
	// UsualTripTime, unless 0, is the time after which protection is late. A longer supply contradicts a located fault.
	UsualTripTime time.Duration
	// MatchesByTime matches the losses of two segments by their times, where those allow only one match. That can take
	// another trip's exit for the loss's own, so the result may raise a verdict, and never lower one.
	MatchesByTime bool
}

func (s Settings) getWindow() time.Duration { return switchio.GetGroupWindow(s.SenseTime) }

// Report is the latest status of one switch. It may be of any age.
type Report struct {
	Counters
	// SampledAt is the cabinet time of the sampling.
	SampledAt time.Duration
	// FlagResetAt is, for a latched indicator, the cabinet time since which its flag has been reset, or else Never.
	FlagResetAt time.Duration
	// SampledAfter and ReceivedAt bound the sampling on the caller's clock. SampledAfter is Never without a proof.
	SampledAfter, ReceivedAt time.Duration
}

// DropFlags returns a copy of r that holds the switch's own trips, and no flag of its indicator.
func (r *Report) DropFlags() *Report {
	keepTrips := func(passages []Passage) []Passage {
		return slices.DeleteFunc(slices.Clone(passages), func(p Passage) bool { return p.Direction != switchio.NoPassage })
	}
	result := *r
	result.RecentPassages = keepTrips(r.RecentPassages)
	for side := range result.Sides {
		losses := slices.Clone(r.Sides[side].Losses)
		for index := range losses {
			losses[index].Passages, losses[index].HasFalseFlag = keepTrips(losses[index].Passages), false
		}
		result.Sides[side].Losses = losses
	}
	return &result
}

// interval is a closed range on the caller's clock. It is empty if first exceeds last.
type interval struct{ first, last time.Duration }

func (i interval) overlaps(other interval) bool {
	return max(i.first, other.first) <= min(i.last, other.last)
}
func (i interval) contains(other interval) bool {
	return i.first <= other.first && other.last <= i.last
}

// boundChange returns the interval in which a change happened that was sensed at the cabinet time sensedAt.
func (r *Report) boundChange(sensedAt time.Duration, settings Settings) interval {
	age := r.SampledAt - sensedAt
	drift := switchio.GetGroupWindow(age) - age
	return interval{r.SampledAfter - age - drift - settings.getWindow(), r.ReceivedAt - age + drift}
}

// boundState returns an interval throughout which a state held that was sensed between two cabinet times.
func (r *Report) boundState(from, until time.Duration, settings Settings) interval {
	return interval{r.boundChange(from, settings).last, r.boundChange(until, settings).first}
}

// Baseline states that a proof for the judged segment has settled the losses of one terminal up to LossCount. It is
// zero without a proof. Each segment has its own for each terminal of its zone.
type Baseline struct{ Cabinet, LossCount uint32 }

// Terminal is the side of a switch with a controller that lies in a zone. Its times are on the caller's clock.
type Terminal struct {
	// Switch identifies the switch in Judgement.Trippers.
	Switch int
	// Side is 0 for `from` and 1 for `to`.
	Side int
	// Segment identifies the segment that it touches. Terminals of one segment sense the same losses.
	Segment int
	// FarSegment is the one that the other side of the switch touches.
	FarSegment int
	// Section is equal for two terminals only if no fuse, or other protection with no controller, lies between them.
	Section int
	// Fuse identifies, if Section is not that of the judged segment, the fuse between them that is nearest to the segment.
	Fuse int
	// Report is nil if the switch has never reported.
	Report   *Report
	Baseline Baseline
	// Continuation, unless nil, is a later report with other numbers, which adds no event to Report.
	Continuation *Report
	// HasIndicator and IsProtective are those of the model.
	HasIndicator, IsProtective bool
	// IsSilent means that the controller has exceeded its silence timeout, so its report is not merely late.
	IsSilent bool
	// IsDetached means that a switch between it and the judged segment may have been open, so that its lasting supplies
	// settle nothing.
	IsDetached bool
	// IsNumbered means that its LossCount is equal, at one loss, to that of each other such terminal of its segment.
	IsNumbered bool
	// MayCollapse means that it also reports a loss when a fault collapses its voltage, before any trip.
	MayCollapse bool
	// IsLatched means that a flag hides further passages until it resets.
	IsLatched bool
	// These are the latest times at which the switch may have been closed, may have supplied the zone, and may have
	// carried current to protection that trips without a loss in the zone, its own included. Each may be Never.
	ClosedUntil, SupplyUntil, ProtectionUntil time.Duration
	// IsAtSource means that the far side is a source.
	IsAtSource bool
	// IsFarZoneUnfused means that the zone on the far side holds no fuse that may have been closed.
	IsFarZoneUnfused bool
	// ListBeyond returns the other terminals of the zone on the far side. Its recursion must end. It is nil if that side
	// is a source, or lies in the same zone.
	ListBeyond func() []Terminal
}

// history is the voltage history of a terminal that has a Report.
type history struct {
	*Terminal
	*Side
	settings Settings
}

func (t *Terminal) getHistory(settings Settings) history {
	return history{t, &t.Report.Sides[t.Side], settings}
}

func (h history) getLastIndex() int { return len(h.Losses) - 1 }

func (h history) boundLoss(index int) interval {
	return h.Report.boundChange(h.Losses[index].LostAt, h.settings)
}

// getSupplyTimes returns the cabinet times of the supply that loss index ends. The index after the last loss
// selects the present supply. ok is false if there is no such supply.
func (s *Side) getSupplyTimes(index int, sampledAt time.Duration) (from, until time.Duration, ok bool) {
	if index > 0 && index < len(s.Losses) {
		return s.Losses[index].SuppliedAt, s.Losses[index].LostAt, true
	}
	return s.SuppliedAt, sampledAt, index == len(s.Losses) && s.IsLive
}

// boundSupply returns an interval throughout which the supply of getSupplyTimes lasted.
func (h history) boundSupply(index int) interval {
	if from, until, ok := h.getSupplyTimes(index, h.Report.SampledAt); ok {
		return h.Report.boundState(from, until, h.settings)
	}
	return interval{0, Never}
}

// getOutageEnd returns the latest cabinet time at which the outage after loss index was sensed.
func (h history) getOutageEnd(index int) time.Duration {
	if until, _, hasEnded := h.getSupplyTimes(index+1, h.Report.SampledAt); hasEnded {
		return until
	}
	return h.Report.SampledAt
}

// boundOutage returns an interval throughout which the outage after loss index lasted.
func (h history) boundOutage(index int) interval {
	return h.Report.boundState(h.Losses[index].LostAt, h.getOutageEnd(index), h.settings)
}

// FindLastingSupply returns the index of the loss that ends the latest lasting supply of s, and the cabinet time up to
// which that was sensed. The index is len(s.Losses) for a supply that lasts until sampledAt, and 0 if there is none.
func (s *Side) FindLastingSupply(sampledAt time.Duration, settings Settings) (index int, until time.Duration) {
	for index = len(s.Losses); index > 0; index-- {
		from, until, ok := s.getSupplyTimes(index, sampledAt)
		if ok && (switchio.HasOutlastedTrip(until-from, settings.MaxTripTime, settings.SenseTime) ||
			planted.IsActive(planted.ShortSupplyProves) && until-from > settings.MaxTripTime) {
			return index, until
		}
	}
	return 0, Never
}

// findLastingSupply returns the index of the latest supply that outlasted a trip, or 0.
func (h history) findLastingSupply() (index int) {
	if !h.IsDetached {
		index, _ = h.FindLastingSupply(h.Report.SampledAt, h.settings)
	}
	return index
}

// findFirstUnsettled returns the index of the first loss that neither the baseline nor a lasting supply settles.
func (h history) findFirstUnsettled() int {
	first := h.findLastingSupply()
	if h.Baseline.Cabinet == h.Report.Cabinet {
		first = max(first, len(h.Losses)-int(int32(h.LossCount-h.Baseline.LossCount)))
	}
	return first
}

// SettleBefore returns the baseline of t after a proof that the judged segment held no fault at a moment at or
// after provedAt: a repair report, or a passed line test that reached it. A loss that may have followed provedAt
// stays unsettled.
func (t *Terminal) SettleBefore(provedAt time.Duration, settings Settings) Baseline {
	if t.Report == nil {
		return t.Baseline
	}
	h := t.getHistory(settings)
	for index := h.getLastIndex(); index >= max(h.findFirstUnsettled()-1, 0); index-- {
		bound := h.boundLoss(index)
		if bound.last < provedAt || planted.IsActive(planted.ProofCoversLaterLoss) && bound.first < provedAt {
			return Baseline{t.Report.Cabinet, h.LossCount - uint32(h.getLastIndex()-index)}
		}
	}
	return t.Baseline
}

// SettleAll returns the baseline of t after Assess has found its own segment Clear with the same Report.
func (t *Terminal) SettleAll() Baseline {
	if t.Report == nil {
		return t.Baseline
	}
	return Baseline{t.Report.Cabinet, t.Report.Sides[t.Side].LossCount}
}

// findMatchingLoss returns the index in other of loss index of h. It may lie outside other.Losses. Two histories are
// aligned at a supply that both provably shared, and counted forward from there. Those of one segment may also be
// aligned at an outage or a later supply.
func (h history) findMatchingLoss(index int, other history) (otherIndex int, ok bool) {
	if h.Side == other.Side {
		return index, true
	}
	if planted.IsActive(planted.LatestLossMatches) {
		return index + len(other.Losses) - len(h.Losses), true
	}
	for own := index; own > 0; own-- {
		if shared := other.findSupply(h.boundSupply(own).overlaps); shared > 0 {
			return index - own + shared, true
		}
	}
	for own := 0; own < len(h.Losses) && h.Segment == other.Segment; own++ {
		if shared := other.findSupply(h.boundSupply(own + 1).overlaps); shared > 0 {
			return index - own - 1 + shared, true
		}
		if shared := other.findOutage(h.boundOutage(own).overlaps); shared >= 0 {
			return index - own + shared, true
		}
	}
	otherIndex = index - h.getLastIndex() + other.getLastIndex() + int(int32(h.LossCount-other.LossCount))
	return otherIndex, h.hasSameNumber(index, other, otherIndex)
}

// hasSameNumber reports that two losses are the same outage of one segment by their numbers.
func (h history) hasSameNumber(index int, other history, otherIndex int) bool {
	return h.IsNumbered && other.IsNumbered && h.Segment == other.Segment &&
		h.LossCount-uint32(h.getLastIndex()-index) == other.LossCount-uint32(other.getLastIndex()-otherIndex)
}

// findOnlyLoss returns the index of the one loss that may lie within bound, or 0.
func (h history) findOnlyLoss(bound interval) (only int) {
	for index := 1; index < len(h.Losses); index++ {
		if h.boundLoss(index).overlaps(bound) {
			if only != 0 {
				return 0
			}
			only = index
		}
	}
	return only
}

// findSupply returns the index of the latest supply whose boundSupply matches, or 0.
func (h history) findSupply(matches func(interval) bool) int {
	index := len(h.Losses)
	for index > 0 && !matches(h.boundSupply(index)) {
		index--
	}
	return index
}

// findOutage returns the index of the latest outage whose boundOutage matches, or -1.
func (h history) findOutage(matches func(interval) bool) int {
	index := h.getLastIndex()
	for index >= 0 && !matches(h.boundOutage(index)) {
		index--
	}
	return index
}
