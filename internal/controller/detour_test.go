package controller

import (
	"bytes"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/switchio"
)

// announceSchedule gives each controller schedule, with an hour between heartbeats, and acknowledges all that it has sent.
func announceSchedule(schedule fieldlink.Schedule, controllers ...*fixture) {
	schedule.Heartbeat, schedule.RoundTrip = time.Hour, 150*ms
	for _, f := range controllers {
		f.pollStatus()
		answer := f.buildAnswer()
		answer.Schedule = schedule
		f.sendDownlink(answer)
		f.statuses = nil
	}
}

func TestMoveIsCopiedThroughPeersToOtherReplicas(t *testing.T) {
	a, b, c := createSegment(t)
	announceSchedule(fieldlink.Schedule{DetourCount: 2}, a, b, c)
	base := a.stored
	a.senseOpen(switchio.CauseManual)
	exchangeReports(100*ms, a, b, c)
	a.expectReplicas(1)
	receivers := map[int]bool{1: true}
	for _, envelope := range append(b.forwarded, c.forwarded...) {
		var report fieldlink.Report
		from, payload, err := fieldlink.NewReplicaEndpoint(envelope.To, testKeys).Open(fieldlink.UnpackDatagram(envelope.Data))
		if err != nil || from != a.address || report.Decode(payload, &base) != nil || report.Status != a.stored {
			t.Fatalf("a peer passed on %+v from %v with error %v, expected the status %+v", report, from, err, a.stored)
		}
		receivers[envelope.To.Index()] = true
	}
	if len(b.forwarded) != 1 || len(receivers) != testReplicaCount {
		t.Errorf("the report reached the replicas %v, expected one copy at each", receivers)
	}
}

func TestOnlyAnAuthenticatedForwardIsPassedOn(t *testing.T) {
	a, b, _ := createSegment(t)
	replica := fieldlink.NewReplicaEndpoint(1, testKeys)
	poll := replica.Seal(b.address, &fieldlink.Downlink{Poll: true}).Data
	fromPeer, _ := b.endpoint.SealForward(a.address, poll)
	a.peerReports = nil
	a.deliverDatagram(fieldlink.NewReplicaEndpoint(1, fieldlink.NewKeyring([]byte("other secret"))).SealForward(a.address, poll).Data)
	a.deliverDatagram(fieldlink.BuildEnvelope(1, a.address, poll).Data)
	a.deliverDatagram(fromPeer.Data)
	a.deliverDatagram(replica.SealForward(a.address, poll).Data)
	if len(a.peerReports) != 1 || a.peerReports[0].To != b.address || !bytes.Equal(fieldlink.UnpackDatagram(a.peerReports[0].Data), poll) {
		t.Errorf("the controller passed on %v, expected only the replica's poll", a.peerReports)
	}
}

func TestOnlyEvidenceIsReportedAtOnceOnANarrowCollector(t *testing.T) {
	for name, test := range map[string]struct {
		burstTime    time.Duration
		passageCount int
		expected     [3]bool
	}{
		"wide collector":           {60 * ms, 0, [3]bool{true, true, true}},
		"beyond the fault":         {time.Second, 0, [3]bool{}},
		"at the fault":             {time.Second, 1, [3]bool{true, true, true}},
		"on the path to the fault": {time.Second, 2, [3]bool{false, true, true}},
	} {
		a, b, c := createSegment(t)
		announceSchedule(fieldlink.Schedule{BurstTime: test.burstTime}, a, b, c)
		tripFeeder(test.passageCount, a, b, c)
		for _, step := range []struct {
			wait     time.Duration
			expected [3]bool
		}{{100 * ms, test.expected}, {fieldlink.GetMaxDeferral(test.burstTime), [3]bool{true, true, true}}} {
			exchangeReports(step.wait, a, b, c)
			if actual := [3]bool{len(a.statuses) > 0, len(b.statuses) > 0, len(c.statuses) > 0}; actual != step.expected {
				t.Errorf("%s: after %v more, the controllers have reported %v, expected %v", name, step.wait, actual, step.expected)
			}
		}
	}
}

func TestEachForwardAllowsOneReplyInAnEnvelope(t *testing.T) {
	a, b, c := createSegment(t)
	replica := fieldlink.NewReplicaEndpoint(1, testKeys)
	expectForwardCount := func(sender *fixture, expected int) {
		t.Helper()
		a.forwarded = nil
		a.deliverDatagram(fieldlink.BuildEnvelope(sender.address, a.address, sender.endpoint.SealReport(1, &fieldlink.Report{}).Data).Data)
		if len(a.forwarded) != expected {
			t.Errorf("the controller forwarded %d datagrams of %v, expected %d", len(a.forwarded), sender.address, expected)
		}
	}
	expectForwardCount(b, 0)
	a.deliverDatagram(replica.SealForward(a.address, replica.Seal(b.address, &fieldlink.Downlink{Poll: true}).Data).Data)
	// A misdelivered envelope must not use up the allowance.
	a.deliverDatagram(fieldlink.BuildEnvelope(c.address, 1, b.endpoint.SealReport(1, &fieldlink.Report{}).Data).Data)
	expectForwardCount(c, 0)
	expectForwardCount(b, 1)
	expectForwardCount(b, 0)
}
