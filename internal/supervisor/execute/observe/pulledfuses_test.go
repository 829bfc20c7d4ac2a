package observe_test

import (
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func changeToFuse(id string) func(*grid.Network) {
	return leadertest.ChangeSwitch(id, func(record *grid.SwitchRecord) {
		record.Kind, record.Remote = "recloser", new(false)
	})
}

// addSiblingFeeder adds the feeder d1 to the source at sourceBus.
func addSiblingFeeder(sourceBus string) func(*grid.Network) {
	return func(network *grid.Network) {
		network.Feeders = append(network.Feeders, grid.FeederRecord{ID: "d", Breaker: "d-cb"})
		network.Buses = append(network.Buses, grid.BusRecord{ID: "d1", KW: 100})
		network.Switches = append(network.Switches, grid.SwitchRecord{ID: "d-cb", Kind: "breaker", From: sourceBus, To: "d1"})
	}
}

// openDuringSag opens the switch id by hand just after the trip of a fault at faultBus.
func openDuringSag(f *leadertest.Fixture, id, faultBus string) {
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: faultBus})
	f.AdvanceTime(85 * time.Millisecond)
	f.MoveByHand(id, scenario.PositionOpen)
}

func needsRelease(f *leadertest.Fixture, bus string) bool {
	return f.GetTerm().Draft.NeedsRelease(f.Model.GetSegmentOfBus(bus))
}

func TestOpenDuringAnotherFaultIsNotBackfed(t *testing.T) {
	addRecloserLateral := func(network *grid.Network) {
		leadertest.AddLateral("a2", "x")(network)
		leadertest.ChangeSwitch("s-x", func(record *grid.SwitchRecord) { record.Kind = "recloser" })(network)
	}
	for kind, changeKind := range map[string]func(string) func(*grid.Network){"fuse": changeToFuse,
		"manual switch": leadertest.RemoveController} {
		for name, c := range map[string]struct{ faultBus, silentIDs, badIndicatorID string }{
			"all in contact":            {faultBus: "d1"},
			"silent supplying switch":   {faultBus: "d1", silentIDs: "a12"},
			"silent supply path":        {faultBus: "d1", silentIDs: "a12 a-cb"},
			"unreported other fault":    {faultBus: "d1", silentIDs: "d-cb"},
			"bad supplying indicator":   {faultBus: "d1", badIndicatorID: "a12"},
			"fault on a sibling branch": {faultBus: "x"},
		} {
			t.Run(kind+"/"+name, func(t *testing.T) {
				t.Parallel()
				f := leadertest.StartFixture(t, changeKind("a23"), addSiblingFeeder("a0"), addRecloserLateral)
				if c.badIndicatorID != "" {
					f.MarkPosition(c.badIndicatorID, fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_BAD)
				}
				restoreRadio := func() {}
				if c.silentIDs != "" {
					restoreRadio = f.CutRadio(strings.Fields(c.silentIDs)...)
				}
				openDuringSag(f, "a23", c.faultBus)
				f.AdvanceTime(leadertest.CompactionTime)
				leadertest.ExpectEqual(t, "whether a4 needs a release", needsRelease(f, "a4"), true)
				restoreRadio()
				f.RestartReplica()
				f.AdvanceTime(leadertest.CompactionTime)
				leadertest.ExpectEqual(t, "whether a4 needs a release after a restart", needsRelease(f, "a4"), true)
				f.ReleaseHold("a4")
				f.AdvanceTime(leadertest.SettleTime)
				leadertest.ExpectEqual(t, "whether a4 is dead after its release", f.GetSegment("a4").Dead, false)
			})
		}
	}
}

func TestFusePulledDuringAFaultOnItsBackupSourceIsHeld(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.RemoveTieAC, leadertest.AddFusedLateral("a3", "x"),
		leadertest.AddLateral("x", "y"), addSiblingFeeder("b0"))
	f.PlayFault("a1")
	f.AdvanceTime(leadertest.CompactionTime)
	openDuringSag(f, "s-x", "d1")
	f.AdvanceTime(leadertest.SettleTime)
	f.ExpectOutages("a1:faulted x:held y:held d1:faulted")
}

func TestBlownFuseNeedsNoRelease(t *testing.T) {
	for name, event := range map[string]scenario.Event{
		"silent supplying switch":  {Type: scenario.RadioDown, Switches: []string{"a12"}},
		"silent supply path":       {Type: scenario.RadioDown, Switches: []string{"a12", "a-cb"}},
		"silent sibling feeder":    {Type: scenario.RadioDown, Switches: []string{"d-cb"}},
		"nearest indicator misses": {Type: scenario.IndicatorFail, Mode: "miss", Switches: []string{"a12"}},
		"every indicator misses":   {Type: scenario.IndicatorFail, Mode: "miss", Switches: []string{"a12", "a-cb"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := leadertest.StartFixture(t, changeToFuse("a23"), addSiblingFeeder("a0"))
			f.BeginEvent(event)
			f.PlayFault("a3")
			f.ExpectDead("a3")
			leadertest.ExpectEqual(t, "whether a3 needs a release", needsRelease(f, "a3"), false)
		})
	}
}

// Until the mark, the observations equal those of a fault behind a23.
func TestOpenMarkHoldsAFuseWhoseSiblingMayHaveBlown(t *testing.T) {
	f := leadertest.StartFixture(t, changeToFuse("a23"), leadertest.AddFusedLateral("a2", "x"))
	restoreRadio := f.CutRadio("ab", "ac")
	f.AdvanceTime(leadertest.SettleTime)
	openDuringSag(f, "a23", "x")
	f.AdvanceTime(leadertest.CompactionTime)
	f.MarkPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	leadertest.ExpectEqual(t, "whether a4 is held", f.GetSegment("a4").Held, true)
}

func TestPulledFuseIsNotListedAsBlown(t *testing.T) {
	f := leadertest.StartFixture(t, changeToFuse("a34"))
	f.MoveByHand("a34", scenario.PositionOpen)
	f.AdvanceTime(leadertest.CompactionTime)
	f.ExpectOutages("a4:unproved")
	leadertest.ExpectEqual(t, "the number of lateral incidents", len(f.GetTerm().Draft.ListLateralIncidents()), 0)
}

func TestFuseThatMayBePulledIsNotProbed(t *testing.T) {
	f := leadertest.StartFixture(t, changeToFuse("a34"))
	for _, id := range []string{"a-cb", "a12", "a23"} {
		f.MarkPosition(id, fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_BAD)
	}
	f.MoveByHand("a34", scenario.PositionOpen)
	f.AdvanceTime(leadertest.SettleTime)
	f.SendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a4"}, "not marked as faulted")
	f.MarkPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	leadertest.ExpectEqual(t, "whether a34 and a4 are held", f.GetSwitch("a34").Held && f.GetSegment("a4").Held, true)
}
