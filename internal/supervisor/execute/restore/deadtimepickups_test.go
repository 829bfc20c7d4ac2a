package restore_test

import (
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// startWithLastDeadTime gives a-cb three dead times, and makes a12, a23 and a34 motor switches.
func startWithLastDeadTime(t *testing.T, deadTimeS float64, changes ...func(*grid.Network)) *leadertest.Fixture {
	setDeadTimes := func(record *grid.SwitchRecord) { record.RecloseS = []float64{0.5, 1, deadTimeS} }
	return leadertest.StartFixture(t, append([]func(*grid.Network){leadertest.AddReclosing("a-cb"),
		leadertest.ChangeSwitch("a-cb", setDeadTimes),
		leadertest.AddMotorSwitch("a12"), leadertest.AddMotorSwitch("a23"), leadertest.AddMotorSwitch("a34")}, changes...)...)
}

func countAllAutomaticMoves(f *leadertest.Fixture) int {
	return f.CountCause(trace.CauseCommand) + f.CountCause(trace.CauseGrant)
}

func TestSegmentsBeyondAFaultArePickedUpInTheLastDeadTime(t *testing.T) {
	for bus, expectedDead := range map[string]string{"a1": "a1", "a2": "a1 a2", "a3": "a1 a2 a3"} {
		t.Run(bus, func(t *testing.T) {
			f := startWithLastDeadTime(t, 8)
			f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: bus})
			f.WaitForLockout()
			f.ExpectDead(expectedDead)
			leadertest.ExpectEqual(t, "the number of recloses", f.CountCause(trace.CauseReclose), 3)
			f.AdvanceTime(leadertest.SettleTime)
			f.ExpectDead(bus)
		})
	}
}

func TestTemporaryFaultKeepsAllOfItsShots(t *testing.T) {
	for clearsAfter, expectedMoveCount := range map[int]int{1: 0, 2: 0, 3: 2} {
		f := startWithLastDeadTime(t, 8)
		f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2", ClearsAfter: clearsAfter})
		f.AdvanceTime(2 * leadertest.SettleTime)
		f.ExpectDead("")
		leadertest.ExpectEqual(t, "the number of moves", countAllAutomaticMoves(f), expectedMoveCount)
		leadertest.ExpectEqual(t, "the number of off-normal alarms", len(f.NewStateAdvisor().ListOffNormalFeeders()),
			min(expectedMoveCount, 1))
	}
}

func TestNoCutInADeadTimeThatTheOpenCouldOutlast(t *testing.T) {
	f := startWithLastDeadTime(t, 6)
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	f.WaitForLockout()
	leadertest.ExpectEqual(t, "the number of moves", countAllAutomaticMoves(f), 0)
	leadertest.ExpectEqual(t, "whether a23 has a command", f.GetSwitch("a23").Pending != nil, false)
}

func TestNoCutInADeadTimeWithoutAPickup(t *testing.T) {
	f := startWithLastDeadTime(t, 8)
	f.BeginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ab", "ac"}})
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2", ClearsAfter: 3})
	f.AdvanceTime(2 * leadertest.SettleTime)
	f.ExpectDead("")
	leadertest.ExpectEqual(t, "the number of moves", countAllAutomaticMoves(f), 0)
}

func TestDelayedCutExpiresBeforeItCouldOverlapTheNextShot(t *testing.T) {
	f := startWithLastDeadTime(t, 8)
	f.GetTerm().Settings.CommandLifetimes = term.NewCommandLifetimes(10, nil)
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	f.WaitUntil(func() bool { return f.CountCause(trace.CauseReclose) == 2 })
	f.BeginEvent(scenario.Event{Type: scenario.RadioDelay, Substation: "a", Direction: "down", DelayS: 6})
	f.WaitUntil(func() bool { return f.GetSwitch("a23").Pending != nil })
	f.WaitForLockout()
	lockoutAt := f.Now
	f.AdvanceTime(leadertest.SettleTime)
	index := slices.IndexFunc(f.Records, func(record trace.Record) bool { return record.Switch == "a23" })
	if startedAt := f.Records[index].T - 3*time.Second; startedAt < lockoutAt {
		t.Errorf("a23 began to open at %v, expected no start before the lockout at %v", startedAt, lockoutAt)
	}
}

func TestBranchBesideAFaultIsPickedUpOnlyIfItsOwnFeederIsSlowAndCapacityIsSpare(t *testing.T) {
	for name, test := range map[string]struct {
		openMS, backupKVA float64
		expectedDead      string
	}{
		"slow isolation":    {3000, 9000, "a1 x"},
		"fast isolation":    {100, 9000, "a1 a2 a3 a4 x"},
		"no spare capacity": {3000, 3090, "a1 a2 a3 x"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startWithLastDeadTime(t, 8, leadertest.AddLateral("a1", "x"), leadertest.AddLateral("x", "y"),
				leadertest.ChangeSwitch("s-x", func(record *grid.SwitchRecord) { record.OpenMS = &test.openMS }),
				leadertest.ChangeSwitch("ac", func(record *grid.SwitchRecord) { record.From, record.To = "y", "b1" }),
				func(network *grid.Network) { network.Feeders[1].RatingKVA = test.backupKVA })
			f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "x"})
			f.WaitForLockout()
			f.ExpectDead(test.expectedDead)
			f.AdvanceTime(2 * leadertest.SettleTime)
			f.ExpectDead("x")
		})
	}
}

func TestLockoutOfTheBackupStartsNoGrantOpenInTheDeadTime(t *testing.T) {
	makeUndirected := func(record *grid.SwitchRecord) { record.Indicator = grid.IndicatorUndirected.String() }
	f := startWithLastDeadTime(t, 9, leadertest.ChangeSwitch("a12", makeUndirected),
		leadertest.ChangeSwitch("a23", makeUndirected))
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	f.WaitUntil(func() bool { return f.GetSwitch("ab").Closed || f.GetSwitch("ac").Closed })
	f.AdvanceTime(time.Second)
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.WaitForLockout()
	lockoutAt := f.Now
	f.AdvanceTime(leadertest.SettleTime)
	index := slices.IndexFunc(f.Records, func(record trace.Record) bool { return record.Switch == "a12" })
	if startedAt := f.Records[index].T - 3*time.Second; startedAt < lockoutAt {
		t.Errorf("a12 began to open at %v, expected no start before the lockout at %v", startedAt, lockoutAt)
	}
}

func TestSegmentsBeyondDoubtfulZonesArePickedUpInTheLastDeadTime(t *testing.T) {
	makeUndirected := func(record *grid.SwitchRecord) { record.Indicator = grid.IndicatorUndirected.String() }
	f := startWithLastDeadTime(t, 10, leadertest.ChangeSwitch("a23", makeUndirected))
	f.BeginEvent(scenario.Event{Type: scenario.IndicatorFail, Switches: []string{"a23"}, Mode: "false"})
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1"})
	// The verdict is Faulted until the last report of each shot, so the ties are unavailable until then.
	endLocalMode := f.BeginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ab", "ac"}})
	f.WaitUntil(func() bool { return f.CountCause(trace.CauseReclose) == 2 })
	f.AdvanceTime(time.Second)
	leadertest.ExpectEqual(t, "the verdict of a1", f.GetVerdict("a1"), estimate.Doubtful)
	endLocalMode()
	f.WaitForLockout()
	f.ExpectDead("a1 a2 a3")
}
