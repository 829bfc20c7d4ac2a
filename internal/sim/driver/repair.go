package driver

import (
	"slices"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

type repairs struct {
	// faulted holds a bus from the start of its fault event until the plant records the fault as cleared.
	faulted map[grid.BusIndex]bool
	// waiting holds the reports that were withheld because their segments hold a fault.
	waiting []*fenmarkv1.ReportRepairRequest
	// positions holds each switch that has moved.
	positions map[grid.SwitchIndex]trace.Position
}

func (d *Driver) observeFault(bus grid.BusIndex, present bool) {
	if present {
		d.repairs.faulted[bus] = true
		d.noteActivity(d.getBusFeeder(bus))
		return
	}
	delete(d.repairs.faulted, bus)
	waiting := d.repairs.waiting
	d.repairs.waiting = nil
	for _, request := range waiting {
		d.reportRepair(request)
	}
	d.replaceFuses()
}

// reportRepair tells the supervisor that a segment holds no fault. A crew would
// not say so while it held another, so each attempt checks that first.
func (d *Driver) reportRepair(request *fenmarkv1.ReportRepairRequest) {
	d.callLeader(func() proto.Message {
		if d.holdsFault(d.Model.GetSegmentOfBus(request.Bus)) {
			d.repairs.waiting = append(d.repairs.waiting, request)
			return nil
		}
		return request
	}, func(answer result) {
		if answer.message != nil {
			d.writeRecord(trace.Record{Type: trace.TypeRepairReported, Bus: request.Bus})
			d.repeatUncleared(answer)
		}
	})
}

// repeatUncleared has the crew check and report once more each segment that an answer names as uncleared.
func (d *Driver) repeatUncleared(answer result) {
	for _, bus := range answer.message.(*fenmarkv1.WriteResponse).UnclearedBuses {
		d.sendPatrolReport(d.Model.GetSegmentOfBus(bus), func(result) {})
	}
}

// listManualZone returns start and the segments that closed switches with no controller
// join to it. No indicator divides that zone, so a crew patrols all of it to find a fault.
func (d *Driver) listManualZone(start grid.SegmentIndex) []grid.SegmentIndex {
	zone, _ := d.searchSegments(start, func(s grid.SwitchIndex) bool {
		return !d.Model.Switches[s].Remote && d.isClosed(s)
	})
	return append(zone[:1], slices.DeleteFunc(zone[1:], d.isSource)...)
}

// reportPatrol reports a segment that needed no repair as free of faults, unless it holds one.
func (d *Driver) reportPatrol(segment grid.SegmentIndex) {
	d.sendPatrolReport(segment, d.repeatUncleared)
}

func (d *Driver) sendPatrolReport(segment grid.SegmentIndex, handleAccepted func(result)) {
	record := trace.Record{Type: trace.TypeRepairReported, Bus: d.Model.SegmentID(segment), SentT: d.now}
	request := &fenmarkv1.ReportRepairRequest{Options: d.makeOptions("repair"), Bus: record.Bus}
	request.Finding = fenmarkv1.ReportRepairRequest_FINDING_NOTHING_FOUND
	d.callLeader(func() proto.Message {
		if d.holdsFault(segment) {
			return nil
		}
		return request
	}, func(answer result) {
		if answer.message != nil {
			d.writeRecord(record)
			handleAccepted(answer)
		}
	})
}

func (d *Driver) holdsFault(segment grid.SegmentIndex) bool {
	buses := d.Model.Segments[segment].Buses
	return slices.ContainsFunc(buses, func(b grid.BusIndex) bool { return d.repairs.faulted[b] })
}

func (d *Driver) getBusFeeder(bus grid.BusIndex) grid.FeederIndex {
	return d.Model.Segments[d.Model.Buses[bus].Segment].Feeder
}
