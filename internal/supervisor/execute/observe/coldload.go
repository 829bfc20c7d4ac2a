package observe

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

// maxEstimatedColdLoads bounds the estimated cold loads of a segment, since each segment of its section that reports an
// outage adds one. A further one is merged with the oldest, and no measurement then removes any.
const maxEstimatedColdLoads = 4

func countEstimated(coldLoads []*statepb.ColdLoad) (count int) {
	for _, cold := range coldLoads {
		if cold.Estimated {
			count++
		}
	}
	return count
}

// recordColdLoads logs the cold load of each outage that the switches of s have newly shown to have ended.
func (o *Observer) recordColdLoads(s *sectionSupply) {
	var factors []float64
	for _, segment := range s.ended {
		factors = o.recordMeasuredColdLoads(s.estimate, segment, factors)
	}
	if len(factors) > maxEstimatedColdLoads {
		factors = append(factors[:maxEstimatedColdLoads-1], slices.Max(factors[maxEstimatedColdLoads-1:]))
	}
	// An outage that began and ended unlogged has also reached the segments whose own switches are silent.
	for _, other := range s.segments {
		if len(factors) > 0 && !o.Draft.IsDead(other) && !s.estimate.IsMeasuredLive(other) && !s.estimate.IsDead(other) {
			for _, factor := range factors {
				o.addColdLoad(other, factor, 0, true)
			}
		}
	}
}

// recordMeasuredColdLoads logs those of segment. It appends to factors the ones of the outages that were never logged.
func (o *Observer) recordMeasuredColdLoads(
	e *estimate.Estimate, segment grid.SegmentIndex, factors []float64,
) []float64 {
	outages := e.ListOutages(segment, o.Draft.Segment(segment).OutageCount)
	for _, outage := range outages {
		if !outage.IsBounded && len(outages) == 1 && e.IsMeasuredLive(segment) {
			deadTime, isBounded := o.GetRetainedDeadTime(segment)
			outage.MaxDuration, outage.IsBounded = telemetry.Lengthen(deadTime), isBounded
		}
		factor := o.Settings.ColdLoad.GetFactor(o.Settings.ColdLoad.Ramp)
		if outage.IsBounded {
			factor = o.Settings.ColdLoad.GetFactor(outage.MaxDuration)
		}
		coldLoads := o.Draft.Segment(segment).ColdLoads
		estimated := slices.IndexFunc(coldLoads, (*statepb.ColdLoad).GetEstimated)
		o.Draft.UpdateSegment(segment, func(record *statepb.Segment) {
			if record.OutageCount = outage.Number; estimated >= 0 && countEstimated(coldLoads) < maxEstimatedColdLoads {
				record.ColdLoads = slices.Delete(slices.Clone(coldLoads), estimated, estimated+1)
			}
		})
		o.addColdLoad(segment, factor, outage.MinAge, false)
		if (estimated < 0 || factor > coldLoads[estimated].Factor) && !o.Draft.IsDead(segment) {
			factors = append(factors, factor)
		}
	}
	return factors
}

// addColdLoad logs the multiplier of a pickup that happened at least minAge ago. An estimated one is
// an upper bound, which the outage's measured duration replaces.
func (o *Observer) addColdLoad(segment grid.SegmentIndex, factor float64, minAge time.Duration, isEstimated bool) {
	logTime := o.StampLogTime()
	added := &statepb.ColdLoad{Factor: factor, UntilMs: term.RoundUpMS(logTime + telemetry.Lengthen(max(0, o.Settings.ColdLoad.Hold-minAge)) + term.ExpiryMargin), Estimated: isEstimated}
	coldLoads := slices.DeleteFunc(slices.Clone(o.Draft.Segment(segment).ColdLoads), func(cold *statepb.ColdLoad) bool {
		return logTime >= term.FromMS(cold.UntilMs) || !isEstimated && !cold.Estimated && cold.Factor <= factor
	})
	if isEstimated && countEstimated(coldLoads) >= maxEstimatedColdLoads {
		if slices.ContainsFunc(coldLoads, func(cold *statepb.ColdLoad) bool {
			return cold.Factor >= factor && cold.UntilMs >= added.UntilMs
		}) {
			return
		}
		index := slices.IndexFunc(coldLoads, (*statepb.ColdLoad).GetEstimated)
		merged := coldLoads[index]
		added.Factor, added.UntilMs = max(factor, merged.Factor), max(added.UntilMs, merged.UntilMs)
		coldLoads = slices.Delete(coldLoads, index, index+1)
	}
	o.Draft.UpdateSegment(segment, func(record *statepb.Segment) { record.ColdLoads = append(coldLoads, added) })
}

// recordBatteryOutage precedes the replacement of the record of sw. Its battery may have run out in an outage of
// unknown length, which the log lacks for a side that has no other sensor in contact.
func (o *Observer) recordBatteryOutage(sw grid.SwitchIndex) {
	device := &o.Model.Switches[sw]
	if device.BatteryS == 0 || o.Draft.Switch(sw).Cabinet == o.Links.Link(sw).Status.Cabinet {
		return
	}
	// The return of a collector ends the silence of controllers whose last status precedes the outage.
	isOtherSensor := func(other grid.SwitchIndex) bool {
		return other != sw && !o.Contacts.MayBeSilent(other) && o.IsLogged(other)
	}
	for _, side := range device.Segments {
		if o.Draft.IsDead(side) || o.Model.Segments[side].Source != grid.None ||
			slices.ContainsFunc(o.Model.Segments[side].Switches, isOtherSensor) {
			continue
		}
		factor := o.boundUnseenColdFactor(side)
		for _, segment := range append([]grid.SegmentIndex{side}, o.Draft.Laterals.ListSegments(side)...) {
			o.addColdLoad(segment, factor, 0, true)
		}
	}
}

// boundUnseenColdFactor returns the highest multiplier that an unrecorded outage can have given segment. That outage
// followed the pickup of a logged cold load, or prolonged its outage if the supply was only assumed.
func (o *Observer) boundUnseenColdFactor(segment grid.SegmentIndex) float64 {
	settings, logTime := o.Settings.ColdLoad, o.StampLogTime()
	maxFactor, latest := settings.GetFactor(settings.Ramp), (*statepb.ColdLoad)(nil)
	for _, cold := range o.Draft.Segment(segment).ColdLoads {
		if cold.UntilMs > latest.GetUntilMs() {
			latest = cold
		}
	}
	if latest == nil {
		return maxFactor
	}
	pickupTime := term.FromMS(latest.UntilMs) - telemetry.Lengthen(settings.Hold) - term.ExpiryMargin
	return min(maxFactor, latest.Factor+settings.GetFactor(telemetry.Lengthen(logTime-pickupTime))-1)
}
