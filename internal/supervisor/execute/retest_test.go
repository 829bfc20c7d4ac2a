package execute_test

import (
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// startWithUntestableSuspects hides a fault on bus, and lets the line test of a2 to a4 through the tie ab fail. That tie then goes
// into local mode, which leaves the tie ac, with no line test, as the only supply.
func startWithUntestableSuspects(t *testing.T, bus string, changes ...func(*grid.Network)) *fixture {
	addLineTest := func(record *grid.SwitchRecord) { record.LineTest = nil }
	f := startFixture(t,
		append(changes, removeLineTests, changeSwitch("ab", addLineTest), changeSwitch("c-cb", addLineTest))...)
	f.failTestThroughTie(bus, "ac")
	return f
}

// failTestThroughTie hides a fault on bus, and silences otherTies until the line test of ab has failed.
func (f *fixture) failTestThroughTie(bus string, otherTies ...string) {
	restoreRadio := f.cutRadio(otherTies...)
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1"})
	f.waitUntil(func() bool { return f.getSegment("a4").Dead })
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: bus})
	f.waitUntil(func() bool {
		return f.countRecords(isFailedTest) > 0
	})
	f.beginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ab"}})
	restoreRadio()
}

func isDeadClose(record trace.Record) bool { return record.Dead }

func TestRetestFindsTheFaultWithoutEnergizingIt(t *testing.T) {
	for _, test := range []struct {
		bus, expectedDead string
		failedTestCount   int
	}{{"a2", "a1 a2", 1}, {"a3", "a1 a2 a3", 2}, {"a4", "a1 a2 a3 a4", 3}} {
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

// addSuspectBranches gives a2 and a3 a tap each.
func addSuspectBranches(network *grid.Network) {
	for _, from := range []string{"a2", "a3"} {
		network.Buses = append(network.Buses, grid.BusRecord{ID: from + "x", KW: 100})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: from + "x", From: from, To: from + "x"})
	}
}

func TestSearchInterruptsTheSameCustomersAtMostTwice(t *testing.T) {
	for bus, expectedDead := range map[string]string{
		"a2": "a1 a2 a2x", "a2x": "a1 a2x", "a3x": "a1 a3x", "a3": "a1 a2 a2x a3 a3x",
	} {
		t.Run(bus, func(t *testing.T) {
			f := startWithUntestableSuspects(t, bus, addSuspectBranches)
			f.advanceTime(time.Minute)
			f.expectDead(expectedDead)
			if count := f.countInterruptions("c-cb"); count > 2 {
				t.Errorf("c-cb opened %d times, expected at most 2", count)
			}
		})
	}
}

// The tester c12 reaches only the tie ac. Its retest would exhaust the limit of c2, which c-cb must interrupt to reach
// a2 through the tie a2c.
func TestLastInterruptionUsesTheUpstreamTester(t *testing.T) {
	addLineTest := func(record *grid.SwitchRecord) { record.LineTest = nil }
	f := startFixture(t, func(network *grid.Network) {
		network.Buses = append(network.Buses, grid.BusRecord{ID: "c2", KW: 100, Customers: 10})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: "c12", From: "c1", To: "c2"},
			grid.SwitchRecord{ID: "a2c", From: "a2", To: "c1", NormallyOpen: true})
		for index := range network.Buses {
			if network.Buses[index].ID == "c1" {
				network.Buses[index].Customers = 10
			}
		}
	}, changeSwitch("ac", func(record *grid.SwitchRecord) { record.To = "c2" }), removeLineTests,
		changeSwitch("ab", addLineTest), changeSwitch("c-cb", addLineTest), changeSwitch("c12", addLineTest))
	f.failTestThroughTie("a3", "ac", "a2c")
	f.getTerm().Draft.UpdateSegment(f.model.GetSegmentOfBus("c2"), func(record *statepb.Segment) {
		record.RetestInterruptions = []*statepb.RetestInterruptions{{Incident: f.getSegment("a4").Incident, Count: 1,
			ReleasedMs: 1}}
	})
	f.advanceTime(time.Minute)
	f.expectDead("a1 a3")
	expectEqual(t, "the number of interruptions of c2", f.countInterruptions("c-cb")+f.countInterruptions("c12"), 1)
}

func (f *fixture) countInterruptions(id string) int {
	return f.countRecords(func(r trace.Record) bool {
		return r.Switch == id && r.Position == trace.Open && r.Type == trace.TypeSwitch
	})
}

func TestExhaustedSearchResumesAfterARepairReport(t *testing.T) {
	f := startWithUntestableSuspects(t, "a2")
	f.getTerm().Draft.UpdateSegment(f.model.GetSegmentOfBus("c1"), func(record *statepb.Segment) {
		record.RetestInterruptions = []*statepb.RetestInterruptions{{Incident: f.getSegment("a4").Incident, Count: 2,
			ReleasedMs: 1}}
	})
	f.advanceTime(3 * settleTime)
	expectEqual(t, "the number of opens of c-cb", f.countInterruptions("c-cb"), 0)
	f.reportRepair("a3")
	f.advanceTime(3 * settleTime)
	f.expectDead("a1 a2")
}

func TestRetestOutlastsABriefSilenceOfItsJoint(t *testing.T) {
	f := startWithUntestableSuspects(t, "a2")
	f.waitUntil(func() bool { return f.getSwitch("c-cb").Pending != nil })
	restoreRadio := f.cutRadio("ac")
	f.waitUntil(func() bool { return f.getTerm().Contacts.IsSilent(f.model.SwitchByID["ac"]) })
	f.advanceTime(200 * time.Millisecond)
	restoreRadio()
	f.advanceTime(3 * settleTime)
	f.expectDead("a1 a2")
	expectEqual(t, "the number of opens of c-cb", f.countInterruptions("c-cb"), 1)
}

// No controller separates the branch x from a4. The order of the switches decides whether a walk reaches it last.
func TestSearchCutsOffTheLastSuspectThatAnOperableSwitchSeparates(t *testing.T) {
	for _, reorder := range []func(*grid.Network){
		func(*grid.Network) {}, func(network *grid.Network) { slices.Reverse(network.Switches) },
	} {
		f := startFixture(t, addLateral("a4", "x"), removeController("s-x"), addLateralOfKindFuse("a3", "y"),
			keepLineTests("ab"), reorder)
		f.beginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ac"}})
		f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1"})
		f.waitUntil(func() bool { return f.getSegment("a4").Dead })
		f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
		f.advanceTime(3 * settleTime)
		f.expectDead("a1 a2 a3 y")
	}
}

// The failed shots of a-cb met the lateral x too, and the report covers only the trunk.
func TestRetestReachesASuspectLateralThroughItsRepairedTrunk(t *testing.T) {
	f := startFixture(t, removeTies, addLateralOfKindFuse("a2", "x"), keepLineTests("a-cb"),
		changeSwitch("a-cb", func(record *grid.SwitchRecord) { record.RecloseS = []float64{1} }))
	removeFault := f.playFault("a2")
	f.advanceTime(settleTime)
	f.expectDead("a2 a3 a4 x")
	removeFault()
	f.sendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a2", Finding: fenmarkv1.ReportRepairRequest_FINDING_FOUND}, "")
	f.advanceTime(3 * settleTime)
	f.expectDead("")
}
