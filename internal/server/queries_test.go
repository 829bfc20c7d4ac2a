package server_test

import (
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/cluster/clustertest"
	"fenmark.example/fenmark/internal/replica"
)

func TestQueryIsAnsweredWhileTheEventLoopIsBlocked(t *testing.T) {
	s, clients := startServerWithClients(t)
	// A block of over 2 s makes the view too old, so a slow machine may need another attempt.
	clustertest.WaitUntil(t, "a query is answered within a turn", func() bool {
		var err error
		check(t, s.InspectAtOnce(t.Context(), func(time.Duration, *replica.Replica) {
			request := &fenmarkv1.GetSwitchStatesRequest{Feeders: []string{"f1"}}
			_, err = clients["viewer"].Replica(0).GetSwitchStates(t.Context(), request)
		}))
		return err == nil
	})
}
