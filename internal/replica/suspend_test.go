package replica_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

// suspendReplica stops a replica and its clock for 20 s, and returns the version of a write that it missed.
func (g *modelGroup) suspendReplica(index int) uint64 {
	g.startField()
	g.suspended = index
	g.advanceTime(time.Second)
	version := g.acknowledgeWrite(&fenmarkv1.PlaceTagRequest{Bus: "b2"}).Version
	g.advanceTime(19 * time.Second)
	g.suspended = -1
	return version
}

func TestResumedReplicaAnswersOnlyFromANewProof(t *testing.T) {
	for offset := range groupSize {
		for _, isIsolated := range []bool{false, true} {
			g := startModelGroup(t, 0)
			index := (g.findLeader() + offset) % groupSize
			version := g.suspendReplica(index)
			if isIsolated {
				g.isolated = index
			}
			id := g.submitRequest(index, viewer, &fenmarkv1.GetSwitchStatesRequest{})
			g.advanceTime(time.Second)
			states, _ := g.responses[id].Message.(*fenmarkv1.GetSwitchStatesResponse)
			if g.responses[id].Refusal.GetCode() != fenmarkv1.Refusal_CODE_STALE && states.GetLogIndex() < version {
				t.Errorf("replica %d, isolated %t: the answer has log index %d, expected a refusal or at least %d", index, isIsolated, states.GetLogIndex(), version)
			}
		}
	}
}

func TestPeersAdvanceOnlyTheClockThatStopped(t *testing.T) {
	for offset := range groupSize {
		g := startModelGroup(t, 0)
		suspended := (g.findLeader() + offset) % groupSize
		g.suspendReplica(suspended)
		g.advanceTime(2 * time.Second)
		for index, lag := range g.clockLags {
			if lag < 0 || lag > 100*time.Millisecond {
				t.Errorf("after a suspend of replica %d, the clock of replica %d lags by %v, expected 0 to 100 ms", suspended, index, lag)
			}
			g.callReplica(index, viewer, &fenmarkv1.GetSwitchStatesRequest{}, accepted)
		}
	}
}
