package execute_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/trace"
)

func (f *fixture) countProbes() int {
	return f.countRecords(func(record trace.Record) bool { return record.Probe })
}

func startProbingFixture(t *testing.T, changes ...func(*grid.Network)) *fixture {
	f := startFixture(t, changes...)
	f.sendWrite(&fenmarkv1.SetProbingRequest{Feeder: "a", Automatic: true}, "")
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
		removeFault := f.playFault("a3")
		expectEqual(t, "the number of early probes", f.countProbes(), 0)
		removeFault()
		f.advanceTime(settleTime)
		f.expectDead("")
		expectEqual(t, "whether a23 is closed", f.getSwitch("a23").Closed, true)
	}
}

func TestPermanentFaultGetsOneAutomaticProbeAlsoAcrossARestart(t *testing.T) {
	f := startProbingFixture(t)
	f.playFault("a3")
	f.advanceTime(settleTime)
	f.restartReplica()
	f.advanceTime(2 * settleTime)
	expectEqual(t, "the number of probes", f.countProbes(), 1)
	f.expectDead("a3")
}

func TestAutomaticProbeObeysEveryRestriction(t *testing.T) {
	for name, restrict := range map[string]func(*fixture){
		"off":  func(f *fixture) { f.sendWrite(&fenmarkv1.SetProbingRequest{}, "") },
		"tag":  func(f *fixture) { f.sendWrite(&fenmarkv1.PlaceTagRequest{Bus: "a3"}, "") },
		"mode": func(f *fixture) { f.sendWrite(&fenmarkv1.SetModeRequest{Mode: fenmarkv1.Mode_MODE_ADVISORY}, "") },
		"timeout": func(f *fixture) {
			f.sendWrite(&fenmarkv1.SetClosingStoppedRequest{Stopped: true}, "")
			f.advanceTime(2 * time.Minute)
			f.sendWrite(&fenmarkv1.SetClosingStoppedRequest{}, "")
		},
	} {
		f := startProbingFixture(t)
		f.playFault("a3")()
		restrict(f)
		f.advanceTime(settleTime)
		expectEqual(t, "the number of probes with "+name, f.countProbes(), 0)
	}
}

func TestNoFaultBehindAReclosingSwitchIsProbedAutomatically(t *testing.T) {
	f := startProbingFixture(t, addReclosing("a-cb"))
	f.playFault("a3")
	f.advanceTime(2 * settleTime)
	expectEqual(t, "the number of probes", f.countProbes(), 0)
}
