package truth

import (
	"slices"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/virtual"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
)

func TestLateralOfABlownFuseMustBeListedOnceItsPassageIsDue(t *testing.T) {
	blow := func(at time.Duration) []trace.Record {
		return []trace.Record{
			{T: at, Type: trace.TypeSwitch, Switch: "fuse", Position: trace.Open, Cause: trace.CauseProtection},
		}
	}
	replaced := append(blow(2*time.Second), trace.Record{
		T: 3 * time.Second, Type: trace.TypeSwitch, Switch: "fuse", Position: trace.Closed, Cause: trace.CauseManual,
	})
	const onBreaker = `{"at_s": 1, "switches": ["cbA"], "type": `
	for name, test := range map[string]struct {
		events      string
		added       []trace.Record
		isViolation bool
	}{
		"real fault":        {events: `{"at_s": 5, "type": "fault", "bus": "x"}`},
		"ignored":           {added: blow(5 * time.Second), isViolation: true},
		"just replaced":     {added: slices.Concat(replaced, blow(5*time.Second))},
		"replaced earlier":  {added: slices.Concat(replaced, blow(25*time.Second)), isViolation: true},
		"recent":            {added: blow(55 * time.Second)},
		"silent controller": {added: blow(5 * time.Second), events: onBreaker + `"radio_down"}`},
		"missed passage":    {added: blow(5 * time.Second), events: onBreaker + `"indicator_fail", "mode": "miss"}`},
	} {
		model := buildLateralModel(t)
		played, err := scenario.Parse("scenario",
			[]byte(`{"format": "fenmark-scenario/1", "duration_s": 60, "events": [`+test.events+`]}`), model)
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
			return strings.Contains(d.message, "not among the outages") && !d.isExempt(evidence)
		})
		if isViolation != test.isViolation || len(monitor.blownFuses) != 1 {
			t.Errorf("%s: the lateral is reported: %t, with %d blown fuses; expected %t and 1",
				name, isViolation, len(monitor.blownFuses), test.isViolation)
		}
	}
}

func TestEarlyOpenMarkExemptsItsLateralOnlyUntilThePassageIsDue(t *testing.T) {
	const fault = `{"at_s": 5, "type": "fault", "bus": "x"}`
	const mark = `, {"at_s": 1, "type": "operator", "action": "mark_switch", "switches": ["fuse"], "mode": "open"}`
	for _, test := range []struct {
		events   string
		at       time.Duration
		expected bool
	}{{fault + mark, 8 * time.Second, true}, {fault + mark, 25 * time.Second, false}, {fault, 8 * time.Second, false}} {
		model := buildLateralModel(t)
		played, err := scenario.Parse("scenario",
			[]byte(`{"format": "fenmark-scenario/1", "duration_s": 30, "events": [`+test.events+`]}`), model)
		if err != nil {
			t.Fatal(err)
		}
		monitor := NewMonitor(model)
		result, err := virtual.Run(t.Context(), model, played, virtual.Options{Seed: 1, Monitor: monitor})
		if err != nil {
			t.Fatal(err)
		}
		clearing := difference{at: test.at, exemptions: monitor.exemptEarlyMarks(&monitor.faults[0])}
		if isExempt := clearing.isExempt(audit.NewEvidence(model, played, result.Records)); isExempt != test.expected {
			t.Errorf("events %s: exempt at %v: %t, expected %t", test.events, test.at, isExempt, test.expected)
		}
	}
}

func TestBlownFuseExemptsAClearVerdictOnlyUntilItsPassageIsDue(t *testing.T) {
	model := buildLateralModel(t)
	played, err := scenario.Parse("scenario", []byte(`{"format": "fenmark-scenario/1", "duration_s": 30}`), model)
	if err != nil {
		t.Fatal(err)
	}
	records := []trace.Record{
		{T: 5 * time.Second, Type: trace.TypeSwitch, Switch: "fuse", Position: trace.Open, Cause: trace.CauseProtection},
		{T: 30 * time.Second, Type: trace.TypeEnd},
	}
	c := comparison{NewMonitor(model), &term.Term{Model: model, Draft: state.NewDraft(state.New(model, 0), nil)}}
	c.ObserveRecord(records[0])
	for at, expected := range map[time.Duration]bool{8 * time.Second: true, 25 * time.Second: false} {
		clearing := difference{at: at, exemptions: c.exemptUnsensedFuses("x")}
		if isExempt := clearing.isExempt(audit.NewEvidence(model, played, records)); isExempt != expected {
			t.Errorf("at %v, the lateral is exempt: %t, expected %t", at, isExempt, expected)
		}
	}
}
