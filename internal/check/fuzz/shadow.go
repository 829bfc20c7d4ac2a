package fuzz

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/check/shadow"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/virtual"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/switchio"
)

// The kinds of failure that only Shadow gives.
const (
	KindShadowClearsFault = "shadow_clears_fault"
	KindCounterReached    = "counter_reached"
)

// Shadow selects the comparison of package shadow. Its zero value selects none.
type Shadow struct {
	// IsEnabled adds the counters whose names begin with "shadow.". It is off by default, since the count rule
	// decides nothing yet (journal/counters.md). Turn it on after a change to package evidence.
	IsEnabled bool
	// FailOn, unless empty, fails a case that has a counter with this prefix, so that Shrink can reduce it.
	FailOn string
}

// shadowMonitor passes each observation to the case's own monitors, and then to the shadow.
type shadowMonitor struct {
	first  virtual.Options
	shadow *shadow.Monitor
}

// attachShadow adds the shadow to the monitors of options. It returns nil if the case has none.
func (c *Case) attachShadow(options *virtual.Options) *shadowMonitor {
	if !c.Shadow.IsEnabled {
		return nil
	}
	m := &shadowMonitor{*options, shadow.NewMonitor(c.Model, scenario.Milliseconds(c.Scenario.Switching.SenseMS))}
	options.Monitor, options.ReadingMonitor = m, m
	return m
}

// ObserveRecord implements virtual.Monitor.
func (m *shadowMonitor) ObserveRecord(record trace.Record) {
	m.first.Monitor.ObserveRecord(record)
	m.shadow.ObserveRecord(record)
}

// ObserveLeader implements virtual.Monitor.
func (m *shadowMonitor) ObserveLeader(now time.Duration, leader *term.Term) {
	m.first.Monitor.ObserveLeader(now, leader)
	m.shadow.ObserveLeader(now, leader)
}

// ObserveReading implements virtual.ReadingMonitor.
func (m *shadowMonitor) ObserveReading(now time.Duration, index grid.SwitchIndex, reading switchio.Reading) {
	m.first.ReadingMonitor.ObserveReading(now, index, reading)
	m.shadow.ObserveReading(now, index, reading)
}

// finishShadow adds the counters of m, which may be nil, to result, and returns its failure or nil.
func (c *Case) finishShadow(m *shadowMonitor, summary *audit.Summary, result *virtual.Result) *Failure {
	if m == nil {
		return nil
	}
	if err := m.shadow.Finish(
		summary,
		audit.NewEvidence(c.Model, c.Scenario, result.Records),
		result.Counters,
	); err != nil {
		return &Failure{KindShadowClearsFault, err.Error()}
	}
	for _, name := range slices.Sorted(maps.Keys(result.Counters)) {
		if c.Shadow.FailOn != "" && strings.HasPrefix(name, c.Shadow.FailOn) {
			return &Failure{KindCounterReached, fmt.Sprintf("counter %s is %d", name, result.Counters[name])}
		}
	}
	return nil
}
