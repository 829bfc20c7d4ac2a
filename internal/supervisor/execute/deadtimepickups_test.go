package execute_test

import (
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// startWithLastDeadTime gives a-cb three dead times, and makes a12, a23 and a34 motor switches.
func startWithLastDeadTime(t *testing.T, deadTimeS float64, changes ...func(*grid.Network)) *fixture {
	setDeadTimes := func(record *grid.SwitchRecord) { record.RecloseS = []float64{0.5, 1, deadTimeS} }
	return startFixture(t, append([]func(*grid.Network){addReclosing("a-cb"), changeSwitch("a-cb", setDeadTimes),
		addMotorSwitch("a12"), addMotorSwitch("a23"), addMotorSwitch("a34")}, changes...)...)
}

func (f *fixture) countAllAutomaticMoves() int {
	return f.countCause(trace.CauseCommand) + f.countCause(trace.CauseGrant)
}

func TestSegmentsBeyondAFaultArePickedUpInTheLastDeadTime(t *testing.T) {
	for bus, expectedDead := range map[string]string{"a1": "a1", "a2": "a1 a2", "a3": "a1 a2 a3"} {
		t.Run(bus, func(t *testing.T) {
			f := startWithLastDeadTime(t, 8)
			f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: bus})
			f.waitForLockout()
			f.expectDead(expectedDead)
			expectEqual(t, "the number of recloses", f.countCause(trace.CauseReclose), 3)
			f.advanceTime(settleTime)
			f.expectDead(bus)
		})
	}
}

func TestTemporaryFaultKeepsAllOfItsShots(t *testing.T) {
	for clearsAfter, expectedMoveCount := range map[int]int{1: 0, 2: 0, 3: 2} {
		f := startWithLastDeadTime(t, 8)
		f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2", ClearsAfter: clearsAfter})
		f.advanceTime(2 * settleTime)
		f.expectDead("")
		expectEqual(t, "the number of moves", f.countAllAutomaticMoves(), expectedMoveCount)
		expectEqual(t, "the number of off-normal alarms", len(f.newStateAdvisor().ListOffNormalFeeders()),
			min(expectedMoveCount, 1))
	}
}

func TestNoCutInADeadTimeThatTheOpenCouldOutlast(t *testing.T) {
	f := startWithLastDeadTime(t, 6)
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	f.waitForLockout()
	expectEqual(t, "the number of moves", f.countAllAutomaticMoves(), 0)
	expectEqual(t, "whether a23 has a command", f.getSwitch("a23").Pending != nil, false)
}

func TestNoCutInADeadTimeWithoutAPickup(t *testing.T) {
	f := startWithLastDeadTime(t, 8)
	f.beginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ab", "ac"}})
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2", ClearsAfter: 3})
	f.advanceTime(2 * settleTime)
	f.expectDead("")
	expectEqual(t, "the number of moves", f.countAllAutomaticMoves(), 0)
}

func TestDelayedCutExpiresBeforeItCouldOverlapTheNextShot(t *testing.T) {
	f := startWithLastDeadTime(t, 8)
	f.getTerm().Settings.CommandLifetimes = term.NewCommandLifetimes(10, nil)
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	f.waitUntil(func() bool { return f.countCause(trace.CauseReclose) == 2 })
	f.beginEvent(scenario.Event{Type: scenario.RadioDelay, Substation: "a", Direction: "down", DelayS: 6})
	f.waitUntil(func() bool { return f.getSwitch("a23").Pending != nil })
	f.waitForLockout()
	lockoutAt := f.now
	f.advanceTime(settleTime)
	index := slices.IndexFunc(f.records, func(record trace.Record) bool { return record.Switch == "a23" })
	if startedAt := f.records[index].T - 3*time.Second; startedAt < lockoutAt {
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
			f := startWithLastDeadTime(t, 8, addLateral("a1", "x"), addLateral("x", "y"),
				changeSwitch("s-x", func(record *grid.SwitchRecord) { record.OpenMS = &test.openMS }),
				changeSwitch("ac", func(record *grid.SwitchRecord) { record.From, record.To = "y", "b1" }),
				func(network *grid.Network) { network.Feeders[1].RatingKVA = test.backupKVA })
			f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "x"})
			f.waitForLockout()
			f.expectDead(test.expectedDead)
			f.advanceTime(2 * settleTime)
			f.expectDead("x")
		})
	}
}

func TestLockoutOfTheBackupStartsNoGrantOpenInTheDeadTime(t *testing.T) {
	makeUndirected := func(record *grid.SwitchRecord) { record.Indicator = grid.IndicatorUndirected.String() }
	f := startWithLastDeadTime(t, 9, changeSwitch("a12", makeUndirected), changeSwitch("a23", makeUndirected))
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a2"})
	f.waitUntil(func() bool { return f.getSwitch("ab").Closed || f.getSwitch("ac").Closed })
	f.advanceTime(time.Second)
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
	f.waitForLockout()
	lockoutAt := f.now
	f.advanceTime(settleTime)
	index := slices.IndexFunc(f.records, func(record trace.Record) bool { return record.Switch == "a12" })
	if startedAt := f.records[index].T - 3*time.Second; startedAt < lockoutAt {
		t.Errorf("a12 began to open at %v, expected no start before the lockout at %v", startedAt, lockoutAt)
	}
}

func TestSegmentsBeyondDoubtfulZonesArePickedUpInTheLastDeadTime(t *testing.T) {
	makeUndirected := func(record *grid.SwitchRecord) { record.Indicator = grid.IndicatorUndirected.String() }
	f := startWithLastDeadTime(t, 10, changeSwitch("a23", makeUndirected))
	f.beginEvent(scenario.Event{Type: scenario.IndicatorFail, Switches: []string{"a23"}, Mode: "false"})
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1"})
	// The verdict is Faulted until the last report of each shot, so the ties are unavailable until then.
	endLocalMode := f.beginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ab", "ac"}})
	f.waitUntil(func() bool { return f.countCause(trace.CauseReclose) == 2 })
	f.advanceTime(time.Second)
	expectEqual(t, "the verdict of a1", f.getVerdict("a1"), estimate.Doubtful)
	endLocalMode()
	f.waitForLockout()
	f.expectDead("a1 a2 a3")
}
