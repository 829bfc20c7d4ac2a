package driver

import (
	"cmp"
	"strconv"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// order is the progress of one switching order.
type order struct {
	event *scenario.Event
	id    uint64 // 0 until the opening is accepted
	ended bool
}

func encodePosition(isClosed bool) fenmarkv1.Position {
	if isClosed {
		return fenmarkv1.Position_POSITION_CLOSED
	}
	return fenmarkv1.Position_POSITION_OPEN
}

// openOrder opens the order of the event at index, with one step for each of its switches.
func (d *Driver) openOrder(index int, event *scenario.Event) {
	o, sentT := &order{event: event}, d.now
	d.orders[index] = o
	request := &fenmarkv1.OpenOrderRequest{Options: d.makeOptions("order")}
	for _, id := range event.Switches {
		position := encodePosition(event.Position == scenario.PositionClosed)
		request.Steps = append(request.Steps, &fenmarkv1.SwitchPosition{Switch: id, Position: position})
	}
	d.repeatRequest(request, func(outcome result) {
		response, isAccepted := outcome.message.(*fenmarkv1.WriteResponse)
		d.writeRecord(trace.Record{
			Type: trace.TypeOperator, Event: index, SentT: sentT, Refused: !isAccepted, Version: response.GetVersion(),
		})
		if o.id = response.GetId(); isAccepted {
			d.writeOrderRecords(o, trace.Record{State: trace.OrderOpen, SentT: sentT})
			d.completeOrder(o)
		}
	})
}

// writeOrderRecords completes and writes record once for each side of the order's switches.
func (d *Driver) writeOrderRecords(o *order, record trace.Record) {
	record.Type, record.ID = trace.TypeOrder, strconv.FormatUint(o.id, 10)
	for _, sw := range o.event.ResolveSwitches(d.Model) {
		for _, side := range d.Model.Switches[sw].Segments {
			if record.Bus = d.Model.SegmentID(side); d.Model.Segments[side].Source == grid.None {
				d.writeRecord(record)
			}
		}
	}
}

// endOrder ends the order of the event at index, if it has one.
func (d *Driver) endOrder(index int) {
	if o := d.orders[index]; o != nil {
		o.ended = true
		d.completeOrder(o)
		delete(d.orders, index)
	}
}

// completeOrder reports each position that differs from its step, once o is both accepted and ended. If that is
// refused, as after a contrary mark, it reports every position.
func (d *Driver) completeOrder(o *order) {
	if o.id == 0 || !o.ended {
		return
	}
	request, sentT := &fenmarkv1.CompleteOrderRequest{Options: d.makeOptions("order"), Id: o.id}, d.now
	var positions []*fenmarkv1.SwitchPosition
	for _, sw := range o.event.ResolveSwitches(d.Model) {
		device := &d.Model.Switches[sw]
		if device.Remote {
			continue
		}
		position := cmp.Or(d.repairs.positions[sw], trace.PositionOf(!device.NormallyOpen))
		stated := &fenmarkv1.SwitchPosition{Switch: device.ID, Position: encodePosition(position == trace.Closed)}
		if positions = append(positions, stated); string(position) != o.event.Position {
			request.Positions = append(request.Positions, stated)
		}
	}
	writeEnd := func(result) { d.writeOrderRecords(o, trace.Record{State: trace.OrderClosed, SentT: sentT}) }
	d.repeatRequest(request, func(answer result) {
		if answer.message != nil || len(request.Positions) == len(positions) {
			writeEnd(answer)
			return
		}
		d.repeatRequest(
			&fenmarkv1.CompleteOrderRequest{Options: d.makeOptions("order"), Id: o.id, Positions: positions}, writeEnd)
	})
}
