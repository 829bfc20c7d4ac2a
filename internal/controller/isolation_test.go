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
		f.sendDownlink(&fieldpb.Downlink{Grant: grant})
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

func TestStatusTellsWhetherPeersMayOpen(t *testing.T) {
	for name, test := range map[string]struct {
		passageCount, hearingCount     int
		isRebooted, mayOpen, isUnheard bool
	}{
		"faulted":         {passageCount: 1, hearingCount: 3, mayOpen: true},
		"healthy":         {passageCount: 2, hearingCount: 3},
		"one peer silent": {passageCount: 1, hearingCount: 2, isUnheard: true},
		"rebooted":        {passageCount: 2, hearingCount: 3, isRebooted: true, mayOpen: true, isUnheard: true},
	} {
		t.Run(name, func(t *testing.T) {
			a, b, c := createSegment(t)
			tripFeeder(test.passageCount, a, b, c)
			exchangeReports(time.Second, []*fixture{a, b, c}[:test.hearingCount]...)
			if test.isRebooted {
				a.rebootController()
			}
			status := a.pollStatus()
			if mayOpen, isUnheard := hasFlag(status, fieldpb.Flag_FLAG_TO_PEERS_MAY_OPEN), hasFlag(status, fieldpb.Flag_FLAG_TO_PEER_UNHEARD); mayOpen != test.mayOpen || isUnheard != test.isUnheard {
				t.Errorf("the status has mayOpen %t and isUnheard %t, expected %t and %t", mayOpen, isUnheard, test.mayOpen, test.isUnheard)
			}
		})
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
		b.sendDownlink(&fieldpb.Downlink{AcknowledgedReading: b.reading.Number, Grant: grant})
		b.expectRequestCount(expectedCount)
	}
}

func TestRevocationIsReportedOnlyOnceTheSwitchHoldsIt(t *testing.T) {
	f := createFixture(t, 0, true)
	grantSegment(f)
	f.sendDownlink(&fieldpb.Downlink{Grant: &fieldpb.Grant{Version: 2}})
	for _, expected := range []uint64{1, 2} {
		f.advanceTime(time.Second)
		f.sendDownlink(&fieldpb.Downlink{Poll: true})
		if actual := f.statuses[len(f.statuses)-1].GrantVersion; actual != expected || f.reading.InhibitVersion != 2 {
			t.Fatalf("the status has grant version %d and the register %d, expected %d and 2", actual, f.reading.InhibitVersion, expected)
		}
		f.changeReading(func(*switchio.Reading) {})
	}
}

func TestAuthorityEnds(t *testing.T) {
	for name, end := range map[string]func(*fixture){
		"voltage return": (*fixture).restoreVoltage,
		"timeout":        func(f *fixture) { f.advanceTime(authorityWindow + time.Second) },
		"revocation":     func(f *fixture) { f.sendDownlink(&fieldpb.Downlink{Grant: &fieldpb.Grant{Version: 2}}) },
		"command and reboot": func(f *fixture) {
			f.sendCommand(&fieldpb.Command{Epoch: 5, Boot: f.boot}) // expired, so it moves nothing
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
	f.changeReading(func(r *switchio.Reading) {
		r.Closed, r.Cause, r.MoveNumber, r.MoveTime = true, switchio.CauseManual, r.Number, f.now
	})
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

func TestSideWithoutPeersIsolatesOnOwnPassage(t *testing.T) {
	f := createFixture(t, 0, true)
	grantSegment(f)
	tripFeeder(1, f)
	f.expectRequestCount(1)
}
