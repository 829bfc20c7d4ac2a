package console

import (
	"fmt"
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestSharedOverloadRaisesOneAlarm(t *testing.T) {
	model, shared := generateModel(t, 4), &statepb.Overload{Element: "source", Text: "S"}
	entry := &statepb.Entry{Feeders: []*statepb.Feeder{
		{Index: 0, Overload: &statepb.Overload{Element: "line", Text: "L", ForecastOnly: true}}, {Index: 1, Overload: shared}, {Index: 2, Overload: shared},
	}}
	var actual []string
	for _, alarm := range surveyState(state.Restore(model, 0, 1, entry), surveyInput{cluster: &fenmarkv1.ClusterView{},
		links: &linkSurvey{model: model}}, time.UnixMilli(1)).overview.Alarms {
		actual = append(actual, fmt.Sprint(int(alarm.Priority), " ", alarm.Kind, " ", alarm.Text))
	}
	if expected := []string{"1 overload Measured load breaks a limit: S", "2 overload_forecast Forecast load breaks a limit: L"}; !slices.Equal(actual, expected) {
		t.Errorf("the alarms are %q, expected %q", actual, expected)
	}
}
