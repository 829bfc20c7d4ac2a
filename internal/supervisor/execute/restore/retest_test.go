package restore_test

import (
	"slices"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// startWithUntestableSuspects hides a fault on bus, and lets the line test of a2 to a4 through the tie ab fail. That tie then goes
// into local mode, which leaves the tie ac, with no line test, as the only supply.
func startWithUntestableSuspects(t *testing.T, bus string, changes ...func(*grid.Network)) *leadertest.Fixture {
	addLineTest := func(record *grid.SwitchRecord) { record.LineTest = nil }
	f := leadertest.StartFixture(t,
		append(changes, leadertest.RemoveLineTests, leadertest.ChangeSwitch("ab", addLineTest),
			leadertest.ChangeSwitch("c-cb", addLineTest))...)
	failTestThroughTie(f, bus, "ac")
	return f
}

// failTestThroughTie hides a fault on bus, and silences otherTies until the line test of ab has failed.
func failTestThroughTie(f *leadertest.Fixture, bus string, otherTies ...string) {
	restoreRadio := f.CutRadio(otherTies...)
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1"})
	f.WaitUntil(func() bool { return f.GetSegment("a4").Dead })
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: bus})
	f.WaitUntil(func() bool {
		return f.CountRecords(leadertest.IsFailedTest) > 0
	})
	f.BeginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ab"}})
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
			f.AdvanceTime(3 * leadertest.SettleTime)
			f.ExpectDead(test.expectedDead)
			f.ExpectTripsAndFailedTests(1, test.failedTestCount)
			leadertest.ExpectEqual(t, "whether a switch closed dead", f.CountRecords(isDeadClose) > 0, true)
		})
	}
}

func TestRetestWithAStuckJointRestoresItsCustomersAndIsNotRepeated(t *testing.T) {
	f := startWithUntestableSuspects(t, "a2")
	f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"ac"}})
	f.AdvanceTime(3 * leadertest.SettleTime)
	f.ExpectDead("a1 a2 a3 a4")
	leadertest.ExpectEqual(t, "the number of moves of c-cb",
		f.CountRecords(func(r trace.Record) bool { return r.Switch == "c-cb" }), 2)
}

func TestJointThatIsKnownToBeStuckGetsOneRetest(t *testing.T) {
	f := startWithUntestableSuspects(t, "a2")
	f.BeginEvent(scenario.Event{Type: scenario.SwitchStuck, Switches: []string{"ac"}})
	f.GetTerm().Draft.UpdateSwitch(f.Model.SwitchByID["ac"], func(record *statepb.Switch) { record.Stuck = true })
	f.AdvanceTime(10 * leadertest.SettleTime)
	f.ExpectDead("a1 a2 a3 a4")
	leadertest.ExpectEqual(t, "the number of moves of c-cb", f.CountMovesOf("c-cb"), 2)
}

func TestRetestSurvivesARestartDuringItsDeadClose(t *testing.T) {
	f := startWithUntestableSuspects(t, "a2")
	f.WaitUntil(func() bool { return f.GetSwitch("ac").Pending.GetDead() })
	f.RestartReplica()
	f.AdvanceTime(3 * leadertest.SettleTime)
	f.ExpectDead("a1 a2")
	f.ExpectTripsAndFailedTests(1, 1)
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
			f.AdvanceTime(time.Minute)
			f.ExpectDead(expectedDead)
			if count := countInterruptions(f, "c-cb"); count > 2 {
				t.Errorf("c-cb opened %d times, expected at most 2", count)
			}
		})
	}
}

// The tester c12 reaches only the tie ac. Its retest would be one more interruption of c2, which c-cb must interrupt to
// reach a2 through the tie a2c.
func TestLastInterruptionUsesTheUpstreamTester(t *testing.T) {
	addLineTest := func(record *grid.SwitchRecord) { record.LineTest = nil }
	f := leadertest.StartFixture(t, func(network *grid.Network) {
		network.Buses = append(network.Buses, grid.BusRecord{ID: "c2", KW: 100, Customers: 10})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: "c12", From: "c1", To: "c2"},
			grid.SwitchRecord{ID: "a2c", From: "a2", To: "c1", NormallyOpen: true})
		for index := range network.Buses {
			if network.Buses[index].ID == "c1" {
				network.Buses[index].Customers = 10
			}
		}
	}, leadertest.ChangeSwitch("ac", func(record *grid.SwitchRecord) { record.To = "c2" }), leadertest.RemoveLineTests,
		leadertest.ChangeSwitch("ab", addLineTest), leadertest.ChangeSwitch("c-cb", addLineTest),
		leadertest.ChangeSwitch("c12", addLineTest))
	failTestThroughTie(f, "a3", "ac", "a2c")
	f.GetTerm().Draft.UpdateSegment(f.Model.GetSegmentOfBus("c2"), func(record *statepb.Segment) {
		record.RetestInterruptions = []*statepb.RetestInterruptions{{Incident: f.GetSegment("a4").Incident, Count: 1,
			ReleasedMs: 1}}
	})
	f.WaitUntil(func() bool { return !f.GetSegment("a2").Dead && !f.GetSegment("a4").Dead })
	leadertest.ExpectEqual(t, "the number of interruptions of c2",
		countInterruptions(f, "c-cb")+countInterruptions(f, "c12"), 1)
	f.AdvanceTime(time.Minute)
	f.ExpectDead("a1 a3")
	leadertest.ExpectEqual(t, "the final number of interruptions of c2",
		countInterruptions(f, "c-cb")+countInterruptions(f, "c12"), 2)
}

func countInterruptions(f *leadertest.Fixture, id string) int {
	return f.CountRecords(func(r trace.Record) bool {
		return r.Switch == id && r.Position == trace.Open && r.Type == trace.TypeSwitch
	})
}

// recordTwoInterruptions logs that retests have just interrupted c1 for the second time, with suspectCount suspects.
func recordTwoInterruptions(f *leadertest.Fixture, suspectCount uint32) {
	f.GetTerm().Draft.UpdateSegment(f.Model.GetSegmentOfBus("c1"), func(record *statepb.Segment) {
		record.RetestInterruptions = []*statepb.RetestInterruptions{{Incident: f.GetSegment("a4").Incident, Count: 2,
			ReleasedMs: uint64(f.GetTerm().StampLogTime().Milliseconds()), SuspectCount: suspectCount}}
	})
}

func TestExhaustedSearchResumesAfterARepairReport(t *testing.T) {
	f := startWithUntestableSuspects(t, "a2")
	recordTwoInterruptions(f, 0)
	f.AdvanceTime(3 * leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the number of opens of c-cb", countInterruptions(f, "c-cb"), 0)
	f.ReportRepair("a3")
	f.AdvanceTime(3 * leadertest.SettleTime)
	f.ExpectDead("a1 a2")
}

func TestSearchContinuesWhileEachRetestLeavesFewerSuspects(t *testing.T) {
	// The suspects are a2, a3 and a4.
	for earlierSuspectCount, expectedDead := range map[uint32]string{4: "a1 a2", 3: "a1 a2 a3 a4"} {
		f := startWithUntestableSuspects(t, "a2")
		recordTwoInterruptions(f, earlierSuspectCount)
		f.AdvanceTime(3 * leadertest.SettleTime)
		f.ExpectDead(expectedDead)
	}
}

func TestRetestOutlastsABriefSilenceOfItsJoint(t *testing.T) {
	f := startWithUntestableSuspects(t, "a2")
	f.WaitUntil(func() bool { return f.GetSwitch("c-cb").Pending != nil })
	restoreRadio := f.CutRadio("ac")
	f.WaitUntil(func() bool { return f.GetTerm().Contacts.IsSilent(f.Model.SwitchByID["ac"]) })
	f.AdvanceTime(200 * time.Millisecond)
	restoreRadio()
	f.AdvanceTime(3 * leadertest.SettleTime)
	f.ExpectDead("a1 a2")
	leadertest.ExpectEqual(t, "the number of opens of c-cb", countInterruptions(f, "c-cb"), 1)
}

// No controller separates the branch x from a4. The order of the switches decides whether a walk reaches it last.
func TestSearchCutsOffTheLastSuspectThatAnOperableSwitchSeparates(t *testing.T) {
	for _, reorder := range []func(*grid.Network){
		func(*grid.Network) {}, func(network *grid.Network) { slices.Reverse(network.Switches) },
	} {
		f := leadertest.StartFixture(t, leadertest.AddLateral("a4", "x"), leadertest.RemoveController("s-x"),
			leadertest.AddLateralOfKindFuse("a3", "y"),
			leadertest.KeepLineTests("ab"), reorder)
		f.BeginEvent(scenario.Event{Type: scenario.SwitchLocal, Switches: []string{"ac"}})
		f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a1"})
		f.WaitUntil(func() bool { return f.GetSegment("a4").Dead })
		f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a3"})
		f.AdvanceTime(3 * leadertest.SettleTime)
		f.ExpectDead("a1 a2 a3 y")
	}
}

// The failed shots of a-cb met the lateral x too, and the report covers only the trunk.
func TestRetestReachesASuspectLateralThroughItsRepairedTrunk(t *testing.T) {
	f := leadertest.StartFixture(t, removeTies, leadertest.AddLateralOfKindFuse("a2", "x"),
		leadertest.KeepLineTests("a-cb"),
		leadertest.ChangeSwitch("a-cb", func(record *grid.SwitchRecord) { record.RecloseS = []float64{1} }))
	removeFault := f.PlayFault("a2")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectDead("a2 a3 a4 x")
	removeFault()
	f.SendWrite(&fenmarkv1.ReportRepairRequest{Bus: "a2", Finding: fenmarkv1.ReportRepairRequest_FINDING_FOUND}, "")
	f.AdvanceTime(3 * leadertest.SettleTime)
	f.ExpectDead("")
}
