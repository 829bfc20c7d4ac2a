package history

import (
	"cmp"
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/report"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/sim/runreport"
	"fenmark.example/fenmark/internal/sim/virtual"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

var stormCount = flag.Uint64("storms", 10, "number of storms whose report is compared with the plant's trace")

// clockMonitor finds the wall time of a simulation's time 0.
type clockMonitor struct{ origin time.Time }

func (*clockMonitor) ObserveRecord(trace.Record) {}

func (m *clockMonitor) ObserveLeader(now time.Duration, leader *term.Term) {
	m.origin = time.UnixMilli(leader.Draft.WallMS()).Add(-now)
}

// NewObserver restarts the recorder on the same store.
func (f *fixture) NewObserver() replica.Observer {
	check(f, f.saveEvents())
	f.Recorder = NewRecorder(f.Config)
	return f.Recorder
}

// playScenario returns the history of a simulation, its report, and the report of the plant's trace.
func playScenario(t *testing.T, model *grid.Model, played *scenario.Scenario, seed uint64) (f fixture, actual, expected *report.Report) {
	f, monitor := createRecorder(t, 0), &clockMonitor{}
	f.Model = model
	result, err := virtual.Run(t.Context(), model, played, virtual.Options{Seed: seed, Observers: &f, Monitor: monitor})
	check(t, err)
	check(t, f.saveEvents())
	expected = runreport.Build(model, result.Records)
	actual, _, err = f.BuildReport(t.Context(), monitor.origin, monitor.origin.Add(expected.Duration), time.Now())
	check(t, err)
	return f, actual, expected
}

// expectSameInterruptions requires each segment to have the same interruptions in both reports, with times that differ by at most tolerance.
func expectSameInterruptions(t *testing.T, actual, expected *report.Report, tolerance time.Duration) {
	t.Helper()
	bySegment := map[string]*[2][]report.Row{}
	for side, rows := range [][]report.Row{actual.Rows, expected.Rows} {
		for _, row := range rows {
			if bySegment[row.Segment] == nil {
				bySegment[row.Segment] = new([2][]report.Row)
			}
			bySegment[row.Segment][side] = append(bySegment[row.Segment][side], row)
		}
	}
	formatRows := func(rows []report.Row) (text string) {
		for _, row := range rows {
			text += fmt.Sprintf(" %.2f-%.2f", row.Start.Seconds(), row.End.Seconds())
		}
		return text
	}
	for segment, rows := range bySegment {
		if !slices.EqualFunc(rows[0], rows[1], func(a, b report.Row) bool {
			return (a.Start-b.Start).Abs() <= tolerance && (a.End-b.End).Abs() <= tolerance && a.IsOpen == b.IsOpen && a.Customers == b.Customers
		}) {
			t.Errorf("the interruptions of %s are [%s ], expected [%s ]", segment, formatRows(rows[0]), formatRows(rows[1]))
		}
	}
	if len(expected.Rows) == 0 {
		t.Error("the trace has no interruption")
	}
}

// expectPlansInOneTimeline requires that a list of a feeder or an incident which has any event of a plan also has its later ones.
func (f fixture) expectPlansInOneTimeline() {
	lastEvents, pattern := map[string]*fenmarkv1.Event{}, regexp.MustCompile(`plan \d+`)
	check(f, f.scanBackward("", func(event *fenmarkv1.Event) bool {
		if name := pattern.FindString(event.Text); event.Kind == fenmarkv1.Event_KIND_PLAN {
			last := cmp.Or(lastEvents[name], event)
			if lastEvents[name] = last; event.Feeder != last.Feeder || event.Incident != 0 && event.Incident != last.Incident {
				f.Errorf("the events {%v} and {%v} are in different lists", event, last)
			}
		}
		return true
	}))
}

func TestOutageThatEndsBehindADeadRadioIsReported(t *testing.T) {
	model, err := grid.Parse("network", []byte(strings.Replace(networkText, `"to": "c"`, `"to": "c", "remote": false`, 1)))
	check(t, err)
	played, err := scenario.Parse("scenario", []byte(`{"format": "fenmark-scenario/1", "duration_s": 60, "events": [
		{"at_s": 1, "type": "radio_down", "switches": ["cb", "s1"], "for_s": 30},
		{"at_s": 5, "type": "manual_switch", "switches": ["s1"], "position": "open"},
		{"at_s": 20, "type": "manual_switch", "switches": ["s1"], "position": "closed"}]}`), model)
	check(t, err)
	_, actual, expected := playScenario(t, model, played, 1)
	expectSameInterruptions(t, actual, expected, time.Second)
}

func TestReportOfAStormEqualsThePlantsTrace(t *testing.T) {
	for seed := uint64(1); seed <= *stormCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f, actual, expected := playStorm(t, seed)
			f.expectPlansInOneTimeline()
			expectSameInterruptions(t, actual, expected, 2*time.Second)
			expectSimilarIncidents(t, actual, expected)
		})
	}
}

// playStorm is playScenario for 30 faults in a minute on 24 feeders.
func playStorm(t *testing.T, seed uint64) (f fixture, actual, expected *report.Report) {
	network, err := generate.Network(generate.NetworkOptions{FeederCount: 24, SwitchCount: 192, Seed: seed})
	check(t, err)
	model, err := network.Build()
	check(t, err)
	options := generate.DefaultStormOptions()
	options.Seed, options.FaultCount, options.BurstFaultCount, options.Duration, options.RepairShare, options.QueriesPerS = seed, 30, 0, time.Minute, 1, 1
	played, err := generate.Storm(model, options)
	check(t, err)
	return playScenario(t, model, played, seed)
}
