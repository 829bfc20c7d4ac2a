package execute_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/switchio"
)

func (f *fixture) getStatus() *fenmarkv1.GetStatusResponse {
	f.lastID++
	id := f.lastID
	f.replica.HandleRequest(f.now, id, administrator, &fenmarkv1.GetStatusRequest{})
	f.waitUntil(func() bool { return f.response.ID == id })
	return f.response.Message.(*fenmarkv1.GetStatusResponse)
}

// expectLocalIsolation requires a ready status, and that both controllers around a2 open under their grants for a fault there.
func (f *fixture) expectLocalIsolation() {
	f.t.Helper()
	expectEqual(f.t, "ready", f.getStatus().Ready, true)
	f.playFault("a2")
	expectEqual(f.t, "the number of opens under a grant", f.countRecords(isGrantOpen), 2)
}

func isGrantOpen(record trace.Record) bool { return record.Cause == trace.CauseGrant }

func TestGrantReplacesInhibitOfEarlierCluster(t *testing.T) {
	f := startFixture(t)
	for sw := range grid.SwitchIndex(len(f.model.Switches)) {
		f.plant.Request(f.now, sw, switchio.Request{WritesInhibit: true, InhibitVersion: 1 << 40})
		f.runTick()
		f.startController(sw)
	}
	f.advanceTime(2 * settleTime)
	f.expectLocalIsolation()
}

func TestGrantsLeaveAtCommit(t *testing.T) {
	for _, feeder := range []string{"", "a"} {
		for _, bus := range []string{"a2", "a3"} {
			f := startFixture(t)
			f.sendWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_DISABLED, Feeder: feeder}, "")
			f.advanceTime(300 * time.Millisecond) // A tenth of a heartbeat period.
			f.playFault(bus)
			expectEqual(t, "the number of opens under a grant", f.countRecords(isGrantOpen), 0)
		}
	}
}

func TestSilentControllerIsNotGranted(t *testing.T) {
	f := startFixture(t)
	restoreRadio := f.cutRadio("a23")
	f.advanceTime(2 * settleTime)
	status := f.getStatus()
	expectEqual(t, "ready", status.Ready, false)
	expectEqual(t, "controllers_granted", status.ControllersGranted, status.ControllerCount-1)
	restoreRadio()
	f.advanceTime(settleTime)
	f.expectLocalIsolation()
}

// The downlink of an idle controller is already several heartbeats old when its silence begins.
func TestBriefSilenceOfASlowLinkKeepsTheClusterReady(t *testing.T) {
	for _, delay := range []time.Duration{0, 5 * time.Second, 10 * time.Second} {
		f := startFixture(t)
		f.beginEvent(scenario.Event{
			Type: scenario.RadioDelay, Substation: f.model.Substations[0].ID, Direction: scenario.DirectionBoth, DelayS: 0.5,
		})
		f.advanceTime(time.Minute + delay)
		f.cutRadio("a23")
		f.advanceTime(25 * time.Second)
		expectEqual(t, "ready after a silence of 25 s", f.getStatus().Ready, true)
		f.advanceTime(10 * time.Second)
		expectEqual(t, "ready after a silence of 35 s", f.getStatus().Ready, false)
	}
}

func TestControllersIsolateAZoneWithFusesAndManualSwitches(t *testing.T) {
	for name, c := range map[string]struct {
		switches, steps, faultBus, expected string
	}{
		"fused lateral":       {"a1-a2:remote a2-a3:remote a2-a4:fuse", "wait - 1s", "a2", "a1-a2 a2-a3"},
		"manual switch":       {"a1-a2:remote a2-a3:manual a3-a4:remote", "wait - 1s", "a3", "a1-a2 a3-a4"},
		"marked open":         {"a1-a2:remote a2-a3:manual a3-a4:remote", "open a2-a3", "a2", "a1-a2"},
		"fault beyond a zone": {"a1-a2:remote a2-a3:manual a3-a4:remote", "wait - 1s", "a4", "a3-a4"},
		"blown fuse":          {"a1-a2:remote a2-a3:fuse a3-a4:remote", "wait - 1s", "a3", ""},
		"marked tie": {
			"a1-a2:remote a2-a3:remote b1-b2:remote a3-b2:manual-tie", "open a2-a3, close a3-b2", "a3", "b1-b2",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startAfterCrewSteps(t, c.switches+" | true | "+c.steps+", wait - 15s")
			p.playFault(c.faultBus)
			var opened []string
			for _, record := range p.records {
				if isGrantOpen(record) {
					opened = append(opened, record.Switch)
				}
			}
			slices.Sort(opened)
			expectEqual(t, "the switches that opened under a grant", strings.Join(opened, " "), c.expected)
		})
	}
}
