package execute_test

import (
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

func changeToFuse(id string) func(*grid.Network) {
	return changeSwitch(id, func(record *grid.SwitchRecord) { record.Kind, record.Remote = "recloser", new(false) })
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
func (f *fixture) openDuringSag(id, faultBus string) {
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: faultBus})
	f.advanceTime(85 * time.Millisecond)
	f.moveByHand(id, scenario.PositionOpen)
}

func (f *fixture) needsRelease(bus string) bool {
	return f.getTerm().Draft.NeedsRelease(f.model.GetSegmentOfBus(bus))
}

func TestOpenDuringAnotherFaultIsNotBackfed(t *testing.T) {
	addRecloserLateral := func(network *grid.Network) {
		addLateral("a2", "x")(network)
		changeSwitch("s-x", func(record *grid.SwitchRecord) { record.Kind = "recloser" })(network)
	}
	for kind, changeKind := range map[string]func(string) func(*grid.Network){"fuse": changeToFuse, "manual switch": removeController} {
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
				f := startFixture(t, changeKind("a23"), addSiblingFeeder("a0"), addRecloserLateral)
				if c.badIndicatorID != "" {
					f.markPosition(c.badIndicatorID, fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_BAD)
				}
				restoreRadio := func() {}
				if c.silentIDs != "" {
					restoreRadio = f.cutRadio(strings.Fields(c.silentIDs)...)
				}
				f.openDuringSag("a23", c.faultBus)
				f.advanceTime(compactionTime)
				expectEqual(t, "whether a4 needs a release", f.needsRelease("a4"), true)
				restoreRadio()
				f.restartReplica()
				f.advanceTime(compactionTime)
				expectEqual(t, "whether a4 needs a release after a restart", f.needsRelease("a4"), true)
				f.releaseHold("a4")
				f.advanceTime(settleTime)
				expectEqual(t, "whether a4 is dead after its release", f.getSegment("a4").Dead, false)
			})
		}
	}
}

func TestFusePulledDuringAFaultOnItsBackupSourceIsHeld(t *testing.T) {
	f := startFixture(t, removeTieAC, addFusedLateral("a3", "x"), addLateral("x", "y"), addSiblingFeeder("b0"))
	f.playFault("a1")
	f.advanceTime(compactionTime)
	f.openDuringSag("s-x", "d1")
	f.advanceTime(settleTime)
	f.expectOutages("a1:faulted x:held y:held d1:faulted")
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
			f := startFixture(t, changeToFuse("a23"), addSiblingFeeder("a0"))
			f.beginEvent(event)
			f.playFault("a3")
			f.expectDead("a3")
			expectEqual(t, "whether a3 needs a release", f.needsRelease("a3"), false)
		})
	}
}

// Until the mark, the observations equal those of a fault behind a23.
func TestOpenMarkHoldsAFuseWhoseSiblingMayHaveBlown(t *testing.T) {
	f := startFixture(t, changeToFuse("a23"), addFusedLateral("a2", "x"))
	restoreRadio := f.cutRadio("ab", "ac")
	f.advanceTime(settleTime)
	f.openDuringSag("a23", "x")
	f.advanceTime(compactionTime)
	f.markPosition("a23", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	restoreRadio()
	f.advanceTime(settleTime)
	expectEqual(t, "whether a4 is held", f.getSegment("a4").Held, true)
}

func TestPulledFuseIsNotListedAsBlown(t *testing.T) {
	f := startFixture(t, changeToFuse("a34"))
	f.moveByHand("a34", scenario.PositionOpen)
	f.advanceTime(compactionTime)
	f.expectOutages("a4:unproved")
	expectEqual(t, "the number of lateral incidents", len(f.getTerm().Draft.ListLateralIncidents()), 0)
}

func TestFuseThatMayBePulledIsNotProbed(t *testing.T) {
	f := startFixture(t, changeToFuse("a34"))
	for _, id := range []string{"a-cb", "a12", "a23"} {
		f.markPosition(id, fenmarkv1.MarkSwitchRequest_MARK_INDICATOR_BAD)
	}
	f.moveByHand("a34", scenario.PositionOpen)
	f.advanceTime(settleTime)
	f.sendWrite(&fenmarkv1.ProbeSegmentRequest{Bus: "a4"}, "not marked as faulted")
	f.markPosition("a34", fenmarkv1.MarkSwitchRequest_MARK_OPEN)
	expectEqual(t, "whether a34 and a4 are held", f.getSwitch("a34").Held && f.getSegment("a4").Held, true)
}
