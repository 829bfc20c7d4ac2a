package audit

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// testNetwork has three feeders of 1,000 kW segments. Feeders A and C share source t1.
//
//	t1 -cbA- a1 -sA1- a2 -sA2- a3 -sA3- a4 ~tieB~ b1 -cbB- t2
//	t1 -cbC- c1 ~tieC~ a4
const testNetwork = `{"format": "fenmark-network/1",
 "sources": [{"id": "t1", "bus": "sub1", "kv": 10, "rating_kva": 50000}, {"id": "t2", "bus": "sub2", "kv": 10, "rating_kva": 40000}],
 "feeders": [{"id": "A", "breaker": "cbA", "rating_kva": 9000}, {"id": "B", "breaker": "cbB", "rating_kva": 8000}, {"id": "C", "breaker": "cbC", "rating_kva": 1500}],
 "buses": [{"id": "sub1"}, {"id": "sub2"}, {"id": "a1", "kw": 1000, "customers": 60}, {"id": "a2", "kw": 1000, "customers": 60},
  {"id": "a3", "kw": 1000, "customers": 60}, {"id": "a4", "kw": 1000, "customers": 60}, {"id": "b0"}, {"id": "b1", "kw": 1000}, {"id": "c1", "kw": 1000}],
 "lines": [{"id": "lineB", "from": "b0", "to": "b1", "r_ohm": 0.001, "x_ohm": 0, "rating_a": 900}],
 "switches": [{"id": "cbA", "kind": "breaker", "from": "sub1", "to": "a1"}, {"id": "cbB", "kind": "breaker", "from": "sub2", "to": "b0"},
  {"id": "cbC", "kind": "breaker", "from": "sub1", "to": "c1"},
  {"id": "sA1", "from": "a1", "to": "a2"}, {"id": "sA2", "from": "a2", "to": "a3"}, {"id": "sA3", "from": "a3", "to": "a4"},
  {"id": "tieB", "from": "a4", "to": "b1", "normally_open": true, "rating_a": 800}, {"id": "tieC", "from": "c1", "to": "a4", "normally_open": true}]}`

// isolation is a fault on a2 that the controllers isolate.
const isolation = `
10 fault a2
10.1 trip cbA
10.3 grant sA1
10.4 grant sA2
`

// restoration follows isolation, and restores every healthy segment.
const restoration = isolation + `
10.9 close cbA
11.1 close tieB
`

// story is a run written as a script, one record a line. See parseLine.
type story struct {
	// network lists replacements in testNetwork, in pairs.
	network []string
	// settings and events are JSON members of the scenario, and elements of its events.
	settings, events string
	script           string
}

func (s story) build(t testing.TB) (*grid.Model, *scenario.Scenario, []trace.Record) {
	t.Helper()
	model, err := grid.Parse("network", []byte(strings.NewReplacer(s.network...).Replace(testNetwork)))
	if err != nil {
		t.Fatal(err)
	}
	parsed, err := scenario.Parse("scenario", fmt.Appendf(nil, `{"format": "fenmark-scenario/1", "duration_s": 2000, "events": [%s], %s}`, s.events, s.settings), model)
	if err != nil {
		t.Fatal(err)
	}
	script := s.script
	if !strings.Contains(script, " end") {
		script += "\n100 end"
	}
	var records []trace.Record
	for line := range strings.Lines(script) {
		if words := strings.Fields(line); len(words) > 0 {
			records = append(records, parseLine(t, len(records)+1, words)...)
		}
	}
	for i, record := range records {
		if record.Type == trace.TypeOperator {
			records[i].SentT = scenario.Seconds(parsed.Events[record.Event].AtS)
		}
	}
	return model, parsed, trace.Merge(records)
}

// audit also compares the summary with that of an audit without pathCache, and the violations with those of an audit
// with the bounded evaluations of a widespread loss.
func (s story) audit(t testing.TB) *Summary {
	t.Helper()
	model, parsed, records := s.build(t)
	summary := Check(model, parsed, records)
	if validateRecords(model, parsed, records).Err() == nil {
		uncached := newRunData(model, parsed, records, &Summary{Violations: []Violation{}})
		uncached.skipsPathCache = true
		if expected := checkRun(uncached); !reflect.DeepEqual(summary, expected) {
			t.Errorf("summary = %+v, expected %+v as without the cache", summary, expected)
		}
		bounded := newRunData(model, parsed, records, &Summary{Violations: []Violation{}})
		bounded.isWidespreadLoss = true
		if actual := checkRun(bounded).Violations; !slices.EqualFunc(actual, summary.Violations, isSameViolation) {
			t.Errorf("violations with bounded evaluations = %v, expected %v", actual, summary.Violations)
		}
	}
	return summary
}

// isSameViolation ignores which of its feasible paths a late restoration names.
func isSameViolation(a, b Violation) bool {
	const pathPrefix = "(last feasible path:"
	a.Message, _, _ = strings.Cut(a.Message, pathPrefix)
	b.Message, _, _ = strings.Cut(b.Message, pathPrefix)
	return reflect.DeepEqual(a, b)
}

// parseLine reads "TIME VERB ARGUMENTS" with options as KEY=VALUE. An open or
// close with no plan option gets a one-step plan that is seen as applied.
func parseLine(t testing.TB, serial int, words []string) []trace.Record {
	parseNumber := func(text string) float64 {
		value, err := strconv.ParseFloat(text, 64)
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
	record := trace.Record{T: scenario.Seconds(parseNumber(words[0])), Epoch: uint64(serial), Plan: "auto" + strconv.Itoa(serial)}
	record.CommandT, record.SentT = record.T-scenario.Milliseconds(400), record.T-scenario.Milliseconds(10)
	var arguments []string
	var positions []trace.SwitchPosition
	for _, word := range words[2:] {
		switch key, value, isOption := strings.Cut(word, "="); {
		case word == "probe":
			record.Probe = true
		case word == "live_line":
			record.LiveLine = true
		case word == "dead":
			record.Dead = true
		case word == "refused":
			record.Refused = true
		case !isOption:
			arguments = append(arguments, word)
		case key == "epoch":
			record.Epoch = uint64(parseNumber(value))
		case key == "command_t":
			record.CommandT = scenario.Seconds(parseNumber(value))
		case key == "plan":
			record.Plan = value
		case key == "purpose":
			record.Purpose = value
		case key == "id":
			record.ID = value
		case key == "version":
			record.Version = uint64(parseNumber(value))
		case key == "replica":
			record.Replica = int(parseNumber(value))
		default:
			positions = append(positions, trace.SwitchPosition{Switch: key, Position: trace.Position(value)})
		}
	}
	move := func(position trace.Position, cause trace.Cause) {
		record.Type, record.Switch, record.Position, record.Cause = trace.TypeSwitch, arguments[0], position, cause
	}
	switch verb := words[1]; verb {
	case "trip":
		move(trace.Open, trace.CauseProtection)
	case "grant":
		move(trace.Open, trace.CauseGrant)
	case "reclose":
		move(trace.Closed, trace.CauseReclose)
	case "reclose_test_failed":
		return []trace.Record{{T: record.T, Type: trace.TypeLineTestFailed, Switch: arguments[0], Reclose: true}}
	case "source_lost", "source_live":
		record.Type, record.Source, record.Live = trace.TypeSource, arguments[0], verb == "source_live"
	case "battery_empty", "battery_full":
		record.Type, record.Switch, record.Empty = trace.TypeBattery, arguments[0], verb == "battery_empty"
	case "block", "unblock":
		record.Type, record.Switch, record.Blocked = trace.TypeRecloseBlock, arguments[0], verb == "block"
	case "order":
		record.Type, record.Bus, record.State = trace.TypeOrder, arguments[0], trace.PlanState(arguments[1])
	case "report_delayed":
		record.Type, record.Switch = trace.TypeReportDelayed, arguments[0]
		record.Delay = scenario.Seconds(parseNumber(arguments[1]))
	case "lockout":
		record.Type, record.Switch = trace.TypeLockout, arguments[0]
		if len(arguments) > 1 {
			record.Cause = trace.Cause(arguments[1])
		}
	case "grant_close":
		move(trace.Closed, trace.CauseGrant)
	case "manual":
		move(trace.Position(arguments[1]), trace.CauseManual)
	case "open", "close":
		move(trace.PositionOf(verb == "close"), trace.CauseCommand)
		if strings.HasPrefix(record.Plan, "auto") {
			steps := []trace.SwitchPosition{{Switch: record.Switch, Position: record.Position}}
			return []trace.Record{record, {T: record.T, Type: trace.TypePlan, ID: record.Plan, State: trace.PlanApplied, Steps: steps}}
		}
	case "line_test_failed":
		record.Type, record.Switch = trace.TypeLineTestFailed, arguments[0]
	case "close_refused":
		record.Type, record.Switch, record.Reason = trace.TypeCloseRefused, arguments[0], trace.ReasonLive
	case "failure_start", "failure_end", "operator":
		record.Type, record.Event = trace.Type(verb), int(parseNumber(arguments[0]))
		for _, replica := range arguments[1:] {
			record.Replicas = append(record.Replicas, int(parseNumber(replica)))
		}
	case "plan":
		record.Type, record.ID, record.State, record.Steps = trace.TypePlan, arguments[0], trace.PlanState(arguments[1]), positions
	case "query":
		record.Type, record.Switches = trace.TypeQuery, positions
	case "reports", "processes":
		record.Type, record.Count = trace.Type(verb), int(parseNumber(arguments[0]))
	case "attested":
		record.Type, record.Bus = trace.TypeAttested, arguments[0]
	case "patrol":
		record.Type, record.Bus = trace.TypeRepairReported, arguments[0]
	case "end":
		record.Type = trace.TypeEnd
	default:
		record.Type, record.Bus, record.SentT = trace.Type(verb), arguments[0], 0
	}
	return []trace.Record{record}
}

// promiseCase expects a violation whose message contains message, or none of the kind if message is empty.
type promiseCase struct {
	name    string
	message string
	story
}

func runPromiseCases(t *testing.T, kind Kind, cases []promiseCase) {
	t.Helper()
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			violations, found := c.audit(t).Violations, false
			for _, v := range violations {
				if v.Kind == InvalidTrace || (v.Kind == kind && c.message == "") {
					t.Errorf("unexpected violation: %v", v)
				}
				found = found || (v.Kind == kind && strings.Contains(v.Message, c.message))
			}
			if c.message != "" && !found {
				t.Errorf("expected a %s violation that contains %q, got %v", kind, c.message, violations)
			}
		})
	}
}

func expectNear(t *testing.T, name string, actual, expected float64) {
	t.Helper()
	if math.Abs(actual-expected) > 1e-6 {
		t.Errorf("%s = %v, expected %v", name, actual, expected)
	}
}

// makeEvent returns a scenario event at time 0; the script's failure records give its real times.
func makeEvent(eventType, fields string) string {
	return fmt.Sprintf(`{"at_s": 0, "type": %q, %s}`, eventType, fields)
}

func killReplicas(disk string) string {
	return makeEvent("replica_kill", `"replicas": ["leader"], "disk": "`+disk+`"`)
}

func failSwitch(eventType, id string) string { return makeEvent(eventType, `"switches": ["`+id+`"]`) }

func failIndicator(id, mode string) string {
	return makeEvent("indicator_fail", `"switches": ["`+id+`"], "mode": "`+mode+`"`)
}

func limitFeederB(kva int) []string {
	return []string{`"rating_kva": 8000`, `"rating_kva": ` + strconv.Itoa(kva)}
}

// makeOperation returns an operator event. fields begins with the value of its action.
func makeOperation(atS float64, fields string) string {
	return fmt.Sprintf(`{"at_s": %g, "type": "operator", "action": %s}`, atS, fields)
}
