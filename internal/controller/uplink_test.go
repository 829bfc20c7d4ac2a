package controller

import (
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/switchio"
)

// acknowledgeHeartbeat runs until just after a heartbeat, and acknowledges it.
func (f *fixture) acknowledgeHeartbeat(reachable uint32) {
	f.advanceTime(f.uplink.heartbeatAt - f.now + ms)
	f.sendDownlink(&fieldpb.Downlink{AcknowledgedReading: f.reading.Number, ReachableReplicas: reachable})
	f.statuses = nil
}

func (f *fixture) moveSwitch(cause switchio.Cause, passage switchio.Direction) {
	f.changeReading(func(r *switchio.Reading) {
		r.Closed, r.Cause, r.MoveNumber = false, cause, r.Number
		r.Terminals[toSide] = switchio.Terminal{LossNumber: r.Number, LossTime: f.now}
		r.Passage, r.PassageNumber = passage, r.Number
	})
}

func (f *fixture) expectReplicas(expected ...int) {
	f.t.Helper()
	var replicas []int
	for _, status := range f.statuses {
		replicas = append(replicas, status.replica)
	}
	if !slices.Equal(replicas, expected) {
		f.t.Fatalf("statuses went to replicas %v, expected %v", replicas, expected)
	}
}

func TestUrgentEventIsCopiedAndRetriedUntilAcknowledged(t *testing.T) {
	f := createFixture(t, 0, true)
	f.acknowledgeHeartbeat(0b011)
	start := f.now
	f.moveSwitch(switchio.CauseProtection, switchio.Forward)
	f.advanceTime(100 * ms)
	f.expectReplicas(1, 0, 1)
	if delay := f.statuses[2].at - start; delay != 20*ms {
		t.Errorf("third copy left after %v, expected 20ms", delay)
	}
	f.sendDownlink(&fieldpb.Downlink{AcknowledgedReading: f.reading.Number - 1})
	f.advanceTime(150 * ms)
	f.expectReplicas(1, 0, 1, 1)
	f.sendDownlink(&fieldpb.Downlink{AcknowledgedReading: f.reading.Number})
	f.advanceTime(time.Second)
	if f.expectReplicas(1, 0, 1, 1); f.Counters()["reports"] != 1 || hasFlag(f.pollStatus(), fieldpb.Flag_FLAG_EVENT) {
		t.Errorf("report count is %d, expected 1 acknowledged event", f.Counters()["reports"])
	}
}

func TestSagRidesHeartbeatWhichRetriesOtherReplicas(t *testing.T) {
	f := createFixture(t, 0, true)
	f.acknowledgeHeartbeat(0b111)
	f.changeReading(func(r *switchio.Reading) { r.SagCount++ })
	f.advanceTime(1900 * ms)
	f.expectReplicas()
	f.advanceTime(1900 * ms)
	if f.expectReplicas(1, 2, 0); !hasFlag(f.statuses[0].Status, fieldpb.Flag_FLAG_SAG) {
		t.Error("the heartbeat does not report the sag")
	}
}

func TestPassageFlags(t *testing.T) {
	const mask = fieldpb.Flag_FLAG_FROM_IN | fieldpb.Flag_FLAG_FROM_OUT | fieldpb.Flag_FLAG_TO_IN | fieldpb.Flag_FLAG_TO_OUT
	for name, test := range map[string]struct {
		isClosed bool
		play     func(*fixture)
		expected fieldpb.Flag
	}{
		"reverse": {true, func(f *fixture) { f.loseVoltage(switchio.Reverse, fromSide, toSide) }, fieldpb.Flag_FLAG_FROM_IN | fieldpb.Flag_FLAG_TO_OUT},
		"opened later": {true, func(f *fixture) {
			tripFeeder(1, f)
			f.changeReading(func(r *switchio.Reading) { r.Closed, r.Cause, r.MoveNumber = false, switchio.CauseGrant, r.Number })
		}, fieldpb.Flag_FLAG_FROM_OUT | fieldpb.Flag_FLAG_TO_IN},
		"trip with missed indicator": {true, func(f *fixture) { f.moveSwitch(switchio.CauseProtection, switchio.NoPassage) }, fieldpb.Flag_FLAG_TO_IN},
		"false flag at own open":     {true, func(f *fixture) { f.moveSwitch(switchio.CauseCommand, switchio.Forward) }, 0},
		"false flag while open":      {false, func(f *fixture) { f.loseVoltage(switchio.Forward, toSide) }, 0},
		"earlier outage":             {true, func(f *fixture) { tripFeeder(1, f); f.restoreVoltage(); tripFeeder(0, f) }, 0},
	} {
		f := createFixture(t, 0, test.isClosed)
		test.play(f)
		for boot := range 2 {
			if flags := fieldpb.Flag(f.pollStatus().Flags) & mask; flags != test.expected {
				t.Errorf("%s, boot %d: passage flags are %b, expected %b", name, boot, flags, test.expected)
			}
			f.rebootController()
		}
	}
}

func TestEchoIsLowerBoundOfLeaderClock(t *testing.T) {
	f := createFixture(t, 0, true)
	f.sendRawDownlink(1, &fieldpb.Downlink{Clock: testClock, StampMs: 5000, WitnessTerm: 2})
	f.advanceTime(time.Second)
	f.sendRawDownlink(1, &fieldpb.Downlink{Clock: testClock, StampMs: 5100, WitnessTerm: 2, Poll: true}) // delayed by 900 ms
	if status := f.statuses[len(f.statuses)-1]; status.EchoMs != 5998 || status.ContactMs != 898 {
		t.Errorf("echo_ms is %d and contact_ms %d, expected 5998 and 898", status.EchoMs, status.ContactMs)
	}
}

func TestEchoKeepsFastestStampForOneToTwoWindows(t *testing.T) {
	const delay = time.Second
	var echo clockEcho
	echo.observeStamp(0, testClock, 0)
	for now := 2 * time.Second; now < 3*echoWindow; now += 2 * time.Second {
		echo.observeStamp(now, testClock, toMilliseconds(now-delay))
		isFastStampUsed := echo.getBoundMs(now) > toMilliseconds(now-delay)
		if now < 2*echoWindow && !isFastStampUsed || now > 2*echoWindow+5*time.Second && isFastStampUsed {
			t.Errorf("at %v, the stamp of time 0 is used: %t, expected %t", now, isFastStampUsed, !isFastStampUsed)
		}
	}
}

func TestOldTermIsIgnoredAndRecoveryPollChangesNothing(t *testing.T) {
	f := createFixture(t, 0, true)
	f.sendDownlink(&fieldpb.Downlink{WitnessIndex: 40, Poll: true, SaveWitness: true})
	f.rebootController()
	f.acknowledgeHeartbeat(0b111)
	f.sendRawDownlink(0, &fieldpb.Downlink{Clock: 5, WitnessTerm: 1, WitnessIndex: 99, Poll: true})
	f.sendRawDownlink(2, &fieldpb.Downlink{Clock: 6, StampMs: 123, Poll: true})
	f.expectReplicas(2)
	if reply := f.statuses[0]; reply.Clock != 6 || reply.EchoMs != 123 || reply.WitnessTerm != 2 || reply.WitnessIndex != 40 {
		t.Errorf("recovery reply is %+v, expected clock 6 at 123 ms and witness 2/40", reply.Status)
	}
	f.advanceTime(2 * time.Second)
	if f.expectReplicas(2, 1); f.statuses[1].Clock != testClock {
		t.Errorf("heartbeat echoes clock %d, expected the leader's", f.statuses[1].Clock)
	}
}

func TestRepliesAreRateLimited(t *testing.T) {
	f := createFixture(t, 0, true)
	f.acknowledgeHeartbeat(0b111)
	for range 1000 {
		f.sendDownlink(&fieldpb.Downlink{Poll: true})
		f.advanceTime(100 * time.Microsecond)
	}
	if limit := int(100*ms/f.pacing.ReplyGap) + 1; len(f.statuses) == 0 || len(f.statuses) > limit {
		t.Errorf("1,000 polls in 100 ms got %d replies, expected 1 to %d", len(f.statuses), limit)
	}
}

func TestLiveSideReportsItsLastOutage(t *testing.T) {
	f := createFixture(t, 0, true)
	f.loseVoltage(switchio.NoPassage, fromSide, toSide)
	lossNumber := f.reading.Number
	f.restoreVoltage()
	f.changeReading(func(r *switchio.Reading) { r.Terminals[toSide].OutageDuration = 700 * time.Millisecond })
	f.advanceTime(5 * time.Second)
	if status := f.pollStatus(); status.ToLoss != lossNumber || status.ToDeadMs != 700 {
		t.Errorf("to_loss is %d and to_dead_ms %d, expected %d and 700", status.ToLoss, status.ToDeadMs, lossNumber)
	}
}

func TestPassageShortlyBeforeLossIsFlagged(t *testing.T) {
	for delay, expected := range map[time.Duration]bool{time.Second: true, fieldlink.PriorPassageWindow + time.Second: false} {
		f := createFixture(t, 0, true)
		f.changeReading(func(r *switchio.Reading) {
			r.Passage, r.PassageNumber, r.PassageTime = switchio.Forward, r.Number, f.now
		})
		f.advanceTime(delay)
		f.loseVoltage(switchio.NoPassage, fromSide, toSide)
		f.advanceTime(livePassageWindow)
		if isFlagged := hasFlag(f.pollStatus(), fieldpb.Flag_FLAG_PRIOR_PASSAGE); isFlagged != expected {
			t.Errorf("with a passage %v before the loss, FLAG_PRIOR_PASSAGE is %t, expected %t", delay, isFlagged, expected)
		}
	}
}

func TestLivePassageIsReportedUntilLossOrWindowEnd(t *testing.T) {
	for name, end := range map[string]func(*fixture){
		"loss of voltage": func(f *fixture) { f.loseVoltage(switchio.NoPassage, fromSide, toSide) },
		"window":          func(f *fixture) { f.advanceTime(livePassageWindow) },
	} {
		f := createFixture(t, 0, true)
		f.changeReading(func(r *switchio.Reading) {
			r.Passage, r.PassageNumber, r.PassageTime = switchio.Reverse, r.Number, f.now
		})
		f.advanceTime(time.Second)
		if status := f.pollStatus(); status.FromPassageMs < 1000 || status.ToPassageMs != 0 {
			t.Errorf("%s: from_passage_ms is %d and to_passage_ms %d, expected at least 1000 and 0", name, status.FromPassageMs, status.ToPassageMs)
		}
		end(f)
		if status := f.pollStatus(); status.FromPassageMs != 0 {
			t.Errorf("%s: from_passage_ms is %d after the end, expected 0", name, status.FromPassageMs)
		}
	}
}

func TestLeaderSetsReportCopiesWithinLimit(t *testing.T) {
	// A long round trip with no announced copies means a queue, not a slow link.
	for announced, expected := range map[uint32]int{0: 1, 6: 6, 1000: maxReportCopies} {
		f := createFixture(t, 0, true)
		f.acknowledgeHeartbeat(0b111)
		f.sendDownlink(&fieldpb.Downlink{RoundTripMs: 800, ReportCopies: announced})
		f.moveSwitch(switchio.CauseProtection, switchio.Forward)
		if f.advanceTime(400 * ms); len(f.statuses) != expected {
			t.Errorf("with report_copies %d, the trip was reported in %d statuses, expected %d", announced, len(f.statuses), expected)
		}
	}
}
