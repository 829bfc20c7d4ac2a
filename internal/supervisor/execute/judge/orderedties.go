package judge

import (
	"slices"

	"fenmark.example/fenmark/internal/evidence"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/switchio"
)

// A crew may close the switch of an order at any time, which would make it a second supply of every outage beside it.
// A closed switch that cannot trip gives its two sides one voltage, so their controllers can refute that.

// recountWithSensedOpens returns result, the count by the logged positions, unless the segment is clear, or shows no
// fault, without the switches for which isSensedOpen holds, or an awaited status may yet make it so.
func (x *examination) recountWithSensedOpens(result count) count {
	if result.verdict == cleared || !slices.ContainsFunc(x.inputs, func(sw grid.SwitchIndex) bool {
		closedUntilMS := x.Draft.Switch(sw).ClosedUntilMs
		return x.isOpenJoint(sw) && (x.Draft.IsUnsettled(sw) || closedUntilMS > x.next.ProvedMs)
	}) {
		return result
	}
	var awaited []grid.SwitchIndex
	narrowed := x.countPassages(zoneView{awaitedSensors: &awaited})
	if narrowed.verdict == cleared || narrowed.reason == evidence.UnseenTrip && narrowed.verdict <= result.verdict {
		return narrowed
	}
	if narrowed.verdict == pending || narrowed.verdict == provisional {
		awaited = append(awaited, narrowed.awaited...)
	}
	if len(awaited) == 0 {
		return result
	}
	awaited = slices.Compact(slices.Sorted(slices.Values(append(awaited, result.awaited...))))
	return count{verdict: pending, reason: evidence.ReportMissing, awaited: awaited}
}

// isOpenJoint reports a switch that is recorded as open, and can neither report nor trip.
func (r reader) isOpenJoint(sw grid.SwitchIndex) bool {
	device := &r.Model.Switches[sw]
	return !device.Remote && !device.IsProtective() && !r.Draft.IsClosed(sw)
}

// isSensedOpen reports a switch for which isOpenJoint holds, of which one side kept its supply throughout
// the period of v, while the other had none that outlasted a trip. If only newer statuses of controllers in contact
// could show that, it adds those to v.awaitedSensors.
func (v zoneView) isSensedOpen(sw grid.SwitchIndex) bool {
	device := &v.Model.Switches[sw]
	if v.awaitedSensors == nil || !v.isOpenJoint(sw) {
		return false
	}
	isStale := func(s side) bool {
		return s.report.SampledAfter <= v.until+switchio.GetGroupWindow(v.Settings.SenseTime)
	}
	var awaited []side
	for _, liveSegment := range device.Segments {
		live := slices.DeleteFunc(v.listJoinedSides(liveSegment), func(s side) bool {
			return !s.IsLive || boundChangeEnd(s.report, s.SuppliedAt) >= v.since
		})
		dead := v.listJoinedSides(device.Across(liveSegment))
		if len(live) == 0 || slices.ContainsFunc(dead, v.mayHaveHadOtherSupply) {
			continue
		}
		hasLiveProof := slices.ContainsFunc(live, func(s side) bool { return !isStale(s) })
		hasDeadProof := slices.ContainsFunc(dead, func(s side) bool { return !isStale(s) && !s.IsLive })
		if hasLiveProof && hasDeadProof {
			return true
		}
		if !hasDeadProof && slices.ContainsFunc(dead, func(s side) bool { return !isStale(s) }) {
			continue
		}
		if !hasLiveProof && len(dead) > 0 {
			awaited = append(awaited, live...)
		}
		if !hasDeadProof {
			awaited = append(awaited, dead...)
		}
	}
	for _, s := range awaited {
		if !v.Contacts.IsSilent(s.sw) {
			*v.awaitedSensors = append(*v.awaitedSensors, s.sw)
		}
	}
	return false
}

// mayHaveHadOtherSupply reports that s has sensed the end of a supply which a tie may have given it in the period of v:
// one that outlasted the first loss and a trip, or one that ended with no sag, as at an open by hand.
func (v zoneView) mayHaveHadOtherSupply(s side) bool {
	index, _ := s.FindLastingSupply(s.report.SampledAt, v.getTripSettings())
	return index > 0 && index < len(s.Losses) && v.boundChange(s.report, s.Losses[index].LostAt) > v.firstLostBefore ||
		boundChangeEnd(s.report, s.Losses[0].LostAt) > v.firstLostBefore ||
		slices.ContainsFunc(s.Losses[1:], func(loss evidence.Loss) bool {
			return loss.WasClosed && !loss.HasSag && boundChangeEnd(s.report, loss.LostAt) >= v.since
		})
}

// listJoinedSides returns the histories of segment and of those that unmarked joints connect to it, and adds their
// switches to the inputs. It uses no Walker, since a walk calls it.
func (v zoneView) listJoinedSides(segment grid.SegmentIndex) (sides []side) {
	joined := []grid.SegmentIndex{segment}
	for next := 0; next < len(joined); next++ {
		for _, sw := range v.Draft.Laterals.ListOuterSwitches(v.Model, joined[next]) {
			far := v.Model.Switches[sw].Across(joined[next])
			if v.Draft.IsUnmarkedJoint(sw) && !v.Model.Switches[sw].IsProtective() && !slices.Contains(joined, far) {
				joined = append(joined, far)
			}
		}
		sides = append(sides, v.listSides(joined[next])...)
	}
	for _, s := range sides {
		v.addInput(s.sw)
	}
	return sides
}
