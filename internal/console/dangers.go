package console

import (
	"fmt"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// listDangerAlarms returns the alarms on tags and on unexpected supplies of feeder, or for grid.None, of the sources'
// buses.
func listDangerAlarms(current *state.State, advisor *advice.Advisor,
	feeder grid.FeederIndex) (alarms []*fenmarkv1.Alarm) {
	model := current.Model
	addAlarms := func(idPrefix, kind string, isDanger bool, dangers []advice.Danger) {
		for _, danger := range dangers {
			alarm := &fenmarkv1.Alarm{Priority: high, Danger: isDanger, Kind: kind, Text: danger.Text,
				NextAction: danger.NextAction}
			if danger.Segment != grid.None {
				alarm.Segment = model.SegmentID(danger.Segment)
			} else {
				alarm.Switch = model.Switches[danger.Switch].ID
			}
			alarm.Id, alarms = idPrefix+alarm.Segment+alarm.Switch, append(alarms, alarm)
		}
	}
	addAlarms("live/", "tagged_live", true, advisor.ListLiveTagged(feeder))
	addAlarms("unknown/", "tagged_unknown", false, advisor.ListUnobservedTagged(feeder))
	addAlarms("supply/", "unknown_supply", false, advisor.ListUnknownSupplies(feeder))
	addAlarms("parallel/", "paralleled", true, advisor.ListParallels(feeder))
	// The crew under a live-line tag may have caused the fault.
	for _, segment := range advisor.SelectSegments(current.IsSegmentTagged, feeder) {
		var verb string
		switch {
		case current.HoldsKnownFault(segment):
			verb = "lies"
		case len(current.ListSuspectingCandidates(segment)) > 0,
			current.Segment(segment).Condition == statepb.Condition_CONDITION_DOUBTFUL:
			verb = "may lie"
		default:
			continue
		}
		for _, tag := range current.ListSegmentTags(segment) {
			if id := model.SegmentID(segment); tag.LiveLine {
				alarms = append(alarms, &fenmarkv1.Alarm{
					Id: fmt.Sprint("live-line/", tag.Id), Priority: high, Danger: true, Kind: "live_line_fault", Segment: id,
					Text:       fmt.Sprintf("A fault %s in segment %s, under live-line %s", verb, id, advice.NameTag(tag)),
					NextAction: advice.Advise("Call the crew now."),
				})
			}
		}
	}
	return alarms
}
