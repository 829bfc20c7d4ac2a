package console

import fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"

// addOffNormalAlarms raises one alarm for each feeder that needs a request for its return to normal.
func (s surveyor) addOffNormalAlarms() {
	for _, found := range s.advisor.ListOffNormalFeeders() {
		s.addAlarm(found.Feeder, &fenmarkv1.Alarm{
			Id: "off-normal/" + s.model.Feeders[found.Feeder].ID, Priority: low, Kind: "off_normal",
			Text: found.Text, NextAction: found.NextAction,
		})
	}
}
