package driver

import (
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// The DeadSegment.Cause of a segment that holds, or may hold, a fault, and of one that waits for an attestation.
const causeFaulted, causeOpenMark = "faulted", "open_mark"

// followAdvice lists the outages, and carries out once each next action that is a patrol, an inspection of a switch
// or the release of a hold. It repairs no fault and moves no switch.
func (d *Driver) followAdvice() {
	d.repeatRequest(&fenmarkv1.ListOutagesRequest{}, func(answer result) {
		listed, _ := answer.message.(*fenmarkv1.ListOutagesResponse)
		var patrolled, released, inspected []string
		for _, incident := range listed.GetLateralIncidents() {
			for _, candidate := range incident.Candidates {
				inspected = append(inspected, candidate.Switch)
			}
		}
		for _, segment := range listed.GetSegments() {
			switch next := segment.NextAction; next.GetKind() {
			case fenmarkv1.NextAction_KIND_PLACE_TAG, fenmarkv1.NextAction_KIND_REPORT_REPAIR:
				patrolled = append(append(patrolled, next.Bus), next.MoreBuses...)
			case fenmarkv1.NextAction_KIND_RELEASE_HOLD:
				index, isNamed := d.Model.SwitchByID[next.Switch]
				if segment.Cause == causeOpenMark && isNamed && d.isClosed(index) { // A release would attest it.
					inspected = append(inspected, next.Switch)
				} else {
					released = append(released, next.Bus)
				}
			case fenmarkv1.NextAction_KIND_MARK_OPEN:
				if next.NeedsInspection {
					inspected = append(inspected, next.Switch)
				}
			}
			if segment.Cause == causeFaulted { // A crew that finds no fault has nothing to isolate.
				patrolled = append(patrolled, segment.Id)
			}
		}
		for _, id := range sortDistinct(inspected) {
			d.inspectSwitch(d.Model.SwitchByID[id])
		}
		for _, bus := range sortDistinct(patrolled) {
			d.reportPatrol(d.Model.GetSegmentOfBus(bus))
		}
		for _, bus := range sortDistinct(released) {
			d.releaseHold(bus)
		}
	})
}

// releaseHold releases the segment of bus, and records the answer if that is accepted.
func (d *Driver) releaseHold(bus string) {
	record := trace.Record{Type: trace.TypeAttested, Bus: bus, SentT: d.now}
	d.repeatRequest(&fenmarkv1.ReleaseHoldRequest{Options: d.makeOptions("release"), Bus: bus}, func(answer result) {
		if answer.message != nil {
			d.writeRecord(record)
		}
	})
}

// inspectSwitch marks a closed switch that has no controller as closed. An open one needs a repair event.
func (d *Driver) inspectSwitch(index grid.SwitchIndex) {
	if device := &d.Model.Switches[index]; !device.Remote && d.isClosed(index) {
		d.repeatRequest(&fenmarkv1.MarkSwitchRequest{
			Options: d.makeOptions("inspection"), Switch: device.ID, Mark: fenmarkv1.MarkSwitchRequest_MARK_CLOSED,
		}, func(result) {})
	}
}

func sortDistinct(ids []string) []string {
	slices.Sort(ids)
	return slices.Compact(ids)
}
