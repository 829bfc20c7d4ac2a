package execute_test

import (
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// addSlowTies gives a4 a third tie, ac2, which is the slowest. An attempt to close any of them outlasts the wait before a retry.
func addSlowTies(network *grid.Network) {
	for _, id := range []string{"ab", "ac"} {
		changeSwitch(id, func(record *grid.SwitchRecord) { record.CloseMS = new(2500.0) })(network)
	}
	network.Switches = append(network.Switches, grid.SwitchRecord{ID: "ac2", From: "a4", To: "c1", NormallyOpen: true, CloseMS: new(4000.0)})
}

func TestStuckTiesStarveNoWorkingTie(t *testing.T) {
	f := startFixture(t, addSlowTies)
	f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"ab", "ac"}})
	f.playFault("a2")
	f.advanceTime(settleTime)
	f.expectDead("a2")
}

func TestEveryStuckTieIsRetried(t *testing.T) {
	f := startFixture(t, addSlowTies)
	f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"ab", "ac"}})
	freeTie := f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"ac2"}})
	f.playFault("a2")
	f.waitUntil(func() bool { return f.getSwitch("ac2").Stuck })
	freeTie()
	f.advanceTime(2 * settleTime)
	f.expectDead("a2")
}

func TestProbeThatTestedNothingCanBeRepeated(t *testing.T) {
	for _, failure := range []string{scenario.SwitchStuck, scenario.RadioDown} {
		t.Run(failure, func(t *testing.T) {
			f := startFixture(t)
			f.playFault("a2")()
			endFailure := f.beginEvent(scenario.Event{Type: failure, Switches: []string{"a12", "a23"}})
			f.sendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, "")
			f.advanceTime(settleTime)
			endFailure()
			f.advanceTime(settleTime)
			f.expectDead("a2")
			f.sendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, "")
			f.advanceTime(settleTime)
			f.expectDead("")
		})
	}
}

func TestProbePrefersASwitchThatIsNotStuck(t *testing.T) {
	f := startFixture(t)
	f.playFault("a2")()
	f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a12"}})
	for _, expectedDead := range []string{"a2", ""} {
		f.sendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, "")
		f.advanceTime(settleTime)
		f.expectDead(expectedDead)
	}
}
