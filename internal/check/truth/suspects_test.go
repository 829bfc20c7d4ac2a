package truth

import (
	"slices"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/runfile/scenario"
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
		m.suspects.records[sw] = &estimate.Observation{Events: leader.Draft.Observation(sw).Events}
	}
	if m.now < m.changeAt && now >= m.changeAt {
		for _, earlier := range m.suspects.snapshots {
			earlier.restrictions[m.model.GetSegmentOfBus("a1")] = []restriction{restrictionNone}
		}
	}
	m.Monitor.ObserveLeader(now, leader)
}

func TestLoggedHeartbeatExcusesOnlyItsOwnStep(t *testing.T) {
	for changeAt, expected := range map[time.Duration]bool{12 * time.Second: false, 15 * time.Second: true} {
		model, played := buildRun(t, `{"at_s": 1, "type": "fault", "bus": "a1"}`)
		monitor := &heartbeatMonitor{NewMonitor(model), changeAt}
		if isViolation := reportsChange(t, monitor, monitor.Monitor, played); isViolation != expected {
			t.Errorf("a change at %v is reported: %t, expected %t", changeAt, isViolation, expected)
		}
	}
}

// reportsChange plays a scenario with doctored, which wraps monitor, and reports a change of a restriction that nothing excuses.
func reportsChange(t *testing.T, doctored virtual.Monitor, monitor *Monitor, played *scenario.Scenario) bool {
	t.Helper()
	result, err := virtual.Run(t.Context(), monitor.model, played, virtual.Options{Seed: 1, Monitor: doctored})
	if err != nil {
		t.Fatal(err)
	}
	evidence := audit.NewEvidence(monitor.model, played, result.Records)
	return slices.ContainsFunc(monitor.differences, func(d difference) bool {
		return strings.Contains(d.message, "no new observation") && !d.isExempt(evidence)
	})
}

// forgingMonitor makes the leader seem to log an input in every step from 30 s on, and to change the restriction of a1 at 40 s.
type forgingMonitor struct {
	heartbeatMonitor
	forgeInput func(*suspectState)
}

func (m *forgingMonitor) ObserveLeader(now time.Duration, leader *term.Term) {
	if now >= 30*time.Second {
		m.forgeInput(&m.suspects)
	}
	m.heartbeatMonitor.ObserveLeader(now, leader)
}

func TestLoggedInputExcusesAChangeOnlyIfTheTraceHasIt(t *testing.T) {
	for name, c := range map[string]struct {
		forgeInput func(*suspectState)
		event      string
	}{
		"event":    {func(s *suspectState) { clear(s.sequences) }, `"type": "fault", "bus": "b1"`},
		"position": {func(s *suspectState) { clear(s.inputs) }, `"type": "fault", "bus": "b1"`},
		"report":   {func(s *suspectState) { s.repairedMS[2] = 1 }, `"type": "operator", "action": "report_repair", "bus": "b1"`},
	} {
		for event, expected := range map[string]bool{"": true, `, {"at_s": 38, ` + c.event + `}`: false} {
			model, played := buildRun(t, `{"at_s": 1, "type": "fault", "bus": "a1"}`+event)
			monitor := &forgingMonitor{heartbeatMonitor{NewMonitor(model), 40 * time.Second}, c.forgeInput}
			if isViolation := reportsChange(t, monitor, monitor.Monitor, played); isViolation != expected {
				t.Errorf("%s with the events %q: the change is reported: %t, expected %t", name, event, isViolation, expected)
			}
		}
	}
}
