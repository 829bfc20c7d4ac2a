package truth

import (
	"slices"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/sim/virtual"
	"fenmark.example/fenmark/internal/supervisor/estimate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

func TestModelChangeClearsNoPartOfASuspect(t *testing.T) {
	const unknown, none, repair = restrictionUnknown, restrictionNone, restrictionRepair
	for name, c := range map[string]struct {
		earlier, present []restriction
		hasMark          bool
		expectedIndex    int
	}{
		"split that keeps both parts":     {[]restriction{repair, repair}, []restriction{repair, repair}, false, -1},
		"split that clears the first":     {[]restriction{repair, repair}, []restriction{none, repair}, false, 0},
		"split that clears the second":    {[]restriction{repair, repair}, []restriction{repair, none}, true, 1},
		"clearing beside an unknown part": {[]restriction{repair, repair}, []restriction{unknown, none}, false, 1},
		"merge that keeps the suspect":    {[]restriction{none, repair}, []restriction{repair, repair}, false, -1},
		"merge that drops the suspect":    {[]restriction{none, repair}, []restriction{none, none}, false, 1},
		"new suspect":                     {[]restriction{none, none}, []restriction{none, repair}, false, 1},
		"new suspect after a mark":        {[]restriction{none, none}, []restriction{none, repair}, true, -1},
	} {
		if index := findForbiddenChange(c.earlier, c.present, c.hasMark); index != c.expectedIndex {
			t.Errorf("%s: index = %d, expected %d", name, index, c.expectedIndex)
		}
	}
}

// heartbeatMonitor makes the leader seem to log a heartbeat of cbA at 12 s, and to change the restriction of a1 at changeAt.
type heartbeatMonitor struct {
	*Monitor
	changeAt time.Duration
}

func (m *heartbeatMonitor) ObserveLeader(now time.Duration, leader *term.Term) {
	if sw := m.model.SwitchByID["cbA"]; m.supplyCheckedAt < 12*time.Second && now >= 12*time.Second {
		m.suspects.observations[sw] = &estimate.Observation{Events: leader.Draft.Observation(sw).Events}
	}
	if m.now < m.changeAt && now >= m.changeAt {
		for _, restrictions := range m.suspects.restrictions {
			restrictions[m.model.GetSegmentOfBus("a1")] = []restriction{restrictionNone}
		}
	}
	m.Monitor.ObserveLeader(now, leader)
}

func TestLoggedHeartbeatExcusesOnlyItsOwnStep(t *testing.T) {
	for changeAt, expected := range map[time.Duration]bool{12 * time.Second: false, 15 * time.Second: true} {
		model, played := buildRun(t, `{"at_s": 1, "type": "fault", "bus": "a1"}`)
		monitor := &heartbeatMonitor{NewMonitor(model), changeAt}
		if _, err := virtual.Run(t.Context(), model, played, virtual.Options{Seed: 1, Monitor: monitor}); err != nil {
			t.Fatal(err)
		}
		if isViolation := slices.ContainsFunc(monitor.differences, func(d difference) bool { return strings.Contains(d.message, "no new observation") }); isViolation != expected {
			t.Errorf("a change at %v is reported: %t, expected %t", changeAt, isViolation, expected)
		}
	}
}
