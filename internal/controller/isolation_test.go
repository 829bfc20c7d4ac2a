package controller

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/switchio"
)

// grantSegment makes the controllers the boundary of one segment, which lies on
// the `to` side of the first and on the `from` side of the others.
func grantSegment(boundary ...*fixture) {
	wrapper := fieldlink.NewReplicaEndpoint(0, testKeys)
	for index, f := range boundary {
		side := &fieldpb.GrantSide{Segment: 1, Isolate: true}
		for _, peer := range boundary {
			if peer != f {
				side.Peers = append(side.Peers, &fieldpb.Peer{Address: uint32(peer.address), WrappedKey: wrapper.WrapPeerKey(f.address, peer.address)})
			}
		}
		grant := &fieldpb.Grant{Version: 1, From: side}
		if index == 0 {
			grant = &fieldpb.Grant{Version: 1, To: side}
		}
		f.sendDownlink(&fieldlink.Downlink{Grant: grant})
	}
}

// exchangeReports lets the controllers hear each other, 10 ms apart, and drops reports to any other.
func exchangeReports(interval time.Duration, hearing ...*fixture) {
	for range interval / (10 * ms) {
		var inFlight []fieldlink.Datagram
		for _, f := range hearing {
			inFlight, f.peerReports = append(inFlight, f.peerReports...), nil
			f.advanceTime(10 * ms)
		}
		for _, datagram := range inFlight {
			for _, f := range hearing {
				if f.address == datagram.To {
					f.deliverDatagram(datagram.Data)
				}
			}
		}
	}
}

func createSegment(t *testing.T) (upstream, downstream, lateral *fixture) {
	upstream, downstream, lateral = createFixture(t, 0, true), createFixture(t, 1, true), createFixture(t, 2, true)
	grantSegment(upstream, downstream, lateral)
	exchangeReports(2*time.Second, upstream, downstream, lateral)
	return upstream, downstream, lateral
}

// tripFeeder de-energizes every switch, with forward passage at the first passageCount.
func tripFeeder(passageCount int, switches ...*fixture) {
	for index, f := range switches {
		passage := switchio.NoPassage
		if index < passageCount {
			passage = switchio.Forward
		}
		f.loseVoltage(passage, fromSide, toSide)
	}
}

func TestFaultedSegmentIsIsolatedInOneHop(t *testing.T) {
	a, b, c := createSegment(t)
	tripFeeder(1, a, b, c)
	exchangeReports(10*ms, a, b, c)
	for _, f := range []*fixture{a, b, c} {
		f.expectRequestCount(1)
		if request := f.requests[0]; request.Close || !request.OnlyIfDead || request.Cause != switchio.CauseGrant {
			t.Errorf("%v requested %+v, expected an isolating open", f.address, request)
		}
		f.answerRequest(switchio.OutcomeNoMotion)
	}
	exchangeReports(time.Second, a, b, c)
	a.expectRequestCount(1)
}

func TestHealthySegmentIsNotIsolated(t *testing.T) {
	for _, passageCount := range []int{0, 2} {
		a, b, c := createSegment(t)
		tripFeeder(passageCount, a, b, c)
		exchangeReports(time.Second, a, b, c)
		for _, f := range []*fixture{a, b, c} {
			f.expectRequestCount(0)
			if f.isolation.deadline != Never {
				t.Errorf("passage at %d switches: %v still sends peer reports", passageCount, f.address)
			}
		}
	}
}

func TestSilenceIsNotEvidenceAndLostReportsAreRequested(t *testing.T) {
	a, b, c := createSegment(t)
	tripFeeder(1, a, b, c)
	exchangeReports(time.Second, a, b)
	a.expectRequestCount(0)
	b.expectRequestCount(0)
	c.advanceTime(time.Second)
	c.peerReports = nil
	exchangeReports(200*ms, a, b, c)
	for _, f := range []*fixture{a, b, c} {
		f.expectRequestCount(1)
	}
}

func TestTripThatIsSensedAfterItsLossIsReportedToPeers(t *testing.T) {
	a, b, c := createSegment(t)
	a.loseVoltage(switchio.NoPassage, toSide)
	tripFeeder(0, b, c)
	exchangeReports(testSenseTime, a, b, c)
	b.expectRequestCount(0)
	a.senseOpen(switchio.CauseProtection)
	exchangeReports(20*ms, a, b, c)
	b.expectRequestCount(1)
	c.expectRequestCount(1)
}

func TestIndications(t *testing.T) {
	in, out := indication{isIn: true, balance: 1}, indication{balance: -1}
	for name, test := range map[string]struct {
		isClosed bool
		play     func(*fixture)
		expected [2]indication
	}{
		"reverse":      {true, func(f *fixture) { f.loseVoltage(switchio.Reverse, fromSide, toSide) }, [2]indication{in, out}},
		"opened later": {true, func(f *fixture) { tripFeeder(1, f); f.senseOpen(switchio.CauseGrant) }, [2]indication{out, in}},
		"trip with missed indicator": {true, func(f *fixture) {
			f.senseOpen(switchio.CauseProtection)
			f.advanceTime(testSenseTime)
			f.loseVoltage(switchio.NoPassage, toSide)
		}, [2]indication{{}, in}},
		"false flag at own open": {true, func(f *fixture) {
			f.senseEvent(func(e *switchio.Event) { e.Passage = switchio.Forward })
			f.loseVoltage(switchio.NoPassage, toSide)
			f.senseOpen(switchio.CauseCommand)
		}, [2]indication{}},
		"false flag while open": {false, func(f *fixture) { f.loseVoltage(switchio.Forward, toSide) }, [2]indication{}},
		"earlier outage":        {true, func(f *fixture) { tripFeeder(1, f); f.restoreVoltage(); tripFeeder(0, f) }, [2]indication{}},
	} {
		f := createFixture(t, 0, test.isClosed)
		test.play(f)
		for boot := range 2 {
			if actual := [2]indication{f.isolation.sides[fromSide].own, f.isolation.sides[toSide].own}; actual != test.expected {
				t.Errorf("%s, boot %d: the indications are %+v, expected %+v", name, boot, actual, test.expected)
			}
			f.rebootController()
		}
	}
}

func TestReportOfEarlierOutageIsNotEvidence(t *testing.T) {
	a, b, c := createSegment(t)
	tripFeeder(0, a, b, c)
	recorded := append(b.peerReports, c.peerReports...)
	for _, f := range []*fixture{a, b, c} {
		f.restoreVoltage()
	}
	tripFeeder(2, a, b, c)
	for _, datagram := range recorded {
		a.deliverDatagram(datagram.Data)
	}
	if a.expectRequestCount(0); a.Counters()["peer_reports_stale"] != 2 {
		t.Errorf("counters are %v, expected 2 stale peer reports", a.Counters())
	}
}

func TestRebootedPeerIsolatesFromStoredGrant(t *testing.T) {
	a, b, c := createSegment(t)
	tripFeeder(1, a, b, c)
	b.peerReports = nil
	b.rebootController()
	exchangeReports(100*ms, a, b, c)
	a.expectRequestCount(1)
	b.expectRequestCount(0) // The stored grant may have been revoked.
	b.advanceTime(grantCheckTimeout)
	b.expectRequestCount(1)
}

func TestLeaderAnswerSettlesStoredGrant(t *testing.T) {
	for expectedCount, grant := range []*fieldpb.Grant{{Version: 2}, nil} {
		a, b, c := createSegment(t)
		tripFeeder(1, a, b, c)
		b.peerReports = nil
		b.rebootController()
		exchangeReports(100*ms, a, b, c)
		b.pollStatus()
		answer := b.buildAnswer()
		answer.Grant = grant
		b.sendDownlink(answer)
		b.expectRequestCount(expectedCount)
	}
}

func TestStoredGrantWaitsForALeaderIfTheRegisterIsUnknown(t *testing.T) {
	for expectedCount, grant := range []*fieldpb.Grant{{Version: 2}, nil} {
		a, b, c := createSegment(t)
		tripFeeder(1, a, b, c)
		b.peerReports, b.reading.InhibitVersion = nil, switchio.UnknownInhibitVersion
		b.rebootController()
		exchangeReports(100*ms, a, b, c)
		b.advanceTime(10 * grantCheckTimeout)
		b.expectRequestCount(0)
		b.pollStatus()
		answer := b.buildAnswer()
		answer.Grant = grant
		b.sendDownlink(answer)
		b.expectRequestCount(expectedCount)
		if actual := b.reading.InhibitVersion; actual != grant.GetVersion() {
			t.Errorf("the register holds %d, expected %d", actual, grant.GetVersion())
		}
	}
}

func TestRevocationIsReportedOnlyOnceTheSwitchHoldsIt(t *testing.T) {
	f := createFixture(t, 0, true)
	grantSegment(f)
	f.sendDownlink(&fieldlink.Downlink{Grant: &fieldpb.Grant{Version: 2}})
	for _, expected := range []uint64{1, 2} {
		f.advanceTime(time.Second)
		f.sendDownlink(&fieldlink.Downlink{Poll: true})
		if actual := f.statuses[len(f.statuses)-1].GrantVersion; actual != expected || f.reading.InhibitVersion != 2 {
			t.Fatalf("the status has grant version %d and the register %d, expected %d and 2", actual, f.reading.InhibitVersion, expected)
		}
		f.changeReading(func(*switchio.Reading) {})
	}
}

func TestOnlyCurrentMessageReplacesHigherGrantVersion(t *testing.T) {
	const foreignVersion, witnessIndex = 900, 20
	for name, c := range map[string]struct {
		bootOffset                      uint32
		version, witnessIndex, expected uint64
	}{
		"current":         {0, foreignVersion, witnessIndex, 0},
		"another boot":    {1, foreignVersion, witnessIndex, foreignVersion},
		"another version": {0, foreignVersion - 1, witnessIndex, foreignVersion},
		"delayed":         {0, foreignVersion, witnessIndex - 1, foreignVersion},
	} {
		f := createFixture(t, 0, true)
		f.sendDownlink(&fieldlink.Downlink{WitnessIndex: witnessIndex, Grant: &fieldpb.Grant{Version: foreignVersion}})
		f.changeReading(func(*switchio.Reading) {})
		f.sendDownlink(&fieldlink.Downlink{WitnessIndex: c.witnessIndex, Grant: &fieldpb.Grant{
			Version: 5, To: &fieldpb.GrantSide{Segment: 1, Isolate: true}, Replaces: &fieldpb.ForeignVersion{Version: c.version, Boot: f.boot + c.bootOffset},
		}})
		if actual := f.reading.InhibitVersion; actual != c.expected {
			t.Errorf("%s: the inhibit register is %d, expected %d", name, actual, c.expected)
		}
	}
}

func TestAuthorityEnds(t *testing.T) {
	for name, end := range map[string]func(*fixture){
		"voltage return": (*fixture).restoreVoltage,
		"timeout":        func(f *fixture) { f.advanceTime(authorityWindow + time.Second) },
		"revocation":     func(f *fixture) { f.sendDownlink(&fieldlink.Downlink{Grant: &fieldpb.Grant{Version: 2}}) },
		"command and reboot": func(f *fixture) {
			f.sendCommand(&fieldlink.Command{Epoch: 5, Boot: f.boot}) // expired, so it moves nothing
			f.rebootController()
		},
		"manual close": func(f *fixture) {
			f.advanceTime(earlyCloseWindow)
			f.closeByHand()
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, b, c := createSegment(t)
			tripFeeder(1, a, b, c)
			end(a)
			exchangeReports(time.Second, a, b, c)
			a.expectRequestCount(0)
		})
	}
}

func (f *fixture) closeByHand() {
	if f.reading.Event.Closed {
		f.senseOpen(switchio.CauseManual)
	}
	f.senseEvent(func(e *switchio.Event) { e.Closed, e.Cause = true, switchio.CauseManual })
}

func TestGrantUndoesOnlyAnEarlyCloseByHand(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int{earlyCloseWindow - ms: 2, earlyCloseWindow: 1} {
		f := createFixture(t, 0, true)
		grantSegment(f)
		tripFeeder(1, f)
		f.answerRequest(switchio.OutcomeDone)
		f.advanceTime(delay)
		f.closeByHand()
		f.expectRequestCount(expectedCount)
	}
}

func TestGrantActsOnALossThatIsSensedBeforeAnEarlierClose(t *testing.T) {
	f := createFixture(t, 0, false)
	grantSegment(f)
	f.senseEvent(func(e *switchio.Event) { e.Live = [2]bool{true, false} })
	f.sendCommand(f.buildCommand(1, true))
	f.restoreVoltage()
	tripFeeder(1, f)
	f.answerRequest(switchio.OutcomeDone)
	f.expectRequestCount(2)
}

func TestOpenTakesTheResultOfTheGrantsTravelAfterItsExpiry(t *testing.T) {
	f := createFixture(t, 0, true)
	grantSegment(f)
	tripFeeder(1, f)
	f.answerRequest(switchio.OutcomeMoving)
	f.sendCommand(f.buildCommand(1, false))
	f.advanceTime(2 * fieldlink.GetStartTimeout(0))
	f.answerRequest(switchio.OutcomeNoMotion)
	f.expectResult(1, fieldlink.ResultNoMotion, false)
	f.expectRequestCount(1)
}

func TestSideWithoutPeersIsolatesOnOwnPassage(t *testing.T) {
	f := createFixture(t, 0, true)
	grantSegment(f)
	tripFeeder(1, f)
	f.expectRequestCount(1)
}

func TestFaultIsIsolatedAlthoughAnotherTripsCurrentLeftTheSegment(t *testing.T) {
	for _, gap := range []time.Duration{0, testSenseTime, time.Second} {
		a, b, c := createSegment(t)
		for _, f := range []*fixture{a, b} {
			f.loseVoltage(switchio.Forward)
		}
		exchangeReports(gap, a, b, c)
		tripFeeder(1, a, b, c)
		exchangeReports(100*ms, a, b, c)
		for _, f := range []*fixture{a, b, c} {
			f.expectRequestCount(1)
		}
	}
}

func TestCommandedOpenTakesTheFailureOfTheOpenThatItWaitedFor(t *testing.T) {
	f := createFixture(t, 0, true)
	grantSegment(f)
	tripFeeder(1, f)
	f.answerRequest(switchio.OutcomeMoving)
	f.sendCommand(f.buildCommand(10, false))
	f.answerRequest(switchio.OutcomeNoMotion)
	f.expectRequestCount(1)
	f.expectResult(10, fieldlink.ResultNoMotion, false)
}

func TestEarlyCloseByHandRenewsTheGrantAfterACommand(t *testing.T) {
	f := createFixture(t, 0, true)
	grantSegment(f)
	tripFeeder(1, f)
	f.answerRequest(switchio.OutcomeDone)
	f.sendCommand(f.buildCommand(1, false))
	f.advanceTime(2 * time.Second)
	f.expectRequestCount(1)
	f.closeByHand()
	f.expectRequestCount(2)
}
