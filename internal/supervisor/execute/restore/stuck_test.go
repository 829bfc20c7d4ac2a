package restore_test

import (
	"fmt"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// addSlowTies gives a4 a third tie, ac2, which is the slowest. An attempt to close any of them outlasts the wait before a retry.
func addSlowTies(network *grid.Network) {
	for _, id := range []string{"ab", "ac"} {
		leadertest.ChangeSwitch(id, func(record *grid.SwitchRecord) { record.CloseMS = new(2500.0) })(network)
	}
	network.Switches = append(network.Switches, grid.SwitchRecord{ID: "ac2", From: "a4", To: "c1", NormallyOpen: true, CloseMS: new(4000.0)})
}

func TestStuckTiesStarveNoWorkingTie(t *testing.T) {
	f := leadertest.StartFixture(t, addSlowTies)
	f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"ab", "ac"}})
	f.PlayFault("a2")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a2")
}

func TestEveryStuckTieIsRetried(t *testing.T) {
	f := leadertest.StartFixture(t, addSlowTies)
	f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"ab", "ac"}})
	freeTie := f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"ac2"}})
	f.PlayFault("a2")
	f.WaitUntil(func() bool { return f.GetSwitch("ac2").Stuck })
	freeTie()
	f.AdvanceTime(2 * leadertest.SettleTime)
	f.ExpectDead("a2")
}

func TestProbeThatTestedNothingCanBeRepeated(t *testing.T) {
	for _, failure := range []string{scenario.SwitchStuck, scenario.RadioDown} {
		t.Run(failure, func(t *testing.T) {
			f := leadertest.StartFixture(t)
			f.PlayFault("a2")()
			endFailure := f.BeginEvent(scenario.Event{Type: failure, Switches: []string{"a12", "a23"}})
			f.SendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, "")
			f.AdvanceTime(leadertest.SettleTime)
			endFailure()
			f.AdvanceTime(leadertest.SettleTime)
			f.ExpectDead("a2")
			f.SendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, "")
			f.AdvanceTime(leadertest.SettleTime)
			f.ExpectDead("")
		})
	}
}

func TestProbePrefersASwitchThatIsNotStuck(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.PlayFault("a2")()
	f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"a12"}})
	for _, expectedDead := range []string{"a2", ""} {
		f.SendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a2"}, "")
		f.AdvanceTime(leadertest.SettleTime)
		f.ExpectDead(expectedDead)
	}
}

func TestRetriesOfStuckSwitchesBackOffAndEndInRestoration(t *testing.T) {
	f := leadertest.StartFixture(t)
	freeSwitches := f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck,
		Switches: []string{"a-cb", "a12", "a23", "a34", "ab", "ac"}})
	f.PlayFault("a2")
	f.AdvanceTime(90 * time.Second)
	version := f.GetTerm().Committed.Version
	f.AdvanceTime(time.Minute)
	if planCount := len(f.GetTerm().Committed.FinishedPlans(version)); planCount < 3 || planCount > 4 {
		t.Errorf("%d plans ended in a minute, expected 3 or 4", planCount)
	}
	freeSwitches()
	f.AdvanceTime(20 * time.Second)
	f.ExpectDead("a2")
}

func TestEachStuckTieIsRetriedWithinTheLongestInterval(t *testing.T) {
	for _, freed := range []string{"ab", "ac"} {
		t.Run(freed, func(t *testing.T) {
			f := leadertest.StartFixture(t)
			freeTie := map[string]func(){}
			for _, tie := range []string{"ab", "ac"} {
				freeTie[tie] = f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{tie}})
			}
			f.PlayFault("a2")
			f.AdvanceTime(90 * time.Second)
			freeTie[freed]()
			f.AdvanceTime(22 * time.Second)
			f.ExpectDead("a2")
		})
	}
}

func TestBackupOpenNeverMakesRestorationLate(t *testing.T) {
	for travelMS, expectedMoveCount := range map[float64]int{4000: 2, 12000: 0} {
		t.Run(fmt.Sprint(travelMS), func(t *testing.T) {
			f := leadertest.StartFixture(t, func(network *grid.Network) {
				for i := range network.Switches {
					if record := &network.Switches[i]; record.Kind != "breaker" {
						record.OpenMS, record.CloseMS = &travelMS, &travelMS
					}
				}
			})
			f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
			f.AdvanceTime(30 * time.Second)
			f.ExpectDead("a2")
			leadertest.ExpectEqual(t, "the number of moves of a34", f.CountMovesOf("a34"), expectedMoveCount)
		})
	}
}
