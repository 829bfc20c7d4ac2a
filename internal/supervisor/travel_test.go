package supervisor_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/switchio"
)

func TestTravellingDeviceHasNoPosition(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.AddMotorSwitch("a34"))
	f.Cabinets[f.Model.SwitchByID["a34"]].Limitations = switchio.CompletesMoves
	f.SendWrite(&fenmarkv1.OperateSwitchRequest{Switch: "a34", Position: fenmarkv1.Position_POSITION_OPEN}, "")
	for _, expected := range []fenmarkv1.Position{fenmarkv1.Position_POSITION_UNKNOWN, fenmarkv1.Position_POSITION_OPEN} {
		f.AdvanceTime(2 * time.Second)
		f.SendWrite(&fenmarkv1.GetSwitchStatesRequest{Switches: []string{"a34"}}, "")
		actual := f.Response.Message.(*fenmarkv1.GetSwitchStatesResponse).Switches[0].Position
		leadertest.ExpectEqual(t, "the position", actual, expected)
	}
}
