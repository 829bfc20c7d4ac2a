package replica_test

import (
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/supervisor"
)

func (g *modelGroup) getLeaderSettings() *supervisor.Settings {
	return &g.replicas[g.findLeader()].GetActiveLeader().Settings
}

// expectLeaderProblem requires the leader's problems to contain expected or, if that is empty, none.
func (g *modelGroup) expectLeaderProblem(expected string) {
	g.t.Helper()
	leader := g.findLeader()
	actual := strings.Join(g.replicas[leader].DescribeCluster(g.now).Replicas[leader].Problems, "; ")
	if !strings.Contains(actual, expected) || (actual == "") != (expected == "") {
		g.t.Errorf("the leader's problems are %q, expected %q", actual, expected)
	}
}

func TestSafestSettingsOfAnyReplicaApply(t *testing.T) {
	g := startModelGroup(t, 0)
	g.startField()
	other, defaults := (g.findLeader()+1)%groupSize, supervisor.DefaultSettings()
	changed := defaults
	changed.CloseTime, changed.SenseTime, changed.TripTime, changed.PeakScale = 5*time.Second, 200*time.Millisecond, time.Second, 0.5
	g.settings[other] = changed
	g.check(g.startReplica(other, g.initial))
	g.advanceTime(5 * time.Second)
	g.expectLeaderProblem("close_ms, sense_ms, trip_ms, peak_scale,")

	g.isolated = other // Only the log now holds its settings.
	for _, offset := range []int{1, 2} {
		g.check(g.startReplica((other+offset)%groupSize, g.initial))
	}
	g.advanceTime(10 * time.Second)
	if s := g.getLeaderSettings(); s.CloseTime != changed.CloseTime || s.SenseTime != changed.SenseTime || s.PeakScale != defaults.PeakScale ||
		s.TripTime != defaults.TripTime || s.GetMaxTripTime() != changed.GetMaxTripTime() {
		t.Errorf("the settings are %+v, expected the safest of %+v and %+v", s, defaults, changed)
	}

	g.isolated, g.settings[other] = -1, defaults
	g.check(g.startReplica(other, g.initial))
	g.advanceTime(10 * time.Second)
	if g.expectLeaderProblem(""); *g.getLeaderSettings() != defaults {
		t.Errorf("the settings are %+v, expected %+v", g.getLeaderSettings(), defaults)
	}
}

func TestSettingsOfARemovedReplicaNoLongerApply(t *testing.T) {
	g := startModelGroup(t, 0)
	g.startField()
	other, defaults := (g.findLeader()+1)%groupSize, supervisor.DefaultSettings()
	g.settings[other] = defaults
	g.settings[other].CloseTime = 5 * time.Second
	g.check(g.startReplica(other, g.initial))
	g.advanceTime(5 * time.Second)
	g.expectLeaderProblem("close_ms")

	g.isolated = other
	g.replicas[g.findLeader()].SetReplicas(groupSize, 1<<other)
	g.advanceTime(10 * time.Second)
	if g.expectLeaderProblem(""); *g.getLeaderSettings() != defaults {
		t.Errorf("the settings are %+v, expected %+v", g.getLeaderSettings(), defaults)
	}
}

func TestLongerSenseTimeOfAControllerApplies(t *testing.T) {
	g := startModelGroup(t, 0)
	g.startField()
	for _, c := range []struct {
		configured, expected time.Duration
		problem              string
	}{{200 * time.Millisecond, 200 * time.Millisecond, "the 200 of the controller of s1"}, {0, supervisor.DefaultSettings().SenseTime, ""}} {
		g.senseTimes = map[int]time.Duration{2: c.configured}
		g.startController(2)
		g.advanceTime(5 * time.Second)
		if g.expectLeaderProblem(c.problem); g.getLeaderSettings().SenseTime != c.expected {
			t.Errorf("the sense time is %v, expected %v", g.getLeaderSettings().SenseTime, c.expected)
		}
	}
}
