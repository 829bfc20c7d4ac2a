package replica_test

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/replica"
)

// awaitCommit plays the wait that follows a long turn of the leader, which makes no step meanwhile.
func (g *modelGroup) awaitCommit(leader int, duration time.Duration) {
	g.replicas[leader].RequestProofRound(g.now)
	for end := g.now + duration; g.now < end; g.now += time.Millisecond {
		for from, r := range g.replicas {
			var output *replica.Output
			var err error
			if from == leader {
				output, err = r.FlushCommits(g.now)
			} else {
				output, err = r.Flush(g.now, time.UnixMilli(g.now.Milliseconds()))
			}
			g.check(err)
			for _, message := range output.Messages {
				if from != g.isolated && message.To != g.isolated {
					g.replicas[message.To].HandlePeer(g.now, from, message.Data)
				}
			}
			for _, response := range output.Responses {
				g.responses[response.ID] = response
			}
		}
	}
}

func TestReadsAreProvedBetweenTheStepsOfALeaderWithAMajority(t *testing.T) {
	for _, isIsolated := range []bool{false, true} {
		g := startModelGroup(t, 0)
		leader := g.findLeader()
		if isIsolated {
			g.isolated = leader
		}
		var isServed [groupSize]bool
		for index, r := range g.replicas {
			r.AwaitView(g.now, func(time.Duration) { isServed[index] = true })
		}
		g.awaitCommit(leader, 15*time.Millisecond)
		_, err := g.replicas[leader].Flush(g.now, time.UnixMilli(g.now.Milliseconds()))
		g.check(err)
		for index := range groupSize {
			if isServed[index] == isIsolated {
				t.Errorf("replica %d served: %t, leader %d isolated: %t", index, isServed[index], leader, isIsolated)
			}
		}
	}
}

// A new leader may have queued the statuses of a whole utility, and only a Flush bounds how many it takes.
func TestLeaderTakesNoReportBetweenItsSteps(t *testing.T) {
	g := startModelGroup(t, 0)
	leader := g.findLeader()
	countTaken := func() uint64 { return g.replicas[leader].Counters()["datagram_invalid_status"] }
	var batch fieldlink.ReportBatch
	batch.AddReport(fieldlink.BatchedReport{Payload: []byte{0xff}})
	g.replicas[leader].HandleReports(g.now, batch)
	if g.awaitCommit(leader, 5*time.Millisecond); countTaken() != 0 {
		t.Errorf("FlushCommits took %d reports, expected 0", countTaken())
	}
	if g.advanceTime(time.Millisecond); countTaken() != 1 {
		t.Errorf("Flush took %d reports, expected 1", countTaken())
	}
}
