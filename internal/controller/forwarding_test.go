package controller

import (
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/switchio"
)

func announceRoute(f, nextHop *fixture, hopCount uint8) {
	announceSchedule(fieldlink.Schedule{Route: fieldlink.Route{NextHop: nextHop.address, HopCount: hopCount}}, f)
	f.peerReports = nil
}

func TestReportFollowsTheRoutesToAnUplink(t *testing.T) {
	a, b, c := createSegment(t)
	announceRoute(a, b, 2)
	announceRoute(b, c, 1)
	base := a.stored
	a.senseOpen(switchio.CauseManual)
	exchangeReports(100*ms, a, b, c)
	if len(b.forwarded) != 0 || len(c.forwarded) != 1 {
		t.Fatalf("the uplinks of the hops carried %d and %d datagrams, expected 0 and 1",
			len(b.forwarded), len(c.forwarded))
	}
	var report fieldlink.Report
	from, payload, err := fieldlink.NewReplicaEndpoint(1, testKeys).Open(fieldlink.UnpackDatagram(c.forwarded[0].Data))
	if err != nil || from != a.address || report.Decode(payload, &base) != nil || report.Status != a.stored ||
		report.Route != a.uplink.schedule.Route {
		t.Errorf("the replica got %+v from %v with error %v, expected the status and the route of %v",
			report, from, err, a.address)
	}
}

func TestHopCountEndsALoopOfRoutes(t *testing.T) {
	a, b, c := createSegment(t)
	announceRoute(a, b, 1)
	announceRoute(b, c, 1)
	announceRoute(c, b, 1)
	a.senseOpen(switchio.CauseManual)
	exchangeReports(100*ms, a, b, c)
	exchangeReports(10*time.Second, b, c)
	count := b.counters.values[datagramsForwarded] + c.counters.values[datagramsForwarded]
	if count != fieldlink.MaxRouteHops-1 {
		t.Errorf("the loop forwarded one report %d times, expected %d", count, fieldlink.MaxRouteHops-1)
	}
}

func TestDuplicateForwardIsPassedOnOnce(t *testing.T) {
	a, b, _ := createSegment(t)
	forward, _ := b.endpoint.SealForward(a.address, b.endpoint.SealReport(1, &fieldlink.Report{}).Data)
	a.deliverDatagram(forward.Data)
	a.deliverDatagram(forward.Data)
	if a.advanceTime(time.Second); len(a.forwarded) != 1 {
		t.Errorf("the controller passed on %d copies, expected 1", len(a.forwarded))
	}
}

func TestResultsAndCommandsOvertakeAFloodOfHeartbeats(t *testing.T) {
	a, b, c := createSegment(t)
	announceSchedule(fieldlink.Schedule{}, a)
	a.advanceTime(time.Second)
	a.peerReports = nil
	forwardReport := func(index int, flags fieldlink.Flags) {
		report := &fieldlink.Report{Status: fieldlink.Status{Time: time.Duration(index) * ms}, Flags: flags}
		forward, _ := b.endpoint.SealForward(a.address, b.endpoint.SealReport(1, report).Data)
		a.deliverDatagram(forward.Data)
	}
	for index := range 10 * maxQueuedForwards {
		forwardReport(index, 0)
	}
	sentCount := len(a.forwarded)
	forwardReport(0, fieldlink.GroupCommand)
	replica := fieldlink.NewReplicaEndpoint(1, testKeys)
	command := replica.Seal(c.address, &fieldlink.Downlink{Command: fieldlink.Command{Epoch: 1}}).Data
	a.deliverDatagram(replica.SealForward(a.address, replica.SealForward(b.address, command).Data).Data)
	a.advanceTime(20 * ms)
	isResult := func(d fieldlink.Datagram) bool { return !fieldlink.IsHeartbeat(fieldlink.UnpackDatagram(d.Data)) }
	if index := slices.IndexFunc(a.forwarded, isResult); index != sentCount || len(a.peerReports) != 1 {
		t.Errorf("the result has the index %d and %d commands have left, expected %d and 1",
			index, len(a.peerReports), sentCount)
	}
	start := a.now
	if a.advanceTime(time.Second); a.linkIdleAt > start+maxForwardDelay+a.pacing.RadioBacklog {
		t.Errorf("the flood occupied the radio for %v more, expected at most %v",
			a.linkIdleAt-start, maxForwardDelay+a.pacing.RadioBacklog)
	}
}
