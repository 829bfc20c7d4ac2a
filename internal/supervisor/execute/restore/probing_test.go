package restore_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

func countProbes(f *leadertest.Fixture) int {
	return f.CountRecords(func(record trace.Record) bool { return record.Probe })
}

func startProbingFixture(t *testing.T, changes ...func(*grid.Network)) *leadertest.Fixture {
	f := leadertest.StartFixture(t, changes...)
	f.SendWrite(&fenmarkv1.SetProbingRequest{Feeder: "a", Automatic: true}, "")
	return f
}

func TestAutomaticProbeRestoresAVanishedFaultFromItsNormalSupply(t *testing.T) {
	addLateral := func(network *grid.Network) {
		network.Buses = append(network.Buses, grid.BusRecord{ID: "lateral", KW: 10})
		network.Switches = append(
			network.Switches,
			grid.SwitchRecord{ID: "fuse", Kind: "fuse", From: "a3", To: "lateral"},
		)
	}
	for _, changes := range [][]func(*grid.Network){nil, {addLateral}} {
		f := startProbingFixture(t, changes...)
		removeFault := f.PlayFault("a3")
		leadertest.ExpectEqual(t, "the number of early probes", countProbes(f), 0)
		removeFault()
		f.AdvanceTime(leadertest.SettleTime)
		f.ExpectDead("")
		leadertest.ExpectEqual(t, "whether a23 is closed", f.GetSwitch("a23").Closed, true)
	}
}

func TestPermanentFaultGetsOneAutomaticProbeAlsoAcrossARestart(t *testing.T) {
	f := startProbingFixture(t)
	f.PlayFault("a3")
	f.AdvanceTime(leadertest.SettleTime)
	f.RestartReplica()
	f.AdvanceTime(2 * leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the number of probes", countProbes(f), 1)
	f.ExpectDead("a3")
}

func TestAutomaticProbeObeysEveryRestriction(t *testing.T) {
	for name, restrict := range map[string]func(*leadertest.Fixture){
		"off": func(f *leadertest.Fixture) { f.SendWrite(&fenmarkv1.SetProbingRequest{}, "") },
		"tag": func(f *leadertest.Fixture) { f.SendWrite(&fenmarkv1.PlaceTagRequest{Bus: "a3"}, "") },
		"mode": func(f *leadertest.Fixture) {
			f.SendWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_ADVISORY}, "")
		},
		"timeout": func(f *leadertest.Fixture) {
			f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{Stopped: true}, "")
			f.AdvanceTime(2 * time.Minute)
			f.SendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
		},
	} {
		f := startProbingFixture(t)
		f.PlayFault("a3")()
		restrict(f)
		f.AdvanceTime(leadertest.SettleTime)
		leadertest.ExpectEqual(t, "the number of probes with "+name, countProbes(f), 0)
	}
}

func TestNoFaultBehindAReclosingSwitchIsProbedAutomatically(t *testing.T) {
	f := startProbingFixture(t, leadertest.AddReclosing("a-cb"))
	f.PlayFault("a3")
	f.AdvanceTime(2 * leadertest.SettleTime)
	leadertest.ExpectEqual(t, "the number of probes", countProbes(f), 0)
}
