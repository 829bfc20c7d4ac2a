package observe_test

import (
	"math"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
)

func TestRestoresKeepTheScheduleOfTheForecastAndOfAnOrder(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddStormEquipment)
	f.SendWrite(&fenmarkv1.OpenOrderRequest{
		Steps:     leadertest.ParseSteps("open b12"),
		DurationS: 60,
	}, "")
	f.SetForecast(0, 1, 50, 1.05, 600, 1.1)
	stepAt := f.Now + 600*time.Second
	var switchIDs []string
	for _, device := range f.Model.Switches {
		if device.Remote {
			switchIDs = append(switchIDs, device.ID)
		}
	}
	for range 2 {
		backup := f.TakeBackup()
		f.AdvanceTime(100 * time.Second)
		restoreRadio := f.CutRadio(switchIDs...)
		f.RestoreBackup(backup)
		restoreRadio()
		f.AdvanceTime(leadertest.SettleTime)

		leadertest.ExpectEqual(t, "the scale in force", f.GetTerm().GetPresentScale(), 1.05)
		steps := f.GetTerm().Committed.Policy().Forecast
		delay := f.GetTerm().ToLocalTime(steps[len(steps)-1].FromMs) - stepAt
		if math.Abs(delay.Seconds()-2) > 2 {
			t.Errorf("the last step is late by %v, expected 0 to 4s", delay)
		}
		f.SendWrite(&fenmarkv1.ListOrdersRequest{}, "")
		leadertest.ExpectEqual(t, "overdue", f.Response.Message.(*fenmarkv1.ListOrdersResponse).Orders[0].Overdue, true)
	}
}
