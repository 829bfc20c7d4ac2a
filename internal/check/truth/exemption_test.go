package truth

import (
	"slices"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/virtual"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// doctoredMonitor observes records that the plant never makes, so the leader seems to ignore them.
type doctoredMonitor struct {
	*Monitor
	pending []trace.Record
}

func (m *doctoredMonitor) ObserveLeader(now time.Duration, leader *term.Term) {
	for ; len(m.pending) > 0 && m.pending[0].T <= now; m.pending = m.pending[1:] {
		m.ObserveRecord(m.pending[0])
	}
	m.Monitor.ObserveLeader(now, leader)
}

func TestUnloggedMoveIsExemptOnlyUntilItsReportIsDue(t *testing.T) {
	const silence = `{"at_s": 1, "type": "radio_down", "switches": ["cbA"]}`
	for _, test := range []struct {
		name, event string
		at          time.Duration
		cause       trace.Cause
		isViolation bool
	}{
		{"recent open by hand", "", 55 * time.Second, trace.CauseManual, false},
		{"open by hand of a silent switch", silence, 5 * time.Second, trace.CauseManual, false},
		{"overdue open by hand", "", 5 * time.Second, trace.CauseManual, true},
		{"recent trip", "", 55 * time.Second, trace.CauseProtection, false},
		{"overdue trip", "", 5 * time.Second, trace.CauseProtection, true},
	} {
		model, played := buildRun(t, test.event)
		added := []trace.Record{{T: test.at, Type: trace.TypeSwitch, Switch: "cbA", Position: trace.Open, Cause: test.cause}}
		monitor := &doctoredMonitor{NewMonitor(model), added}
		result, err := virtual.Run(t.Context(), model, played, virtual.Options{Seed: 1, Monitor: monitor})
		if err != nil {
			t.Fatal(err)
		}
		evidence := audit.NewEvidence(model, played, trace.Merge(result.Records, added))
		for _, message := range []string{"which the estimate excludes", "stays logged with dead=false"} {
			isViolation := slices.ContainsFunc(monitor.differences, func(d difference) bool { return strings.Contains(d.message, message) && !d.isExempt(evidence) })
			if isViolation != test.isViolation {
				t.Errorf("%s: the failure %q is reported: %t, expected %t", test.name, message, isViolation, test.isViolation)
			}
		}
	}
}

func TestOnlySegmentsThatAGrantCutOffAfterACloseByHandAreExempt(t *testing.T) {
	model, err := grid.Load("../stories/testdata/networks/two-feeders.json")
	if err != nil {
		t.Fatal(err)
	}
	open := func(id string, cause trace.Cause) trace.Record {
		return trace.Record{Type: trace.TypeSwitch, Switch: id, Position: trace.Open, Cause: cause}
	}
	closeByHand := trace.Record{Type: trace.TypeSwitch, Switch: "a45", Position: trace.Closed, Cause: trace.CauseManual}
	openByHand, trip, grant := open("a45", trace.CauseManual), open("a-cb", trace.CauseProtection), open("a23", trace.CauseGrant)
	for name, c := range map[string]struct {
		records  []trace.Record
		expected []string
	}{
		"close, trip and grant":   {[]trace.Record{openByHand, closeByHand, trip, grant}, []string{"a3", "a4", "a5"}},
		"a command opens further": {[]trace.Record{openByHand, closeByHand, trip, grant, open("a34", trace.CauseCommand)}, []string{"a3"}},
		"a command opens":         {[]trace.Record{openByHand, closeByHand, trip, open("a23", trace.CauseCommand)}, nil},
		"open by hand":            {[]trace.Record{openByHand, trip, grant}, nil},
		"close after the trip":    {[]trace.Record{openByHand, trip, closeByHand, grant}, nil},
	} {
		monitor := NewMonitor(model)
		for _, record := range append(c.records, trace.Record{Type: trace.TypeLineTestFailed, Switch: "a-cb"}) {
			monitor.ObserveRecord(record)
		}
		var exempt []string
		for segment := range grid.SegmentIndex(len(model.Segments)) {
			if len(monitor.tests[0].cutOff[segment]) > 0 {
				exempt = append(exempt, model.SegmentID(segment))
			}
		}
		if !slices.Equal(exempt, c.expected) {
			t.Errorf("%s: exempt segments = %q, expected %q", name, exempt, c.expected)
		}
	}
}

func TestCloseOfRemovedTieIsExemptOnlyUntilItsReportIsDue(t *testing.T) {
	const removal = `{"at_s": 1, "type": "model_edit", "mode": "remove_tie", "switches": ["tie"]}`
	const silence = `, {"at_s": 1, "type": "radio_down", "switches": ["tie"]}`
	base, _ := buildRun(t, "")
	network := base.Network()
	network.Switches = append(network.Switches, grid.SwitchRecord{ID: "tie", From: "a1", To: "b1", NormallyOpen: true})
	model, err := network.Build()
	if err != nil {
		t.Fatal(err)
	}
	closeByHand := trace.Record{T: 5 * time.Second, Type: trace.TypeSwitch, Switch: "tie", Position: trace.Closed, Cause: trace.CauseManual}
	trip := trace.Record{T: 6 * time.Second, Type: trace.TypeSwitch, Switch: "cbA", Position: trace.Open, Cause: trace.CauseProtection}
	for _, test := range []struct {
		name, events string
		added        []trace.Record
		isViolation  bool
	}{
		{"silent closed tie", removal + silence, []trace.Record{closeByHand, trip}, false},
		{"silent open tie", removal + silence, []trace.Record{trip}, true},
		{"overdue report", removal, []trace.Record{closeByHand, trip}, true},
	} {
		played, err := scenario.Parse("scenario", []byte(`{"format": "fenmark-scenario/1", "duration_s": 60, "events": [`+test.events+`]}`), model)
		if err != nil {
			t.Fatal(err)
		}
		monitor := &doctoredMonitor{NewMonitor(model), test.added}
		result, err := virtual.Run(t.Context(), model, played, virtual.Options{Seed: 1, Monitor: monitor})
		if err != nil {
			t.Fatal(err)
		}
		evidence := audit.NewEvidence(model, played, trace.Merge(result.Records, test.added))
		isViolation := slices.ContainsFunc(monitor.differences, func(d difference) bool {
			return strings.Contains(d.message, `switch "cbA" is open`) && !d.isExempt(evidence)
		})
		if isViolation != test.isViolation {
			t.Errorf("%s: the unlogged trip is reported: %t, expected %t", test.name, isViolation, test.isViolation)
		}
	}
}

func TestTripThatOpensALoopIsExemptOnlyUntilItsReportIsDue(t *testing.T) {
	const closeTie = `{"at_s": 1, "type": "manual_switch", "switches": ["tie"], "position": "closed"}`
	model := buildLateralModel(t, grid.SwitchRecord{ID: "tie", From: "a1", To: "b1", NormallyOpen: true})
	played, err := scenario.Parse("scenario",
		[]byte(`{"format": "fenmark-scenario/1", "duration_s": 60, "events": [`+closeTie+`]}`), model)
	if err != nil {
		t.Fatal(err)
	}
	for at, expected := range map[time.Duration]bool{55 * time.Second: false, 25 * time.Second: true} {
		trip := []trace.Record{
			{T: at, Type: trace.TypeSwitch, Switch: "cbA", Position: trace.Open, Cause: trace.CauseProtection},
		}
		monitor := &doctoredMonitor{NewMonitor(model), trip}
		result, err := virtual.Run(t.Context(), model, played, virtual.Options{Seed: 1, Monitor: monitor})
		if err != nil {
			t.Fatal(err)
		}
		evidence := audit.NewEvidence(model, played, trace.Merge(result.Records, trip))
		if isViolation := slices.ContainsFunc(monitor.differences, func(d difference) bool {
			return strings.Contains(d.message, `switch "cbA" is open`) && !d.isExempt(evidence)
		}); isViolation != expected {
			t.Errorf("the unlogged trip at %v is reported: %t, expected %t", at, isViolation, expected)
		}
	}
}
