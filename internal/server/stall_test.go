package server

import (
	"testing"
	"time"
)

func TestBusyNoticesCoverShortTurnsBetweenTwoHeartbeats(t *testing.T) {
	const sentAt, deadline, turnTime = time.Hour, time.Hour + 50*time.Millisecond, 75 * time.Millisecond
	var watch stallWatch
	watch.takeNotice(sentAt, sentAt)
	watch.observeOutput(sentAt, deadline)
	if now := sentAt + slowTurnTime; watch.takeNotice(now, now) {
		t.Error("a notice was sent before the next heartbeat was due")
	}
	// Two turns with no heartbeat in their output, and then the wait for a commit.
	for now := sentAt + 2*slowTurnTime; now < sentAt+time.Second; now += slowTurnTime {
		watch.turnStart.Store(0)
		if elapsed := now - sentAt; elapsed < 2*turnTime {
			watch.turnStart.Store(int64(now - elapsed%turnTime))
		}
		if watch.observeOutput(now, deadline); !watch.takeNotice(now, now) {
			t.Fatalf("no notice was sent %v after the last heartbeat", now-sentAt)
		}
	}
	now := sentAt + time.Second
	if watch.observeOutput(now, now+time.Millisecond); watch.takeNotice(now+slowTurnTime, now+slowTurnTime) {
		t.Error("a notice followed a heartbeat")
	}
	now += time.Second
	if watch.observeOutput(now, 0); watch.takeNotice(now, now) {
		t.Error("a replica that has stepped down sent a notice between turns")
	}
}

func TestBusyNoticesEndForALeaderThatSpinsBetweenTurns(t *testing.T) {
	const sentAt = time.Hour
	var watch stallWatch
	watch.takeNotice(sentAt, sentAt)
	watch.observeOutput(sentAt, sentAt+50*time.Millisecond)
	covered := 2 * slowTurnTime
	for covered < time.Minute && watch.takeNotice(sentAt+covered, sentAt+covered) {
		covered += slowTurnTime
	}
	if limit := maxComputeTime + maxBusyTime*5/4; covered > limit {
		t.Errorf("notices covered %v with no heartbeat, expected at most %v", covered, limit)
	}
}
