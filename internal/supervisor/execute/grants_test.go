package execute_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/switchio"
)

func getStatus(f *leadertest.Fixture) *fenmarkv1.GetStatusResponse {
	f.LastID++
	id := f.LastID
	f.Replica.HandleRequest(f.Now, id, leadertest.Administrator, &fenmarkv1.GetStatusRequest{})
	f.WaitUntil(func() bool { return f.Response.ID == id })
	return f.Response.Message.(*fenmarkv1.GetStatusResponse)
}

// expectLocalIsolation requires a ready status, and that both controllers around a2 open under their grants for a fault there.
func expectLocalIsolation(f *leadertest.Fixture) {
	f.T.Helper()
	leadertest.ExpectEqual(f.T, "ready", getStatus(f).Ready, true)
	f.PlayFault("a2")
	leadertest.ExpectEqual(f.T, "the number of opens under a grant", f.CountRecords(leadertest.IsGrantOpen), 2)
}

func TestGrantReplacesInhibitOfEarlierCluster(t *testing.T) {
	f := leadertest.StartFixture(t)
	for sw := range grid.SwitchIndex(len(f.Model.Switches)) {
		f.Plant.Request(f.Now, sw, switchio.Request{WritesInhibit: true, InhibitVersion: 1 << 40})
		f.RunTick()
		f.StartController(sw)
	}
	f.AdvanceTime(2 * leadertest.SettleTime)
	expectLocalIsolation(f)
}

func TestGrantsLeaveAtCommit(t *testing.T) {
	for _, feeder := range []string{"", "a"} {
		for _, bus := range []string{"a2", "a3"} {
			f := leadertest.StartFixture(t)
			f.SendWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_DISABLED, Feeder: feeder}, "")
			f.AdvanceTime(300 * time.Millisecond) // A tenth of a heartbeat period.
			f.PlayFault(bus)
			leadertest.ExpectEqual(t, "the number of opens under a grant", f.CountRecords(leadertest.IsGrantOpen), 0)
		}
	}
}

func TestSilentControllerIsNotGranted(t *testing.T) {
	f := leadertest.StartFixture(t)
	restoreRadio := f.CutRadio("a23")
	f.AdvanceTime(2 * leadertest.SettleTime)
	status := getStatus(f)
	leadertest.ExpectEqual(t, "ready", status.Ready, false)
	leadertest.ExpectEqual(t, "controllers_granted", status.ControllersGranted, status.ControllerCount-1)
	restoreRadio()
	f.AdvanceTime(leadertest.SettleTime)
	expectLocalIsolation(f)
}

// The downlink of an idle controller is already several heartbeats old when its silence begins.
func TestBriefSilenceOfASlowLinkKeepsTheClusterReady(t *testing.T) {
	for _, delay := range []time.Duration{0, 5 * time.Second, 10 * time.Second} {
		f := leadertest.StartFixture(t)
		f.BeginEvent(scenario.Event{
			Type: scenario.RadioDelay, Substation: f.Model.Substations[0].ID, Direction: scenario.DirectionBoth, DelayS: 0.5,
		})
		f.AdvanceTime(time.Minute + delay)
		f.CutRadio("a23")
		f.AdvanceTime(25 * time.Second)
		leadertest.ExpectEqual(t, "ready after a silence of 25 s", getStatus(f).Ready, true)
		f.AdvanceTime(10 * time.Second)
		leadertest.ExpectEqual(t, "ready after a silence of 35 s", getStatus(f).Ready, false)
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
			p := leadertest.StartAfterCrewSteps(t, c.switches+" | true | "+c.steps+", wait - 15s")
			p.PlayFault(c.faultBus)
			var opened []string
			for _, record := range p.Records {
				if leadertest.IsGrantOpen(record) {
					opened = append(opened, record.Switch)
				}
			}
			slices.Sort(opened)
			leadertest.ExpectEqual(t, "the switches that opened under a grant", strings.Join(opened, " "), c.expected)
		})
	}
}
