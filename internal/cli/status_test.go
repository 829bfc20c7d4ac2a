package cli

import (
	"errors"
	"strings"
	"testing"

	"connectrpc.com/connect"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func TestStatusWaitsWhileOnlyAMinorityRejectsTheToken(t *testing.T) {
	electing := statusResult{response: &fenmarkv1.GetStatusResponse{Leader: -1}}
	rejecting := statusResult{err: connect.NewError(connect.CodeUnauthenticated, errors.New("unknown token"))}
	command := &statusCommand{Wait: "replicas"}
	if err := command.checkStatuses([]statusResult{electing, electing, rejecting}); err == nil || connect.CodeOf(err) == connect.CodeUnauthenticated {
		t.Errorf("with one rejection, the error is %v, expected the lack of a leader", err)
	}
	if err := command.checkStatuses([]statusResult{electing, rejecting, rejecting}); connect.CodeOf(err) != connect.CodeUnauthenticated {
		t.Errorf("with two rejections, the error is %v, expected unauthenticated", err)
	}
}

func TestStatusExplainsARestartWithoutControllers(t *testing.T) {
	recovering := statusResult{response: &fenmarkv1.GetStatusResponse{Leader: -1, Recovering: true}}
	if err := new(statusCommand).checkStatuses([]statusResult{recovering, recovering, recovering}); err == nil || !strings.Contains(err.Error(), "wait for a controller") {
		t.Errorf("error is %v, expected it to name the wait for a controller", err)
	}
}

func TestStatusShowsWhatPeersStateOfAReplicaOfAnotherVersion(t *testing.T) {
	outdated := &fenmarkv1.GetStatusResponse{Replica: 1, Replicas: []*fenmarkv1.ReplicaHealth{{}, {Reachable: true}}}
	peer := &fenmarkv1.GetStatusResponse{Replicas: []*fenmarkv1.ReplicaHealth{{Reachable: true},
		{Problems: []string{"version mismatch"}}}}
	problems := describeProblems(outdated, []statusResult{{response: peer}, {response: outdated}})
	if problems != "version mismatch" {
		t.Errorf("the problems are %q, expected the version mismatch", problems)
	}
}
