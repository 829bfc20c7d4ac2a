package console

import (
	"fmt"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/state"
)

// addRemovedControllerAlarms raises an alarm for each controller that the model lacks, and that may hold a grant.
func (s surveyor) addRemovedControllerAlarms() {
	const kind = "removed_controller"
	for sw := range grid.SwitchIndex(len(s.model.Switches)) {
		device, removed := &s.model.Switches[sw], s.current.Switch(sw).RemovedController
		if removed != nil && removed.Address != state.UnknownAddress && !device.Remote {
			s.addAlarm(device.Feeder, &fenmarkv1.Alarm{
				Id: "removed/" + device.ID, Priority: medium, Kind: kind, Switch: device.ID,
				Text:       "The removed controller of " + device.ID + " may still open it",
				NextAction: advice.Advise("Have a crew disconnect it, then mark the switch `controller-disconnected`."),
			})
		}
	}
	for _, removed := range s.current.Policy().RemovedControllers {
		s.addAlarm(grid.None, &fenmarkv1.Alarm{
			Id: fmt.Sprint("removed-address/", removed.Address), Priority: low, Kind: kind,
			Text: fmt.Sprintf("The controller with the key file %d.key, whose switch was removed from the model, "+
				"has not reported that its grant has ended", removed.Address),
			NextAction: advice.Advise("Have a crew check that it is disconnected."),
		})
	}
}
