package console

import (
	"fmt"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/advice"
	"fenmark.example/fenmark/internal/supervisor/state"
)

const kindRemovedController = "removed_controller"

// addRemovedControllerAlarm raises an alarm if the model lacks the controller of sw, which may hold a grant.
func (s feederSurveyor) addRemovedControllerAlarm(sw grid.SwitchIndex) {
	device, removed := &s.model.Switches[sw], s.current.Switch(sw).RemovedController
	if removed != nil && removed.Address != state.UnknownAddress && !device.Remote {
		s.addAlarm(&fenmarkv1.Alarm{
			Id: "removed/" + device.ID, Priority: medium, Kind: kindRemovedController, Switch: device.ID,
			Text:       "The removed controller of " + device.ID + " may still open it",
			NextAction: advice.Advise("Have a crew disconnect it, then mark the switch `controller-disconnected`."),
		})
	}
}

// addRemovedAddressAlarms is addRemovedControllerAlarm for those whose switch was removed too.
func (s surveyor) addRemovedAddressAlarms() {
	for _, removed := range s.current.Policy().RemovedControllers {
		s.addAlarm(grid.None, &fenmarkv1.Alarm{
			Id: fmt.Sprint("removed-address/", removed.Address), Priority: low, Kind: kindRemovedController,
			Text: fmt.Sprintf("The controller with the key file %d.key, whose switch was removed from the model, "+
				"has not reported that its grant has ended", removed.Address),
			NextAction: advice.Advise("Have a crew check that it is disconnected."),
		})
	}
}
