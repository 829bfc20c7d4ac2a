package driver

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

const tagPollPeriod = 100 * time.Millisecond

// tag is the progress of one tag, on a bus or on a switch.
type tag struct {
	bus, switchID string
	isLiveLine    bool
	id            uint64 // 0 until the placement is answered
	confirmed     bool
	ended         bool
}

// placeTag places t for an event. onAnswer, if not nil, gets the placement's result.
func (d *Driver) placeTag(event int, t *tag, onAnswer func(result)) {
	d.tags[event] = append(d.tags[event], t)
	request := &fenmarkv1.PlaceTagRequest{Options: d.makeOptions("tag"), Bus: t.bus, Switch: t.switchID}
	if t.isLiveLine {
		request.Kind = fenmarkv1.PlaceTagRequest_KIND_LIVE_LINE
	}
	if t.bus != "" {
		for _, step := range slices.Backward(d.findSupplyPath(d.Model.GetSegmentOfBus(t.bus))) {
			device := &d.Model.Switches[step.supply]
			if device.Remote {
				break
			}
			if device.Kind == grid.Fuse && !d.isClosed(step.supply) {
				request.OpenFuses = append(request.OpenFuses, device.ID)
			}
		}
	}
	d.repeatRequest(request, func(outcome result) {
		if onAnswer != nil {
			onAnswer(outcome)
		}
		response, placed := outcome.message.(*fenmarkv1.WriteResponse)
		t.id = response.GetId()
		if placed && t.ended {
			d.releaseTag(t)
		} else if placed && t.bus != "" {
			d.pollTag(t)
		}
	})
}

func (d *Driver) pollTag(t *tag) {
	d.callLeader(func() proto.Message {
		if t.ended {
			return nil
		}
		return &fenmarkv1.ListTagsRequest{}
	}, func(outcome result) {
		response, _ := outcome.message.(*fenmarkv1.ListTagsResponse)
		for _, listed := range response.GetTags() {
			if listed.Id == t.id && listed.Confirmed && !t.ended {
				t.confirmed = true
				d.writeRecord(trace.Record{Type: trace.TypeTagConfirmed, Bus: t.bus, LiveLine: t.isLiveLine})
				return
			}
		}
		d.timers.Push(d.now+tagPollPeriod, func() { d.pollTag(t) })
	})
}

// endTags releases an event's tags, each as soon as its placement is answered.
// Only a confirmed tag gets a tag_released record, so that the two types pair up.
func (d *Driver) endTags(event int) {
	for _, t := range d.tags[event] {
		t.ended = true
		if t.confirmed {
			d.writeRecord(trace.Record{Type: trace.TypeTagReleased, Bus: t.bus, LiveLine: t.isLiveLine})
		}
		if t.id != 0 {
			d.releaseTag(t)
		}
	}
	delete(d.tags, event)
}

func (d *Driver) releaseTag(t *tag) {
	d.repeatRequest(&fenmarkv1.ReleaseTagRequest{Options: d.makeOptions("release"), Id: t.id}, func(outcome result) {
		if t.confirmed && outcome.refusal.GetCode() == fenmarkv1.Refusal_CODE_NOT_FOUND {
			d.writeRecord(trace.Record{Type: trace.TypeTagLost, Bus: t.bus})
		}
	})
}

// findLostTags checks that the API still lists each confirmed tag that has not been released.
func (d *Driver) findLostTags() {
	var held []*tag
	for _, event := range slices.Sorted(maps.Keys(d.tags)) {
		held = append(held, d.tags[event]...)
	}
	if held = slices.DeleteFunc(held, func(t *tag) bool { return !t.confirmed }); len(held) == 0 {
		return
	}
	d.repeatRequest(&fenmarkv1.ListTagsRequest{}, func(outcome result) {
		response, answered := outcome.message.(*fenmarkv1.ListTagsResponse)
		for _, t := range held {
			if answered && !t.ended && !slices.ContainsFunc(response.Tags, func(listed *fenmarkv1.Tag) bool { return listed.Id == t.id }) {
				d.writeRecord(trace.Record{Type: trace.TypeTagLost, Bus: t.bus})
			}
		}
	})
}
