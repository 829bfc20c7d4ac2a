package execute_test

import (
	"fmt"
	"testing"
	"time"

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

func TestRetriesOfStuckSwitchesBackOffAndEndInRestoration(t *testing.T) {
	f := startFixture(t)
	freeSwitches := f.beginEvent(scenario.Event{Type: scenario.SwitchStuck,
		Switches: []string{"a-cb", "a12", "a23", "a34", "ab", "ac"}})
	f.playFault("a2")
	f.advanceTime(90 * time.Second)
	version := f.getTerm().Committed.Version
	f.advanceTime(time.Minute)
	if planCount := len(f.getTerm().Committed.FinishedPlans(version)); planCount < 3 || planCount > 4 {
		t.Errorf("%d plans ended in a minute, expected 3 or 4", planCount)
	}
	freeSwitches()
	f.advanceTime(20 * time.Second)
	f.expectDead("a2")
}

func TestEachStuckTieIsRetriedWithinTheLongestInterval(t *testing.T) {
	for _, freed := range []string{"ab", "ac"} {
		t.Run(freed, func(t *testing.T) {
			f := startFixture(t)
			freeTie := map[string]func(){}
			for _, tie := range []string{"ab", "ac"} {
				freeTie[tie] = f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{tie}})
			}
			f.playFault("a2")
			f.advanceTime(90 * time.Second)
			freeTie[freed]()
			f.advanceTime(22 * time.Second)
			f.expectDead("a2")
		})
	}
}

func TestBackupOpenNeverMakesRestorationLate(t *testing.T) {
	for travelMS, expectedMoveCount := range map[float64]int{4000: 2, 12000: 0} {
		t.Run(fmt.Sprint(travelMS), func(t *testing.T) {
			f := startFixture(t, func(network *grid.Network) {
				for i := range network.Switches {
					if record := &network.Switches[i]; record.Kind != "breaker" {
						record.OpenMS, record.CloseMS = &travelMS, &travelMS
					}
				}
			})
			f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
			f.advanceTime(30 * time.Second)
			f.expectDead("a2")
			expectEqual(t, "the number of moves of a34", f.countMovesOf("a34"), expectedMoveCount)
		})
	}
}
