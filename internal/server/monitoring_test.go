package server

import (
	"net/http"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func TestReadinessNamesProblemsAndFailsOnlyIfAnotherReplicaIsBetter(t *testing.T) {
	type replicas = []*fenmarkv1.ReplicaHealth
	sound := &fenmarkv1.ReplicaHealth{Reachable: true}
	impaired := &fenmarkv1.ReplicaHealth{Reachable: true, FieldImpaired: true, Problems: []string{"field link down"}}
	slow := &fenmarkv1.ReplicaHealth{Reachable: true, DiskSlow: true, Problems: []string{"disk slow"}}
	for _, c := range []struct {
		replicas     replicas
		expectedCode int
		expectedText string
	}{
		{replicas{sound, impaired}, http.StatusOK, "ok"},
		{replicas{impaired, sound}, http.StatusServiceUnavailable, "field link down"},
		{replicas{impaired, impaired}, http.StatusOK, "degraded: field link down"},
		{replicas{slow, sound}, http.StatusOK, "degraded: disk slow"},
	} {
		if code, text := judgeReadiness(&fenmarkv1.GetStatusResponse{Serving: true, Replicas: c.replicas}); code != c.expectedCode || text != c.expectedText {
			t.Errorf("%v: the answer is %d %q, expected %d %q", c.replicas, code, text, c.expectedCode, c.expectedText)
		}
	}
}
