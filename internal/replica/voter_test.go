package replica_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replica"
)

const voter = 2

// startGroupWithVoter returns a group with a field, in which no controller reaches the voter.
func startGroupWithVoter(t *testing.T) *modelGroup {
	g := startModelGroup(t, 0)
	g.voteOnlyMask = 1 << voter
	for index := range groupSize {
		g.restartReplica(index)
	}
	g.startField()
	for index := range g.field {
		g.cutLinks[g.getFieldLink(voter, index, true)] = true
	}
	g.observeOutput = func(from int, output *replica.Output) {
		if from == voter && len(output.Datagrams) > 0 {
			t.Fatalf("the voter sends %d datagrams, expected none", len(output.Datagrams))
		}
	}
	g.advanceTime(5 * time.Second)
	return g
}

func TestVoterGetsNoStatusesAndShowsNoProblem(t *testing.T) {
	t.Parallel()
	g := startGroupWithVoter(t)
	g.observeOutput = func(_ int, output *replica.Output) {
		for _, message := range output.Messages {
			if isRelay, _ := replica.ClassifyPeerMessage(message.Data); isRelay && message.To == voter {
				t.Fatal("a status is relayed to the voter, expected none")
			}
		}
	}
	g.advanceTime(10 * time.Second)
	for index := range groupSize {
		if problems := g.listProblems(index); problems != "" {
			t.Errorf("replica %d has the problems %q, expected none", index, problems)
		}
	}
}

// The voter alone holds the tag, and needs relayed witnesses to vote. Its own election is the unproved one.
func TestRestartedVoterSuppliesAnAcknowledgedTagToABareMajority(t *testing.T) {
	t.Parallel()
	g := startGroupWithVoter(t)
	leader := g.requireLeader()
	g.suspended = 1 - leader
	g.acknowledgeWrite(&fenmarkv1.PlaceTagRequest{Bus: "b2"})
	g.suspended = leader
	g.restartReplica(voter)
	g.restartReplica(1 - leader)
	g.advanceTime(10 * time.Second)
	if tags := g.listTags(); len(tags) != 1 || g.replicas[voter].Counters()["leadership_transferred"] == 0 {
		t.Errorf("the tags are %v and the voter's counters %v, expected one tag and a handover",
			tags, g.replicas[voter].Counters())
	}
}

// The voter wins an unproved election, and its successor a proved one.
func TestSuccessorOfTheVoterLogsTheUnprovedElection(t *testing.T) {
	t.Parallel()
	g := startGroupWithVoter(t)
	leader := g.requireLeader()
	g.suspended = 1 - leader
	g.acknowledgeWrite(&fenmarkv1.PlaceTagRequest{Bus: "b2"})
	g.suspended = leader
	g.restartReplica(1 - leader)
	for end := g.now + 10*time.Second; g.replicas[voter].Counters()["leadership_transferred"] == 0; {
		if g.advanceTime(time.Millisecond); g.now > end {
			t.Fatal("the voter has not handed over after 10 s")
		}
	}
	g.clockLags[leader] = 0 // After a stop of its clock, it would recover as unproved.
	g.suspended, g.isolated = -1, 1-leader
	g.advanceTime(5 * time.Second)
	successor := g.replicas[g.requireLeader()]
	policy, status := successor.GetActiveLeader().Draft().Policy(), successor.Status()
	if status.UnprovedElection || status.SkipIndex == 0 || policy.UnprovedVersion < status.SkipIndex {
		t.Errorf("UnprovedVersion is %d with the status %+v, expected a proved election that has logged the skip",
			policy.UnprovedVersion, status)
	}
}
