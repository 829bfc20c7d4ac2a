package supervisor

import (
	"testing"
	"time"
)

func TestLinkAgeCountsOnlyTimeWithALeader(t *testing.T) {
	var s Supervisor
	// The replica has a leader for the first 10 s of each minute.
	for now := time.Duration(0); now <= time.Hour; now += time.Second {
		s.ObserveLeader(now, now%time.Minute < 10*time.Second)
	}
	for since, expected := range map[time.Duration]time.Duration{
		time.Hour + time.Second: 4 * time.Second, time.Hour - 20*time.Second: 5 * time.Second, time.Hour - 55*time.Second: 10 * time.Second, 57 * time.Minute: 35 * time.Second,
	} {
		if actual := s.leaderless.getAge(time.Hour+5*time.Second, since); actual != expected {
			t.Errorf("the age since %v is %v, expected %v", since, actual, expected)
		}
	}
}
