package server

import (
	"context"
	"testing"

	"fenmark.example/fenmark/api/client"
	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/replica"
)

func TestReadThatTheEventLoopDoesNotAnswerIsRefusedAsStale(t *testing.T) {
	s := &Server{reads: make(chan task, taskCapacity)}
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	_, callErr := s.Call(ctx, replica.Caller{}, &fenmarkv1.ListPlansRequest{})
	for _, err := range []error{callErr, s.Inspect(ctx, nil)} {
		if client.GetRefusal(err).GetCode() != fenmarkv1.Refusal_CODE_STALE {
			t.Errorf("the error is %v, expected a refusal as stale", err)
		}
	}
}
