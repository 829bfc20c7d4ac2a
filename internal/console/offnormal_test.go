package console

import (
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestOffNormalAlarmNamesAnAutomaticOpenThatNoReturnCovers(t *testing.T) {
	model := generateModel(t, 8)
	for name, c := range map[string]struct {
		record       statepb.Switch
		expectsAlarm bool
	}{
		"automatic":   {statepb.Switch{MovedByAutomation: true}, true},
		"covered":     {statepb.Switch{MovedByAutomation: true, Returning: true}, false},
		"by a person": {statepb.Switch{}, false},
	} {
		c.record.Index = int32(model.Feeders[0].Breaker)
		entry := &statepb.Entry{Policy: &statepb.Policy{}, Switches: []*statepb.Switch{&c.record}}
		input := surveyInput{cluster: &fenmarkv1.ClusterView{}, links: newLinkSurvey(model)}
		alarms := surveyState(state.Restore(model, 0, 1, entry), input, time.UnixMilli(0)).overview.Alarms
		hasAlarm := slices.ContainsFunc(alarms, func(alarm *fenmarkv1.Alarm) bool {
			return alarm.Kind == "off_normal" && alarm.Feeder == model.Feeders[0].ID
		})
		if hasAlarm != c.expectsAlarm {
			t.Errorf("%s: the alarms are %v, expected off_normal: %t", name, alarms, c.expectsAlarm)
		}
	}
}
