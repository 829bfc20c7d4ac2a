package outage

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/timeline"
)

// Outage is an ended outage of a segment.
type Outage struct {
	Number uint32
	// MaxDuration bounds its length, if IsBounded is set.
	MaxDuration time.Duration
	IsBounded   bool
	// Drift is the part of MaxDuration that only allows for the clocks' rates.
	Drift time.Duration
	// MinAge is a lower bound on the time since the supply returned.
	MinAge time.Duration
	// Age is the best estimate of that time, which includes the delay of the reports.
	Age time.Duration
}

// ListOutages returns the ended outages of segment that its switches have recorded, from the number after `after`.
func (v *View) ListOutages(segment grid.SegmentIndex, after uint32) (outages []Outage) {
	l, s := v.timeline, v.timeline.GetSegment(segment)
	for phase := max(s.FirstPhase|1, 2*int(after)+1); phase < s.Phase; phase += 2 {
		outage := Outage{Number: uint32(phase+1) / 2, Age: estimatePhaseAge(s, phase+1)}
		for _, t := range s.Terminals {
			returned := t.FindPhaseStart(phase + 1)
			if returned < 0 {
				continue
			}
			age := t.CompleteUntil - t.Events[returned].Time - time.Millisecond
			outage.MinAge = max(outage.MinAge, age-fieldlink.GetMaxDrift(age))
			if lost := t.FindPhaseStart(phase); lost >= 0 {
				elapsed := t.Events[returned].Time - t.Events[lost].Time
				outage.Drift = fieldlink.GetMaxDrift(elapsed)
				outage.MaxDuration, outage.IsBounded = elapsed+outage.Drift+l.Window, true
			}
		}
		if !outage.IsBounded {
			maxAge, isBounded := l.BoundAge(l.DatePhase(s, phase))
			outage.MaxDuration, outage.IsBounded = maxAge-outage.MinAge, isBounded
			outage.Drift = fieldlink.GetMaxDrift(maxAge) + fieldlink.GetMaxDrift(outage.MinAge)
		}
		outages = append(outages, outage)
	}
	return outages
}

// EstimateDeadTime returns the best estimate of the age of the outage in which the records of segment end, or 0.
func (v *View) EstimateDeadTime(segment grid.SegmentIndex) time.Duration {
	if s := v.timeline.GetSegment(segment); timeline.IsDeadPhase(s.Phase) {
		return estimatePhaseAge(s, s.Phase)
	}
	return 0
}

// estimatePhaseAge returns the time since a phase of s began, or 0 if no switch has recorded that. It prefers the upper
// bound, whose error is the delay of the fastest downlink message, and not that of the last report.
func estimatePhaseAge(s *timeline.Segment, phase int) time.Duration {
	var minAge, maxAge time.Duration
	for _, t := range s.Terminals {
		if start := t.FindPhaseStart(phase); start >= 0 {
			age := t.CompleteUntil - t.Events[start].Time
			if minAge = max(
				minAge,
				age-fieldlink.GetMaxDrift(age),
			); t.HasAge &&
				(maxAge == 0 || age+t.ExpectedAge < maxAge) {
				maxAge = age + t.ExpectedAge
			}
		}
	}
	return max(minAge, maxAge)
}

// GetDeadTime returns an upper bound on how long a dead segment has been so, or false if there is none.
func (v *View) GetDeadTime(segment grid.SegmentIndex) (deadTime time.Duration, isBounded bool) {
	l := v.timeline
	if l.HasOwnOutage(segment) {
		return 0, false
	}
	s := l.GetSegment(l.Settings.Laterals.GetAnchor(segment))
	if timeline.IsDeadPhase(s.Phase) {
		return l.BoundAge(l.DatePhase(s, s.Phase))
	}
	// Any missed loss may have been the first, if the supplies between them did not reach the segment.
	for _, missed := range v.getMember(s.Index).missed {
		if missed.isSettled || v.sharesLastingSupply(s, missed.moment) {
			continue
		}
		age, isAgeBounded := l.BoundAge(missed.moment)
		if !isAgeBounded {
			return 0, false
		}
		deadTime, isBounded = max(deadTime, age), true
	}
	if !isBounded {
		return v.boundSupplyAge(s)
	}
	return deadTime, true
}

// boundSupplyAge returns an upper bound on the age of the latest supply that the switches of s, or its joined sensors,
// have reported. An outage that they have yet to report is younger.
func (v *View) boundSupplyAge(s *timeline.Segment) (age time.Duration, isBounded bool) {
	l := v.timeline
	for _, sensor := range append(l.ListJoinedSensors(s), s) {
		if sensor.Phase == timeline.Unmeasured {
			continue
		}
		if !timeline.IsLivePhase(sensor.Phase) {
			return 0, false
		}
		if own, isOwnBounded := l.BoundAge(l.DatePhase(sensor, sensor.Phase)); isOwnBounded && (!isBounded || own < age) {
			age, isBounded = own, true
		}
	}
	return age, isBounded
}

// HasHadBriefSupplySince reports that the last supply of a dead segment ended too soon to prove it healthy, possibly in
// a trip, and that this may have followed repairedAt.
func (v *View) HasHadBriefSupplySince(segment grid.SegmentIndex, repairedAt time.Duration) bool {
	l, s := v.timeline, v.timeline.GetSegment(segment)
	if !timeline.IsDeadPhase(s.Phase) || s.Phase-2 < max(s.FirstPhase, l.FindLastingSupply(s), 0) ||
		repairedAt != 0 && l.IsBefore(l.DatePhase(s, s.Phase), timeline.NewLogInstant(repairedAt)) {
		return false
	}
	return !slices.ContainsFunc(s.Terminals, func(t timeline.Terminal) bool {
		reported, _ := l.ReadLoss(t, s.Phase)
		return reported.IsFinal && reported.WasClosed && !reported.HasSag && !reported.HasTripped
	})
}
