package observe_test

import (
	"errors"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/util/knownbug"
)

func playTemporaryFault(f *leadertest.Fixture, bus string, duration time.Duration) {
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: bus, ClearsAfter: 1})
	f.AdvanceTime(duration)
}

func addRecloser(id string) func(*grid.Network) {
	return leadertest.ChangeSwitch(id, func(record *grid.SwitchRecord) {
		record.Kind, record.RecloseS, record.ResetS = "recloser", []float64{0.5}, 3
	})
}

func TestRepeatedTemporaryFaultsOpenNoIncident(t *testing.T) {
	for _, interval := range []time.Duration{5 * time.Second, 11 * time.Second} {
		f := leadertest.StartFixture(t, leadertest.AddThreeLaterals, addRecloser("a12"))
		for range 12 {
			playTemporaryFault(f, "a4", interval)
		}
		f.AdvanceTime(leadertest.CompactionTime)
		expectIncidents(f, "")
		f.ExpectOutages("")
	}
}

func TestLateReportOfATripEndsOnlyTheIncidentThatItExplains(t *testing.T) {
	for blownBus, expected := range map[string]string{"": "", "y": "y:faulted"} {
		f := leadertest.StartFixture(t, leadertest.AddFusedLateral("a2", "y"), addRecloser("a23"))
		restoreRadio := f.CutRadio("a23")
		playTemporaryFault(f, "a3", 5*time.Second)
		if blownBus != "" {
			f.PlayFault(blownBus)
		}
		f.AdvanceTime(leadertest.CompactionTime)
		restoreRadio()
		f.AdvanceTime(leadertest.SettleTime)
		f.ExpectOutages(expected)
	}
}

func TestClosedMarkAddsTheFusesBehindItToAnEarlierIncident(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveTieAC, leadertest.RemoveController("a23"),
		leadertest.AddFusedLateral("a2", "x"), leadertest.AddFusedLateral("a2", "z"), leadertest.AddFusedLateral("a3", "y"),
		leadertest.ConvertToFuses)
	f.MoveByHand("a23", scenario.PositionOpen)
	f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.PlayFault("y")
	f.MoveByHand("a23", scenario.PositionClosed)
	f.AdvanceTime(leadertest.CompactionTime)
	f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_CLOSED)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOutages("x:possible_trip z:possible_trip y:possible_trip")
}

func TestBlownFuseOfALighterPhaseIsListed(t *testing.T) {
	addLaterals := func(network *grid.Network) {
		for _, lateral := range []struct {
			phases string
			kw     float64
		}{{"a", 300}, {"b", 200}} {
			bus := "l" + lateral.phases
			leadertest.AddLateralOfKindFuse("a1", bus)(network)
			record := &network.Buses[len(network.Buses)-1]
			record.KW, record.Phases = lateral.kw, lateral.phases
			network.Switches[len(network.Switches)-1].Phases = lateral.phases
		}
	}
	for bus, expected := range map[string]string{"lb": "la:possible_trip lb:possible_trip", "b1": "b1:faulted"} {
		f := leadertest.StartFixture(t, leadertest.ShareSource, addLaterals, removeIndicator("a-cb"))
		f.PlayFault(bus)
		f.AdvanceTime(leadertest.CompactionTime)
		f.ExpectOutages(expected)
	}
}

func TestBlownFuseIsListedOnceAfterTheReportOfItsSagIsLost(t *testing.T) {
	for _, lostCount := range []int{0, 1, 2} {
		f := leadertest.StartFixture(t, leadertest.AddLateralOfKindFuse("a1", "x"), removeIndicator("a-cb"))
		remainingCount := lostCount
		f.DivertDatagram = func(datagram fieldlink.Datagram) bool {
			flags, _, _ := fieldlink.PeekReport(fieldlink.PeekPayload(datagram.Data))
			from, _, _ := fieldlink.ParseHeader(datagram.Data)
			isLost := remainingCount > 0 && datagram.To.IsReplica() &&
				from.Index() == int(f.Model.SwitchByID["a-cb"]) && flags.Has(fieldlink.FlagSag|fieldlink.FlagEarlierSag)
			if isLost {
				remainingCount--
			}
			return isLost
		}
		f.PlayFault("x")
		f.AdvanceTime(leadertest.CompactionTime)
		leadertest.ExpectEqual(t, "the number of reports left to lose", remainingCount, 0)
		f.ExpectOutages("x:possible_trip")
		leadertest.ExpectEqual(t, "the incident count", len(f.GetTerm().Draft.ListLateralIncidents()), 1)
	}
}

func TestOpenJustAfterASagHidesNoBlownFuse(t *testing.T) {
	for bus, expectedCount := range map[string]int{"x": 1, "b1": 0, "a3": 0} {
		f := leadertest.StartFixture(t, leadertest.ShareSource, leadertest.AddLateralOfKindFuse("a1", "x"),
			removeIndicator("a-cb"), addRecloser("a23"))
		playTemporaryFault(f, bus, 1500*time.Millisecond)
		f.OpenSwitch("a34")
		f.AdvanceTime(leadertest.CompactionTime)
		leadertest.ExpectEqual(t, "the incident count after a fault on "+bus,
			len(f.GetTerm().Draft.ListLateralIncidents()), expectedCount)
	}
}

func TestOpenMarkReinstatesNoFaultThatAMeasuredSupplyHasEnded(t *testing.T) {
	for _, id := range []string{"a12", "a34"} {
		f := leadertest.StartFixture(t, leadertest.RemoveController("a12"), addRecloser("a23"),
			leadertest.RemoveController("a34"), leadertest.AddLateralOfKindFuse("a4", "x"))
		playTemporaryFault(f, "a3", leadertest.CompactionTime)
		f.MoveByHand(id, scenario.PositionOpen)
		f.MarkPosition(id, fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		f.AdvanceTime(leadertest.SettleTime)
		f.ReplaceFuse(id)
		f.AdvanceTime(leadertest.SettleTime)
		f.ExpectOutages("")
	}
}

func TestOpenMarkBesideAManualTieReinstatesNoFaultOfALateral(t *testing.T) {
	f := leadertest.StartFixture(t, addRecloser("a12"), leadertest.RemoveController("a23"),
		leadertest.AddLateralOfKindFuse("a3", "x"), leadertest.RemoveController("ac"),
		leadertest.ChangeSwitch("ac", func(record *grid.SwitchRecord) { record.From = "a3" }))
	playTemporaryFault(f, "a3", leadertest.CompactionTime)
	f.MoveByHand("a23", scenario.PositionOpen)
	f.AdvanceTime(2 * time.Second)
	f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOutages("a3:held a4:held x:inseparable")
	f.ReplaceFuse("a23")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOutages("")
}

func TestRestartKeepsAnUnheardZoneListed(t *testing.T) {
	f := leadertest.StartFixture(t)
	f.CutRadio("a34", "ab", "ac")
	f.AdvanceTime(leadertest.CompactionTime)
	f.ExpectOutages("a4:unobserved")
	f.RestartReplica()
	f.AdvanceTime(4 * time.Second)
	f.ExpectOutages("a4:unobserved")
}

// startWithManualRecloser returns a1 (manual recloser) a2 (manual switch) a3 (controller) a4, with a fault on a4.
func startWithManualRecloser(t *testing.T) *leadertest.Fixture {
	f := leadertest.StartFixture(t, leadertest.MakeManual("a12", "recloser"), leadertest.RemoveController("a23"))
	f.PlayFault("a4")
	f.AdvanceTime(time.Second)
	f.MoveByHand("a23", scenario.PositionOpen)
	f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.AdvanceTime(leadertest.CompactionTime)
	return f
}

func TestOpenMarkBelowATrippedManualRecloserKeepsItsLoadListed(t *testing.T) {
	f := startWithManualRecloser(t)
	f.ExpectOutages("a3:held a4:faulted a2:possible_trip")
	f.RestartReplica()
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOutages("a3:held a4:faulted a2:possible_trip")
	f.ReplaceFuse("a12")
	f.AdvanceTime(2 * leadertest.CompactionTime)
	f.ExpectOutages("a3:held a4:faulted")
}

func TestOpenMarkOfATrippedManualRecloserLocatesNoFaultBehindIt(t *testing.T) {
	f := startWithManualRecloser(t)
	f.MarkPosition("a12", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOutages("a2:held a3:held a4:faulted")
	leadertest.ExpectEqual(t, "the incident count", len(f.GetTerm().Draft.ListLateralIncidents()), 0)
}

func TestReportOfTheTrunkDecidesAboutItsLateralsAfterAMarkedOpen(t *testing.T) {
	for finding, expected := range map[fenmarkv1.ReportRepairRequest_Finding]string{
		fenmarkv1.ReportRepairRequest_FINDING_FOUND:         "",
		fenmarkv1.ReportRepairRequest_FINDING_NOTHING_FOUND: "a2:inseparable a3:inseparable x:faulted y:faulted",
	} {
		f := leadertest.StartFixture(t, leadertest.RemoveLineTests, leadertest.RemoveController("a23"),
			leadertest.AddLateralOfKindFuse("a2", "x"), leadertest.AddLateralOfKindFuse("a3", "y"))
		removeFault := f.PlayFault("a3")
		f.AdvanceTime(leadertest.SettleTime)
		f.MoveByHand("a23", scenario.PositionOpen)
		f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		f.AdvanceTime(leadertest.SettleTime)
		removeFault()
		f.ReplaceFuse("a23")
		f.AdvanceTime(leadertest.SettleTime)
		f.ReportWithFinding(finding, "a3", "a2")
		f.ReleaseHold("a3")
		f.AdvanceTime(leadertest.SettleTime)
		f.ExpectOutages(expected)
	}
}

func TestOpenMarkOfAnOpenTieListsNoTripOfTheNeighbour(t *testing.T) {
	addNeighbour := func(network *grid.Network) {
		leadertest.AddFusedLateral("b1", "y")(network)
		leadertest.ChangeSwitch("ab", func(record *grid.SwitchRecord) {
			record.From, record.To, record.Remote = "a2", "y", new(false)
		})(network)
		leadertest.ChangeSwitch("a12", func(record *grid.SwitchRecord) { record.Indicator = "undirected" })(network)
	}
	f := leadertest.StartFixture(t, addNeighbour)
	f.PlayFault("a2")
	f.AdvanceTime(leadertest.SettleTime)
	f.MarkPosition("ab", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the incident count", len(f.GetTerm().Draft.ListLateralIncidents()), 0)
}

func TestPatrolledSegmentWithOnlyAManualTieNamesTheOpenMark(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveLineTests, leadertest.RemoveTieAC, leadertest.RemoveController("a23"),
		leadertest.ChangeSwitch("ab", func(record *grid.SwitchRecord) { record.From, record.Remote = "a3", new(false) }))
	f.PlayFault("a2")
	f.AdvanceTime(leadertest.SettleTime)
	f.MoveByHand("a23", scenario.PositionOpen)
	f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	f.AdvanceTime(2 * time.Second)
	f.ReportFinding("a3", fenmarkv1.ReportRepairRequest_FINDING_NOTHING_FOUND)
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectMatch(f.GetNextAction("a3").Text, "Once a crew sees that a23 is open")
}

func TestOpenMarkBeyondAnUnindicatedFaultKeepsItListed(t *testing.T) {
	for _, hasFault := range []bool{true, false} {
		f := leadertest.StartFixture(t, removeIndicator("a-cb"), leadertest.MakeManual("a12", "recloser"),
			leadertest.RemoveController("a23"))
		if hasFault {
			f.PlayFault("a2")
		}
		f.AdvanceTime(leadertest.SettleTime)
		f.MoveByHand("a23", scenario.PositionOpen)
		f.AdvanceTime(time.Second)
		f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
		f.AdvanceTime(leadertest.SettleTime)
		leadertest.ExpectEqual(t, "whether a12 may have tripped",
			f.GetTerm().Draft.MayHaveTripped(f.Model.SwitchByID["a12"]), hasFault)
	}
}

func TestFuseThatBlowsAtTheRecloseOfABreakerWithNoIndicatorIsListed(t *testing.T) {
	saveFuses := leadertest.ChangeSwitch("a-cb", func(record *grid.SwitchRecord) {
		record.RecloseS, record.ResetS, record.FuseSaving, record.LineTest = []float64{0.5, 5}, 3, true, new(false)
	})
	for _, test := range []struct {
		bus                        string
		clearsAfter, incidentCount int
	}{{"x", 0, 1}, {"x", 1, 0}, {"a1", 1, 0}, {"a1", 2, 0}, {"a3", 1, 0}} {
		f := leadertest.StartFixture(t, removeIndicator("a-cb"), saveFuses, leadertest.AddLateralOfKindFuse("a1", "x"))
		f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: test.bus, ClearsAfter: test.clearsAfter})
		f.AdvanceTime(2 * leadertest.CompactionTime)
		if count := len(f.GetTerm().Draft.ListLateralIncidents()); count != test.incidentCount {
			t.Errorf("%+v: the incident count is %d", test, count)
		}
	}
}

func TestFuseThatBlowsAtTheRecloseOfARecloserWithNoIndicatorIsListed(t *testing.T) {
	f := leadertest.StartFixture(t, removeIndicator("a-cb"), addRecloser("a12"), removeIndicator("a12"),
		leadertest.ChangeSwitch("a12", func(record *grid.SwitchRecord) { record.FuseSaving, record.LineTest = true, new(false) }),
		leadertest.AddLateralOfKindFuse("a2", "x"))
	f.PlayFault("x")
	f.AdvanceTime(2 * leadertest.CompactionTime)
	knownbug.ExpectFailure(t, "unindicated-recloser-unlists-blown-fuse", func() error {
		if !f.GetTerm().Draft.MayHaveTripped(f.Model.SwitchByID["s-x"]) {
			return errors.New("the blown fuse s-x is no candidate of an incident")
		}
		return nil
	})
}
