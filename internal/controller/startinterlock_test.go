package controller

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/switchio"
)

func createStartChain(t *testing.T) []*fixture {
	return createChain(t, 2, func(_ int, grant *fieldpb.Grant) { grant.HasStartInterlock = true })
}

func (f *fixture) expectMayStartOpen(expected bool) {
	f.t.Helper()
	if actual := f.pollStatus().Equipment.MayStartOpen; actual != expected {
		f.t.Fatalf("MayStartOpen is %t, expected %t", actual, expected)
	}
}

func TestStartInterlockReportsWhetherItsGrantMayOpenIt(t *testing.T) {
	chain := createStartChain(t)
	chain[0].expectMayStartOpen(false)
	tripFeeder(2, chain...)
	chain[0].expectMayStartOpen(true)
	exchangeReports(100*ms, chain...)
	chain[0].expectMayStartOpen(false)
	chain[0].expectRequestCount(0)
}

func TestStartInterlockNeverOpensAfterDenyingThatItMay(t *testing.T) {
	for name, deny := range map[string]func(*fixture){
		"timeout": func(f *fixture) { f.advanceTime(fieldlink.StartEvidenceTimeout) },
		"reboot":  func(f *fixture) { f.rebootController() },
		"acknowledgement": func(f *fixture) {
			f.pollStatus()
			f.sendDownlink(f.buildAnswer())
		},
	} {
		t.Run(name, func(t *testing.T) {
			chain := createStartChain(t)
			tripFeeder(1, chain...)
			deny(chain[0])
			chain[0].expectMayStartOpen(false)
			exchangeReports(2*grantCheckTimeout, chain...)
			chain[0].expectRequestCount(0)

			for _, f := range chain {
				f.restoreVoltage()
			}
			tripFeeder(1, chain...)
			exchangeReports(leaderTimeout, chain...)
			chain[0].expectRequestCount(1)
		})
	}
}

func TestStartInterlockAwaitsNoEvidenceAboutALossWithNoSag(t *testing.T) {
	chain := createStartChain(t)
	tripFeeder(0, chain...)
	chain[0].expectMayStartOpen(false)
}

func TestStartInterlockOpensOnceAfterTheLeaderTimeout(t *testing.T) {
	chain := createStartChain(t)
	tripFeeder(1, chain...)
	exchangeReports(leaderTimeout-testSenseTime-20*ms, chain...)
	chain[0].expectRequestCount(0)
	exchangeReports(30*ms, chain...)
	chain[0].expectRequestCount(1)

	chain[0].answerRequest(switchio.OutcomeDone)
	chain[0].closeByHand()
	exchangeReports(leaderTimeout, chain...)
	chain[0].expectRequestCount(1)
}

func TestStartInterlockNeedsAnAnnouncedLockout(t *testing.T) {
	const sequenceTime = 5 * time.Second
	chain := createChain(t, 2, func(_ int, grant *fieldpb.Grant) {
		grant.HasStartInterlock, grant.MaxSequenceMs = true, uint32(sequenceTime.Milliseconds())
	})
	tripFeeder(1, chain...) // A false flag at the loss of a source gives the same readings.
	exchangeReports(sequenceTime-time.Second, chain...)
	chain[0].expectMayStartOpen(true)
	exchangeReports(2*time.Second, chain...)
	for _, f := range chain {
		f.expectMayStartOpen(false)
		f.expectRequestCount(0)
	}
}

func TestStartInterlockRefusesAnOpenAfterAnUnacknowledgedLoss(t *testing.T) {
	f := createStartChain(t)[0]
	tripFeeder(0, f)
	command := f.buildCommand(1, false)
	command.OnlyIfDead = true
	f.sendCommand(command)
	f.expectResult(1, fieldlink.ResultExpired, false)

	f.sendDownlink(f.buildAnswer())
	command = f.buildCommand(2, false)
	command.OnlyIfDead = true
	f.sendCommand(command)
	f.expectRequestCount(1)
}

func TestStartInterlockAwaitsTheEndOfTheLongestSequence(t *testing.T) {
	const sequenceTime = 5 * time.Second
	chain := createChain(t, 3, func(_ int, grant *fieldpb.Grant) {
		grant.HasStartInterlock, grant.AwaitsSequenceEnd = true, true
		grant.MaxSequenceMs = uint32(sequenceTime.Milliseconds())
	})
	chain[0].loseVoltage(switchio.Forward, toSide)
	chain[0].senseOpen(switchio.CauseProtection)
	tripFeeder(1, chain[1:]...)
	exchangeReports(sequenceTime-100*ms, chain...)
	chain[1].expectRequestCount(0)
	exchangeReports(200*ms, chain...)
	chain[1].expectRequestCount(1)
}
