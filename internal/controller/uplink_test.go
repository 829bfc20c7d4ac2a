package controller

import (
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/switchio"
)

const testHeartbeat = 4 * time.Second

// acknowledgeHeartbeat answers two heartbeats, after which the leader holds every field.
func (f *fixture) acknowledgeHeartbeat(reachable uint32) {
	for range 2 {
		f.advanceTime(f.uplink.heartbeatAt - f.now + ms)
		answer := f.buildAnswer()
		answer.Schedule = fieldlink.Schedule{Heartbeat: testHeartbeat, RoundTrip: 150 * ms, BurstTime: 60 * ms, ReachableReplicas: reachable}
		f.sendDownlink(answer)
	}
	f.statuses = nil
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

func TestTripIsOneReportAndIsRetriedUntilCommitted(t *testing.T) {
	f := createFixture(t, 0, true)
	f.acknowledgeHeartbeat(0b011)
	f.senseOpen(switchio.CauseProtection)
	f.advanceTime(testSenseTime)
	f.loseVoltage(switchio.Forward, toSide)
	f.advanceTime(2 * testSenseTime)
	if f.expectReplicas(1); len(f.statuses[0].Events) != 3 {
		t.Fatalf("the report has the events %+v, expected 3", f.statuses[0].Events)
	}
	partial := f.buildAnswer()
	partial.Acknowledgement.Sequence--
	f.sendDownlink(partial)
	f.advanceTime(800 * ms)
	if f.expectReplicas(1, 0, 1); len(f.statuses[2].Events) != 1 {
		t.Fatalf("the retry has the events %+v, expected only the last", f.statuses[2].Events)
	}
	f.sendDownlink(f.buildAnswer())
	f.advanceTime(2 * time.Second)
	f.expectReplicas(1, 0, 1)
}

func TestLowerAcknowledgementHasEventsSentAgain(t *testing.T) {
	f := createFixture(t, 0, true)
	tripFeeder(1, f)
	f.acknowledgeHeartbeat(0b111)
	answer := f.buildAnswer()
	answer.Poll, answer.Acknowledgement.Sequence = true, 1
	f.sendDownlink(answer)
	if f.expectReplicas(1); len(f.statuses[0].Events) != 2 {
		t.Errorf("the reply has the events %+v, expected events 2 and 3", f.statuses[0].Events)
	}
}

func TestHeartbeatsAreCompactAndRotateOnlyOnceAnAnswerIsDue(t *testing.T) {
	f := createFixture(t, 0, true)
	f.acknowledgeHeartbeat(0b111)
	f.changeReading(func(r *switchio.Reading) { r.SagCount++ })
	f.advanceTime(7 * testHeartbeat)
	f.expectReplicas(1, 1, 1, 1, 1, 2, 0)
	for index, expected := range []fieldlink.Flags{
		fieldlink.FlagSag, fieldlink.FlagEarlierSag, fieldlink.FlagEarlierSag, 0, fieldlink.FlagNeedsAnswer,
	} {
		if actual := f.statuses[index].Flags; actual != expected {
			t.Errorf("heartbeat %d has flags %b, expected %b", index, actual, expected)
		}
	}
}

func TestStatusEchoesTheNewestStamp(t *testing.T) {
	f := createFixture(t, 0, true)
	receivedAt := f.now
	f.sendRawDownlink(1, &fieldlink.Downlink{Clock: testClock, Stamp: 5 * time.Second, WitnessTerm: 2})
	f.advanceTime(time.Second)
	f.sendRawDownlink(1, &fieldlink.Downlink{Clock: testClock, Stamp: 4 * time.Second, WitnessTerm: 2, Poll: true})
	if f.stored.Stamp != 5*time.Second || f.stored.ContactTime != receivedAt+ms {
		t.Errorf("the status echoes %v, received by %v; expected 5s and %v", f.stored.Stamp, f.stored.ContactTime, receivedAt+ms)
	}
}

func TestOldTermIsIgnoredAndRecoveryPollChangesNothing(t *testing.T) {
	f := createFixture(t, 0, true)
	f.sendDownlink(&fieldlink.Downlink{WitnessIndex: 40, Poll: true, SaveWitness: true})
	f.rebootController()
	f.acknowledgeHeartbeat(0b111)
	f.sendRawDownlink(0, &fieldlink.Downlink{Clock: 5, WitnessTerm: 1, WitnessIndex: 99, Poll: true})
	f.sendRawDownlink(2, &fieldlink.Downlink{Clock: 6, Stamp: 123 * ms, Poll: true})
	f.expectReplicas(2)
	if reply := f.statuses[0]; reply.Clock != 6 || reply.Stamp != 123*ms || !reply.Flags.Has(fieldlink.GroupIdentity) || reply.WitnessTerm != 2 || reply.WitnessIndex != 40 {
		t.Errorf("recovery reply is %+v, expected clock 6 at 123 ms and witness 2/40", reply.Status)
	}
	f.advanceTime(testHeartbeat)
	if f.expectReplicas(2, 1); f.statuses[1].Clock != testClock {
		t.Errorf("heartbeat echoes clock %d, expected the leader's", f.statuses[1].Clock)
	}
}

func TestRepliesAreRateLimited(t *testing.T) {
	f := createFixture(t, 0, true)
	f.acknowledgeHeartbeat(0b111)
	for range 1000 {
		f.sendDownlink(&fieldlink.Downlink{Poll: true})
		f.advanceTime(100 * time.Microsecond)
	}
	if limit := int(100*ms/f.pacing.ReplyGap) + 1; len(f.statuses) == 0 || len(f.statuses) > limit {
		t.Errorf("1,000 polls in 100 ms got %d replies, expected 1 to %d", len(f.statuses), limit)
	}
}

func TestReplayedProbeMeasuresNothing(t *testing.T) {
	for isOvertaken, expected := range map[bool]time.Duration{false: 70 * ms, true: 0} {
		f := createFixture(t, 0, true)
		f.acknowledgeHeartbeat(0b111)
		f.advanceTime(ms)
		probe := &fieldlink.Downlink{Clock: testClock, Stamp: f.now, IsProbe: true}
		if isOvertaken {
			f.sendRawDownlink(1, probe)
		}
		f.sendDownlink(f.buildAnswer())
		f.advanceTime(70 * ms)
		f.statuses = nil
		f.sendRawDownlink(1, probe)
		if f.pollStatus(); f.statuses[0].ProbeGap != expected {
			t.Errorf("with an earlier copy %t, the gap is %v, expected %v", isOvertaken, f.statuses[0].ProbeGap, expected)
		}
	}
}

func TestRepeatedCommandIsAnsweredOnlyOnceItsReplyCanBeLost(t *testing.T) {
	f := createTie(t)
	command := f.buildCommand(10, true)
	announceSchedule(fieldlink.Schedule{}, f)
	f.sendCommand(command)
	for range 2 { // One repeat precedes the reply, and one crosses it.
		f.advanceTime(f.pacing.CommandReplyDelay * 2 / 3)
		f.sendCommand(command)
	}
	f.advanceTime(f.uplink.schedule.RoundTrip)
	f.expectReplicas(1)
	f.sendCommand(command)
	f.advanceTime(ms)
	f.expectReplicas(1, 1)
}

func TestCommandedMoveIsCopiedWithinHalfASecondOnlyOnASlowLink(t *testing.T) {
	for roundTrip, expectedCount := range map[time.Duration]int{600 * ms: 1, 2 * time.Second: 3} {
		f := createTie(t)
		announceSchedule(fieldlink.Schedule{}, f)
		f.uplink.schedule.RoundTrip = roundTrip
		f.sendCommand(f.buildCommand(10, true))
		f.advanceTime(400 * ms)
		f.statuses = nil
		f.answerRequest(switchio.OutcomeDone)
		f.advanceTime(500 * ms)
		if len(f.statuses) != expectedCount || len(f.statuses[expectedCount-1].Events) == 0 {
			t.Errorf("with a round trip of %v, the reports are %+v, expected %d with the close",
				roundTrip, f.statuses, expectedCount)
		}
	}
}

func TestPollIsNotAnsweredWhileTheReportWaitsInTheCollector(t *testing.T) {
	for backlog, expectedCount := range map[time.Duration]int{0: 2, 500 * ms: 1} {
		f := createFixture(t, 0, true)
		f.acknowledgeHeartbeat(0b111)
		poll := f.buildAnswer()
		poll.Poll, poll.Backlog = true, backlog
		f.senseOpen(switchio.CauseProtection)
		f.advanceTime(150 * ms)
		f.sendDownlink(poll)
		if f.advanceTime(ms); len(f.statuses) != expectedCount {
			t.Errorf("with a backlog of %v, a trip and a poll gave %d reports, expected %d", backlog, len(f.statuses), expectedCount)
		}
	}
}

func TestLossReportIsRepeatedEarlyOnlyIfAPeerIsSilent(t *testing.T) {
	for _, isPeerSilent := range []bool{false, true} {
		a, b, c := createSegment(t)
		a.acknowledgeHeartbeat(0b111)
		tripFeeder(1, a, b, c)
		hearing, expectedReplicas := []*fixture{a, b, c}, []int{1}
		if isPeerSilent {
			hearing, expectedReplicas = hearing[:2], []int{1, 2}
		}
		exchangeReports(700*ms, hearing...)
		a.expectReplicas(expectedReplicas...)
	}
}
