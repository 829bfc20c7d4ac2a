package console

import (
	"slices"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// findAlarmText returns the text of the alarm of that kind, with sample for the first breaker, or "".
func findAlarmText(model *grid.Model, entry *statepb.Entry, sample replica.LinkSample, kind string) string {
	input := surveyInput{cluster: &fenmarkv1.ClusterView{}, links: newLinkSurvey(model)}
	input.links.addSample(model.Feeders[0].Breaker, sample)
	entry.Policy = &statepb.Policy{}
	alarms := surveyState(state.Restore(model, 0, 1, entry), input, time.UnixMilli(0)).overview.Alarms
	if index := slices.IndexFunc(alarms, func(alarm *fenmarkv1.Alarm) bool { return alarm.Kind == kind }); index >= 0 {
		return alarms[index].Text
	}
	return ""
}

func TestBatteryAlarmNamesTheCabinetsThatAreAboutToLosePower(t *testing.T) {
	model := generateModel(t, 8)
	id := model.Switches[model.Feeders[0].Breaker].ID
	for remaining, expected := range map[time.Duration]string{
		0: id + " (empty)", 90 * time.Second: id + " (2 min)", 2 * time.Hour: "",
	} {
		sample := replica.LinkSample{HasBatteryDeadline: true, BatteryRemaining: remaining}
		if text := findAlarmText(model, &statepb.Entry{}, sample, "battery_low"); !strings.Contains(text, expected) ||
			(text == "") != (expected == "") {
			t.Errorf("with %v remaining, the alarm is %q, expected %q", remaining, text, expected)
		}
	}
}

func TestConfirmedTagRaisesADangerOnlyWhileReclosingIsNotBlocked(t *testing.T) {
	model := generateModel(t, 8)
	feeder := &model.Feeders[0]
	for _, isBlocked := range []bool{false, true} {
		entry := &statepb.Entry{
			Switches: []*statepb.Switch{
				{
					Index:        int32(feeder.Breaker),
					Closed:       true,
					RecloseBlock: &statepb.RecloseBlock{HolderIds: []uint64{1}},
				},
			},
			Tags: []*statepb.Tag{
				{
					Id:        1,
					Bus:       int32(model.Segments[feeder.Segments[0]].Buses[0]),
					Switch:    grid.None,
					Confirmed: true,
					LiveLine:  true,
				},
			},
		}
		sample := replica.LinkSample{IsRecloseBlocked: isBlocked}
		if text := findAlarmText(model, entry, sample, "reclosing_not_blocked"); (text == "") != isBlocked {
			t.Errorf("with IsRecloseBlocked %t, the alarm is %q", isBlocked, text)
		}
		if text := findAlarmText(model, entry, sample, "tagged_live"); text != "" {
			t.Errorf("the live-line tag raises the alarm %q, expected none", text)
		}
	}
}

func TestFaultUnderALiveLineTagRaisesADanger(t *testing.T) {
	model := generateModel(t, 8)
	segment := model.Feeders[0].Segments[0]
	entry := &statepb.Entry{
		Segments: []*statepb.Segment{
			{Index: int32(segment), Dead: true, Condition: statepb.Condition_CONDITION_SUSPECT},
		},
		Tags: []*statepb.Tag{
			{Id: 1, Bus: int32(model.Segments[segment].Buses[0]), Switch: grid.None, LiveLine: true},
		},
	}
	if text := findAlarmText(model, entry, replica.LinkSample{}, "live_line_fault"); !strings.Contains(text, "tag 1") {
		t.Errorf("the alarm is %q, expected it to name tag 1", text)
	}
}

func TestBlockThatNoRecordExplainsRaisesAnAlarm(t *testing.T) {
	model := generateModel(t, 8)
	owned := &statepb.Entry{}
	for sw := range model.Switches {
		owned.Switches = append(owned.Switches,
			&statepb.Switch{Index: int32(sw), RecloseBlock: &statepb.RecloseBlock{Owned: true}})
	}
	for entry, expected := range map[*statepb.Entry]bool{{}: true, owned: false} {
		text := findAlarmText(model, entry, replica.LinkSample{IsRecloseBlocked: true}, "reclosing_left_blocked")
		if (text != "") != expected {
			t.Errorf("with %d block records, the alarm is %q", len(entry.Switches), text)
		}
	}
}

func TestSampleFromBeforeAnUnblockRaisesNoAlarm(t *testing.T) {
	sample := replica.LinkSample{IsRecloseBlocked: true, HasBlockRecord: true}
	if text := findAlarmText(generateModel(t, 8), &statepb.Entry{}, sample, "reclosing_left_blocked"); text != "" {
		t.Errorf("the alarm is %q, expected none", text)
	}
}

func TestDeadTimeRaisesNoAlarm(t *testing.T) {
	model := generateModel(t, 8)
	feeder := &model.Feeders[0]
	for _, isInSequence := range []bool{true, false} {
		breaker := &statepb.Switch{Index: int32(feeder.Breaker), Tripped: true, InSequence: isInSequence}
		entry := &statepb.Entry{Switches: []*statepb.Switch{breaker}}
		for _, segment := range feeder.Segments {
			entry.Segments = append(entry.Segments, &statepb.Segment{Index: int32(segment), Dead: true, Incident: 1})
		}
		text := findAlarmText(model, entry, replica.LinkSample{}, "unrestored") +
			findAlarmText(model, entry, replica.LinkSample{}, "restoring")
		if (text == "") != isInSequence {
			t.Errorf("with InSequence %t, the alarm is %q", isInSequence, text)
		}
	}
}
