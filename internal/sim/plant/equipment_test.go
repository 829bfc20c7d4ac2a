package plant

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/schedule"
	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/input"
)

// s1 -cb1- a1 -rec- a2 -sw- a3 -tie- b1 -cb2- s2, with a2 -fuse- x1 -fuse2- x2, and s1 -cb3- c1.
// Nothing tests the line.
const equipmentNetwork = `{"format": "fenmark-network/1",
 "sources": [{"id": "t1", "bus": "s1", "kv": 10}, {"id": "t2", "bus": "s2", "kv": 10}],
 "feeders": [{"id": "f1", "breaker": "cb1"}, {"id": "f2", "breaker": "cb2"}, {"id": "f3", "breaker": "cb3"}],
 "buses": [{"id": "s1"}, {"id": "s2"}, {"id": "a1"}, {"id": "a2"}, {"id": "a3"}, {"id": "x1"}, {"id": "x2"},
  {"id": "b1"}, {"id": "c1", "kw": 1732.0508}],
 "switches": [{"id": "cb1", "kind": "breaker", "from": "s1", "to": "a1", "line_test": false},
  {"id": "rec", "kind": "recloser", "from": "a1", "to": "a2", "line_test": false},
  {"id": "sw", "from": "a2", "to": "a3", "line_test": false},
  {"id": "fuse", "kind": "fuse", "from": "a2", "to": "x1"}, {"id": "fuse2", "kind": "fuse", "from": "x1", "to": "x2"},
  {"id": "cb2", "kind": "breaker", "from": "s2", "to": "b1", "line_test": false},
  {"id": "tie", "from": "b1", "to": "a3", "normally_open": true, "line_test": false},
  {"id": "cb3", "kind": "breaker", "from": "s1", "to": "c1", "line_test": false}]}`

var scriptRequests = map[string]switchio.Request{
	"open":    {Cause: switchio.CauseCommand},
	"isolate": {Cause: switchio.CauseGrant, OnlyIfDead: true},
	"close":   {Cause: switchio.CauseCommand, Close: true},
	"block":   {WritesBlock: true, RecloseBlocked: true},
	"unblock": {WritesBlock: true},
}

// TestScripts plays each case of testdata/*.txt on equipmentNetwork, for 1,000 s. A case's lines are:
//
//	# TITLE
//	with SWITCH FIELDS      sets JSON fields of a switch
//	at SECONDS event FIELDS begins a scenario event
//	at SECONDS VERB SWITCH  sends one of scriptRequests
//	> RECORD                is the next record of the trace, as formatRecord writes it
func TestScripts(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.txt")
	if len(paths) == 0 {
		t.Fatal("testdata holds no script")
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for script := range strings.SplitSeq(strings.TrimSpace(string(content)), "\n\n") {
			lines := strings.Split(script, "\n")
			t.Run(strings.TrimPrefix(lines[0], "# "), func(t *testing.T) {
				f, expected := playScript(t, 1000*time.Second, lines[1:]...)
				var actual []string
				for _, record := range f.trace {
					actual = append(actual, formatRecord(record))
				}
				if !slices.Equal(actual, expected) {
					t.Errorf("%s: records are\n> %s\nexpected\n> %s",
						path, strings.Join(actual, "\n> "), strings.Join(expected, "\n> "))
				}
			})
		}
	}
}

func formatRecord(r trace.Record) string {
	words := []string{fmt.Sprintf("%.2f", r.T.Seconds()), string(r.Type), r.Bus + r.Switch + r.Source}
	words = append(words, string(r.Position), string(r.Cause), string(r.Reason))
	if r.Type == trace.TypeSource || r.Type == trace.TypeBattery || r.Type == trace.TypeRecloseBlock || r.Reclose {
		words = append(words, fmt.Sprint(r.Live || r.Empty || r.Blocked || r.Reclose))
	}
	if r.Cause == trace.CauseGrant && r.CommandT != 0 {
		words = append(words, fmt.Sprintf("since %.2f", r.CommandT.Seconds()))
	}
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

// playScript plays the lines of one case until end, and returns the records that they expect.
func playScript(t *testing.T, end time.Duration, lines ...string) (f *fixture, expected []string) {
	var network grid.Network
	var steps schedule.Queue[func()]
	requireSuccess := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	requireSuccess(json.Unmarshal([]byte(equipmentNetwork), &network))
	for _, line := range lines {
		switch words := strings.SplitN(line, " ", 3); words[0] {
		case ">":
			expected = append(expected, line[2:])
		case "with":
			index := slices.IndexFunc(network.Switches, func(s grid.SwitchRecord) bool { return s.ID == words[1] })
			requireSuccess(input.DecodeJSON(line, []byte("{"+words[2]+"}"), &network.Switches[index]))
		default:
			at, err := time.ParseDuration(words[1] + "s")
			requireSuccess(err)
			verb, argument, _ := strings.Cut(words[2], " ")
			if request, isRequest := scriptRequests[verb]; isRequest {
				request.ID, request.Deadline = uint64(at), schedule.Never
				steps.Push(at, func() { f.plant.Request(at, f.model.SwitchByID[argument], request) })
				continue
			}
			var event scenario.Event
			requireSuccess(input.DecodeJSON(line, []byte(`{"at_s": 0, `+argument+"}"), &event))
			if steps.Push(at, func() { f.plant.BeginEvent(at, &event) }); event.ForS > 0 {
				steps.Push(at+scenario.Seconds(event.ForS), func() { f.plant.EndEvent(f.now, &event) })
			}
		}
	}
	f = newSeededFixture(t, string(network.Marshal()), scenario.Default(), 1)
	for steps.NextDeadline() <= end {
		f.advanceTime(steps.NextDeadline() - f.now)
		step, _ := steps.PopDue(f.now)
		step()
	}
	f.advanceTime(end - f.now)
	return f, expected
}

func TestReclosingIsSensedWithTheContacts(t *testing.T) {
	f, _ := playScript(t, time.Minute, `with rec "reclose_s": [1], "line_test": true`,
		`at 1 event "type": "fault", "bus": "a2", "for_s": 5`, `at 10 close rec`, `at 11 block rec`)
	var states []string
	for _, r := range f.readings["rec"] {
		states = append(states, fmt.Sprint(r.Event.Closed, r.Reclose, r.RecloseBlocked, r.BlockOutcome))
		if r.Event.TestFailed && (r.Event.Epoch != 0 || r.Reclose != switchio.RecloseLockedOut) {
			t.Errorf("the failed test reads %+v, expected no epoch, and the lockout", r)
		}
	}
	expected := []string{
		fmt.Sprint(true, switchio.RecloseIdle, false, switchio.OutcomeNone),
		fmt.Sprint(false, switchio.RecloseInSequence, false, switchio.OutcomeNone),
		fmt.Sprint(false, switchio.RecloseLockedOut, false, switchio.OutcomeNone),
		fmt.Sprint(true, switchio.RecloseIdle, false, switchio.OutcomeNone),
		fmt.Sprint(true, switchio.RecloseIdle, true, switchio.OutcomeDone),
	}
	if states = slices.Compact(states); !slices.Equal(states, expected) {
		t.Errorf("states are %q, expected %q", states, expected)
	}
	if !slices.ContainsFunc(f.readings["rec"], func(r switchio.Reading) bool { return r.Event.TestFailed }) {
		t.Error("no reading shows the failed test")
	}
}

func TestIndicatorKinds(t *testing.T) {
	f, _ := playScript(t, time.Minute, `with rec "indicator": "undirected"`, `with sw "indicator": "none"`,
		`with tie "indicator": "undirected"`,
		`at 0 event "type": "indicator_fail", "switches": ["sw", "tie"], "mode": "false"`,
		`at 1 event "type": "fault", "bus": "a3"`)
	f.expectPassages(map[string]switchio.Direction{
		"cb1": switchio.Forward, "rec": switchio.Undirected, "tie": switchio.Undirected,
	})
}

func TestEmptyBatteryLosesTheEventsAndKeepsTheBlock(t *testing.T) {
	f, _ := playScript(t, 200*time.Second, `with rec "reclose_s": [1], "battery_s": 100`,
		`at 1 block rec`, `at 2 open cb1`)
	before := f.getReading("rec")
	if late := before.BatteryEmptyAt - 102100*time.Millisecond; !before.OnBattery || late.Abs() > time.Millisecond {
		t.Errorf("the reading is %+v, expected a battery that is empty at 102.1 s", before)
	}
	f.readings["rec"] = nil
	f.plant.Attach(f.now, f.model.SwitchByID["rec"])
	f.moveByHand("cb1", scenario.PositionClosed)
	f.advanceTime(time.Minute)
	r := f.readings["rec"][0]
	if r.Cabinet == before.Cabinet || r.Event.Sequence != 0 || r.IsReplay || !r.RecloseBlocked || r.OnBattery {
		t.Errorf("the first reading is %+v, expected a new cabinet with supply, no event, and the block", r)
	}
}

func TestLostSourceIsEnergizedThroughAClosedBreaker(t *testing.T) {
	f, _ := playScript(t, 2*time.Second, `at 1 event "type": "source_loss", "sources": ["t1"]`)
	if live := f.getReading("cb3").Event.Live; live != [2]bool{} {
		t.Errorf("cb3 reads the voltages %v, expected both sides dead", live)
	}
	f.expectPassages(nil)
	f.moveByHand("tie", scenario.PositionClosed)
	f.advanceTime(time.Second)
	f.expectCurrent("cb2", 100)
}
