package console

import (
	"context"
	"errors"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func TestRankingFromBeforeASuspendIsComparedWithThePresentState(t *testing.T) {
	var suspendedTime time.Duration
	errStateRead := errors.New("the present state was read")
	s := NewService(Host{
		GetSuspendedTime: func() time.Duration { return suspendedTime },
		GetSettings:      func(context.Context) (*fenmarkv1.GetSettingsResponse, error) { return nil, errStateRead },
	}, nil)
	inAnHour := time.Now().Add(time.Hour) // The test's own duration then ages nothing.
	s.ranking.value, s.ranking.expiresAt = ranking{readAt: inAnHour}, inAnHour
	if _, err := s.getRanking(t.Context()); err != nil {
		t.Fatalf("with no suspend, the error is %v, expected the cached ranking", err)
	}
	suspendedTime = 2 * time.Hour
	if _, err := s.getRanking(t.Context()); !errors.Is(err, errStateRead) {
		t.Errorf("after a suspend, the error is %v, expected %v", err, errStateRead)
	}
}
