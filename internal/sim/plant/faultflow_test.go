package plant

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func TestFaultOnTheOtherSideOfATieEndsNoCollapse(t *testing.T) {
	model, err := grid.Load("../../check/stories/testdata/networks/two-feeders.json")
	if err != nil {
		t.Fatal(err)
	}
	played := scenario.Default()
	played.Switching = scenario.Switching{
		TripMS: 80, Devices: scenario.DevicesDNP3, DNP3: scenario.DNP3Behavior{VoltageCollapse: true},
	}
	p, tie := New(model, played, 1), model.SwitchByID["ab"]
	p.Attach(0, tie)
	p.Flush(0)
	p.SetTimeZero(0)
	var live [2]bool
	for index, bus := range []string{"a4", "b2"} {
		start := time.Second + time.Duration(index)*20*time.Millisecond
		p.BeginEvent(start, &scenario.Event{Type: scenario.Fault, Bus: bus})
		for now := start; now < start+20*time.Millisecond; now += time.Millisecond {
			for _, r := range p.Flush(now).Readings {
				if r.Switch == tie {
					live = r.Reading.Event.Live
				}
			}
		}
		if expected := [2]bool{false, index == 0}; live != expected {
			t.Fatalf("after the fault on %s, the tie's voltages are %v, expected %v", bus, live, expected)
		}
	}
}
