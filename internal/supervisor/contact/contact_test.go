package contact

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

func removeDelayTail(r *scenario.Radio) { r.UplinkMS.P99 = 100 }

func dropToSectionalizer(_, to fieldlink.Address) bool {
	return to == fieldlink.ControllerAddress(int(sectionalizer))
}

func TestUnchangedHeartbeatsCauseNoUpdateAndFewReplies(t *testing.T) {
	f := startFixture(t, removeDelayTail)
	f.advanceTime(time.Minute)
	heartbeatCount := 3 * int(time.Minute/f.getCollector(breaker).heartbeat)
	if f.updateCount != 0 || len(f.sent) == 0 || len(f.sent) > heartbeatCount/2 {
		t.Errorf("%d heartbeats gave %d updates and %d messages, expected no update and at most half as many messages", heartbeatCount, f.updateCount, len(f.sent))
	}
	if f.expectSilence(manualTie, true); !f.IsReady(breaker, 0) {
		t.Error("the breaker is not ready")
	}
}

func TestSwitchWithNoControllerLeavesTheSharedRecordsUnchanged(t *testing.T) {
	f := startFixture(t, nil)
	expectedContact, expectedLink := *f.getContact(manualTie), *f.Links.Link(manualTie)
	f.Draft.Switch(manualTie).Pending = &statepb.Command{Epoch: 1}
	f.RequestStatus(manualTie, 0, true)
	f.CancelCommand(manualTie)
	f.Links.DiscardLink(manualTie)
	if f.advanceTime(time.Second); f.IsReady(manualTie, 0) || f.GetBurstTime(manualTie) == 0 {
		t.Error("the switch is ready, or has no burst time")
	}
	if !reflect.DeepEqual(*f.getContact(manualTie), expectedContact) ||
		!reflect.DeepEqual(*f.Links.Link(manualTie), expectedLink) {
		t.Errorf("the shared records are %+v and %+v", f.getContact(manualTie), f.Links.Link(manualTie))
	}
}

func TestPollsKeepStatusesFreshUnderLoss(t *testing.T) {
	f, staleCount := startFixture(t, func(r *scenario.Radio) { r.Loss = 0.2 }), 0
	const sampleCount = 1000
	for range sampleCount {
		if f.advanceTime(300 * time.Millisecond); f.clock-f.Links.Link(breaker).SampledAfter > 4900*time.Millisecond {
			staleCount++
		}
	}
	if staleCount > sampleCount/200 {
		t.Errorf("%d of %d samples were stale, expected at most 0.5%%", staleCount, sampleCount)
	}
}

func TestEventsAreAcknowledgedOnlyOnceCommitted(t *testing.T) {
	f := startFixture(t, nil)
	acknowledgesEvent := func(m fieldlink.Downlink) bool { return m.Acknowledgement.Sequence > 0 }
	f.isLogStalled = true
	if f.injectFault(); f.Draft.Switch(breaker).Sequence != 3 || slices.ContainsFunc(f.sent, acknowledgesEvent) {
		t.Fatalf("the draft has %d events after the messages %+v, expected 3 and no acknowledgement", f.Draft.Switch(breaker).Sequence, f.sent)
	}
	f.commitSwitch(breaker)
	if f.advanceTime(time.Second); !slices.ContainsFunc(f.sent, acknowledgesEvent) {
		t.Error("the committed events were not acknowledged")
	}
}

func TestNewLeaderRecoversTheEventsOfLostEntries(t *testing.T) {
	f := startFixture(t, nil)
	f.injectFault()
	f.Draft.Switch(breaker).Sequence, f.Committed.Switch(breaker).Sequence = 0, 0
	config := f.Config
	config.Term, config.Links = 2, telemetry.NewTable(f.Model, localClock)
	f.Manager = NewManager(config, f.clock)
	if f.advanceTime(f.GetHeartbeatTimeout(breaker)); f.Committed.Switch(breaker).Sequence != 3 {
		t.Errorf("the log has %d events, expected 3", f.Committed.Switch(breaker).Sequence)
	}
}

func TestNewLeaderDiscardsAnUnprovedStatusOfAnotherCabinet(t *testing.T) {
	f := startFixture(t, nil)
	cabinet := f.Links.Link(breaker).Status.Cabinet
	f.Draft.Switch(breaker).Cabinet++
	if f.Manager = NewManager(f.Config, f.clock); f.Links.Link(breaker).IsHeard() {
		t.Fatal("a status from before the term overrides the logged cabinet")
	}
	if f.advanceTime(f.GetHeartbeatTimeout(breaker)); f.Draft.Switch(breaker).Cabinet != cabinet {
		t.Error("a fresh status does not override the logged cabinet")
	}
}

func TestCommandLeavesOnlyAfterItsCommit(t *testing.T) {
	f := startFixture(t, nil)
	f.isLogStalled = true
	f.releaseCommand(sectionalizer, &statepb.Command{})
	f.advanceTime(time.Second)
	f.expectResult(sectionalizer, fieldlink.ResultUnknown)
	f.expectSilence(sectionalizer, false)
	f.commitSwitch(sectionalizer)
	f.advanceTime(time.Second)
	f.expectResult(sectionalizer, fieldlink.ResultDone)
}

func TestWaitingCloseStartsWithItsSupplyUnlessCancelled(t *testing.T) {
	for _, expected := range []fieldlink.Result{fieldlink.ResultDone, fieldlink.ResultCancelled} {
		f := startFixture(t, removeDelayTail)
		f.runCommand(sectionalizer, &statepb.Command{}, fieldlink.ResultDone)
		f.runCommand(breaker, &statepb.Command{}, fieldlink.ResultDone)
		f.runCommand(sectionalizer, &statepb.Command{Close: true, AwaitsSupply: true}, fieldlink.ResultRunning)
		if expected == fieldlink.ResultCancelled {
			f.CancelCommand(sectionalizer)
		}
		f.runCommand(breaker, &statepb.Command{Close: true}, fieldlink.ResultDone)
		f.advanceTime(time.Second)
		f.expectResult(sectionalizer, expected)
	}
}

func TestFailedDownlinkIsSilenceUntilItWorksAgain(t *testing.T) {
	f := startFixture(t, nil)
	f.isDropped = dropToSectionalizer
	f.RequestStatus(sectionalizer, 0, true)
	f.advanceTime(time.Second)
	f.expectSilence(sectionalizer, true)
	f.advanceTime(10 * time.Second)
	f.expectSilence(sectionalizer, true)
	f.isDropped, f.updateCount = nil, 0
	f.advanceTime(f.GetHeartbeatTimeout(sectionalizer))
	if f.expectSilence(sectionalizer, false); f.updateCount == 0 {
		t.Error("the end of the silence was no update")
	}
}

func TestOwnDelaysAreNotSilence(t *testing.T) {
	for name, delay := range map[string]func(*fixture){
		"pause": func(f *fixture) { f.clock += 2 * time.Second; f.advanceTime(100 * time.Millisecond) },
		"queue": func(f *fixture) { f.SetDelays(0, 2*time.Second); f.advanceTime(2 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, nil)
			f.isDropped = dropToSectionalizer
			f.RequestStatus(sectionalizer, 0, true)
			f.advanceTime(100 * time.Millisecond)
			delay(f)
			f.expectSilence(sectionalizer, false)
			f.SetDelays(0, 0)
			f.advanceTime(time.Second)
			f.expectSilence(sectionalizer, true)
		})
	}
}

func TestWitnessIsSavedOnRequest(t *testing.T) {
	f := startFixture(t, nil)
	f.commitSwitch(breaker)
	switches := f.Model.Segments[f.Model.Switches[sectionalizer].Segments[1]].Switches
	for _, expected := range []bool{false, true} {
		if actual := f.IsWitnessed(switches, 1000); actual != expected {
			t.Fatalf("IsWitnessed is %t, expected %t", actual, expected)
		}
		f.Committed.Version = 1000
		f.advanceTime(time.Second)
	}
}

func TestBandwidthIsLearnedOnlyFromGapsThatAgree(t *testing.T) {
	for coherenceMS, expectedKbitS := range map[float64]float64{100: 19.2, 0: 256} {
		f := startFixture(t, func(r *scenario.Radio) { r.CollectorKbitS, r.CoherenceMS = 19.2, coherenceMS })
		f.advanceTime(3 * time.Minute)
		if actual := 8 * float64(time.Millisecond) / float64(f.getCollector(breaker).byteTime); actual < 0.95*expectedKbitS || actual > 1.05*expectedKbitS {
			t.Errorf("with a coherence of %g ms, the bandwidth is %.1f kbit/s, expected %g", coherenceMS, actual, expectedKbitS)
		}
	}
}

func TestCommandAndResultTakeADetourAroundAFailedUplink(t *testing.T) {
	f, address := startFixture(t, removeDelayTail), fieldlink.ControllerAddress(int(sectionalizer))
	f.isDropped = func(from, to fieldlink.Address) bool { return min(from, to).IsReplica() && max(from, to) == address }
	f.runCommand(sectionalizer, &statepb.Command{}, fieldlink.ResultDone)
	f.expectSilence(sectionalizer, false)
}

func TestPollBeforeTheCommitDoesNotDelayTheCommand(t *testing.T) {
	f := startFixture(t, nil)
	f.isLogStalled = true
	f.RequestStatus(sectionalizer, 0, false)
	f.releaseCommand(sectionalizer, &statepb.Command{})
	f.advanceTime(4 * time.Millisecond)
	f.commitSwitch(sectionalizer)
	if f.advanceTime(4 * time.Millisecond); !slices.ContainsFunc(f.sent, func(m fieldlink.Downlink) bool { return m.Command.Epoch != 0 }) {
		t.Errorf("the messages are %+v, expected the command at its commit", f.sent)
	}
}

func TestCommandOvertakesTheMessagesThatWaitForANarrowCollector(t *testing.T) {
	f := startFixture(t, func(r *scenario.Radio) { r.CollectorKbitS = 19.2 })
	f.advanceTime(3 * time.Minute)
	f.sent = nil
	f.queueAnswer(breaker, priorityAnswer)
	f.releaseCommand(sectionalizer, &statepb.Command{})
	f.commitSwitch(sectionalizer)
	if f.advanceTime(10 * time.Millisecond); len(f.sent) != 1 || f.sent[0].Command.Epoch == 0 {
		t.Fatalf("the first 10 ms have the messages %+v, expected only the command", f.sent)
	}
	if f.advanceTime(200 * time.Millisecond); len(f.sent) < 2 {
		t.Errorf("the messages are %+v, expected the command and the acknowledgement", f.sent)
	}
}

func TestPollWaitsForTheBacklogThatLateReportsShow(t *testing.T) {
	f := startFixture(t, func(r *scenario.Radio) { r.CollectorKbitS, r.UplinkMS.P99 = 19.2, 100 })
	f.advanceTime(3 * time.Minute)
	if backlog := f.GetUplinkBacklog(breaker); backlog > maxPollBacklog {
		t.Fatalf("an idle collector has a backlog of %v", backlog)
	}
	// Other traffic fills the queue ahead of two replies.
	filler := fieldlink.BuildEnvelope(fieldlink.ControllerAddress(int(breaker)), fieldlink.ReplicaAddress(1), make([]byte, 1100))
	f.isDropped = func(_, to fieldlink.Address) bool { return to == filler.To }
	f.radio.Send(f.clock, filler.Data)
	f.radio.Send(f.clock, filler.Data)
	f.advanceTime(250 * time.Millisecond)
	f.RequestStatus(breaker, 0, true)
	f.RequestStatus(sectionalizer, 0, true)
	for deadline := f.clock + 2*time.Second; f.getContact(breaker).isRequested || f.getContact(sectionalizer).isRequested; f.advanceTime(2 * time.Millisecond) {
		if f.clock > deadline {
			t.Fatal("the polls were not answered in 2 s")
		}
	}
	f.sent = nil
	f.RequestStatus(sectionalizer, 0, false)
	isPoll := func(m fieldlink.Downlink) bool { return m.Poll }
	if f.advanceTime(300 * time.Millisecond); slices.ContainsFunc(f.sent, isPoll) {
		t.Errorf("the messages are %+v, expected no poll during the backlog", f.sent)
	}
	if f.advanceTime(time.Second); f.getContact(sectionalizer).isRequested {
		t.Error("the status has not come after the backlog")
	}
}

func dropSectionalizerUplink(from, to fieldlink.Address) bool {
	return min(from, to).IsReplica() && max(from, to) == fieldlink.ControllerAddress(int(sectionalizer))
}

func TestGrantTakesADetourAroundAFailedUplink(t *testing.T) {
	f := startFixture(t, removeDelayTail)
	f.isDropped = dropSectionalizerUplink
	entry := &statepb.Entry{Policy: &statepb.Policy{GrantVersion: 50}}
	f.Committed.Apply(f.clock, entry)
	f.HandleCommit(entry)
	f.advanceTime(10 * time.Second)
	if f.expectSilence(sectionalizer, false); f.Links.Link(sectionalizer).Status.GrantVersion != 50 {
		t.Errorf("the grant version is %d, expected 50", f.Links.Link(sectionalizer).Status.GrantVersion)
	}
}

func TestSilentControllerIsFoundAgainThroughItsPeers(t *testing.T) {
	f, address := startFixture(t, removeDelayTail), fieldlink.ControllerAddress(int(sectionalizer))
	f.isDropped = func(from, to fieldlink.Address) bool { return from == address || to == address }
	f.advanceTime(20 * time.Second)
	f.expectSilence(sectionalizer, true)
	f.isDropped = dropSectionalizerUplink
	f.advanceTime(10 * time.Second)
	f.expectSilence(sectionalizer, false)
}
