package execute_test

import (
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// startWithUntestableSuspects hides a fault on bus, and lets the line test of a2 to a4 through the tie ab fail. That tie then goes
// into local mode, which leaves the tie ac, with no line test, as the only supply.
func startWithUntestableSuspects(t *testing.T, bus string) *fixture {
	addLineTest := func(record *grid.SwitchRecord) { record.LineTest = nil }
	f := startFixture(t, removeLineTests, changeSwitch("ab", addLineTest), changeSwitch("c-cb", addLineTest))
	restoreRadio := f.cutRadio("ac")
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1"})
	f.waitUntil(func() bool { return f.getSegment("a4").Dead })
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: bus})
	f.waitUntil(func() bool {
		return f.countRecords(isFailedTest) > 0
	})
	f.beginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ab"}})
	restoreRadio()
	return f
}

func isDeadClose(record trace.Record) bool { return record.Dead }

func TestRetestFindsTheFaultWithoutEnergizingIt(t *testing.T) {
	for _, test := range []struct {
		bus, expectedDead string
		failedTestCount   int
	}{{"a2", "a1 a2", 1}, {"a3", "a1 a2 a3", 2}, {"a4", "a1 a2 a3 a4", 2}} {
		t.Run(test.bus, func(t *testing.T) {
			f := startWithUntestableSuspects(t, test.bus)
			f.advanceTime(3 * settleTime)
			f.expectDead(test.expectedDead)
			f.expectTripsAndFailedTests(1, test.failedTestCount)
			expectEqual(t, "whether a switch closed dead", f.countRecords(isDeadClose) > 0, true)
		})
	}
}

func TestRetestWithAStuckJointRestoresItsCustomersAndIsNotRepeated(t *testing.T) {
	f := startWithUntestableSuspects(t, "a2")
	f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"ac"}})
	f.advanceTime(3 * settleTime)
	f.expectDead("a1 a2 a3 a4")
	expectEqual(t, "the number of moves of c-cb", f.countRecords(func(r trace.Record) bool { return r.Switch == "c-cb" }), 2)
}

func TestJointThatIsKnownToBeStuckGetsOneRetest(t *testing.T) {
	f := startWithUntestableSuspects(t, "a2")
	f.beginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"ac"}})
	f.getTerm().Draft.UpdateSwitch(f.model.SwitchByID["ac"], func(record *statepb.Switch) { record.Stuck = true })
	f.advanceTime(10 * settleTime)
	f.expectDead("a1 a2 a3 a4")
	expectEqual(t, "the number of moves of c-cb", f.countMovesOf("c-cb"), 2)
}

func TestRetestSurvivesARestartDuringItsDeadClose(t *testing.T) {
	f := startWithUntestableSuspects(t, "a2")
	f.waitUntil(func() bool { return f.getSwitch("ac").Pending.GetDead() })
	f.restartReplica()
	f.advanceTime(3 * settleTime)
	f.expectDead("a1 a2")
	f.expectTripsAndFailedTests(1, 1)
}
