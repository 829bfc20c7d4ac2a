package console

import (
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
)

// addOverloadAlarms raises one alarm for each broken limit, on the first of the feeders that share it.
func (s surveyor) addOverloadAlarms() {
	isRaised := map[string]bool{}
	for i := range s.model.Feeders {
		feeder := grid.FeederIndex(i)
		overload := s.current.Feeder(feeder).Overload
		if overload == nil {
			continue
		}
		alarm := &fenmarkv1.Alarm{
			Priority: high, Kind: "overload", Text: "Measured load breaks a limit: " + overload.Text, SinceUnixMs: overload.SinceWallMs,
			NextAction: advice.Advise("Move or reduce the load. Automation moves or drops only picked-up load, and only in automatic mode."),
		}
		if overload.ForecastOnly {
			alarm.Priority, alarm.Kind, alarm.Text = medium, "overload_forecast", "Forecast load breaks a limit: "+overload.Text
			alarm.NextAction = advice.Advise("Move load before it rises, or correct the forecast.")
		}
		if alarm.Id = alarm.Kind + "/" + overload.Element; !isRaised[alarm.Id] {
			isRaised[alarm.Id] = true
			s.addAlarm(feeder, alarm)
		}
	}
}
