package history

import (
	"fmt"
	"math"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// One outage ends before the step at 20 s, one spans it, one begins after it, and one is still open at the end.
func TestClockStepChangesNoDuration(t *testing.T) {
	const faults = `{"at_s": 8, "type": "fault", "bus": "f1"}, {"at_s": 30, "type": "repair", "bus": "f1"},
		{"at_s": 40, "type": "fault", "bus": "g3"}`
	cases := map[string]string{
		"a suspend, which is no step": `{"at_s": 16, "type": "replica_pause", "clock_stopped": true, "replicas": [0, 1, 2], "for_s": 8}`,
	}
	for _, jumpS := range []int{3600, -3600, 30} {
		step := fmt.Sprintf(`{"at_s": 20, "type": "clock_skew", "jump_s": %d, "replicas": `, jumpS)
		cases[fmt.Sprint("all replicas by ", jumpS)] = step + `[0, 1, 2]}`
		cases[fmt.Sprint("there and back by ", jumpS)] = step + `[0, 1, 2], "for_s": 15}`
		cases[fmt.Sprint("a new leader by ", jumpS)] = step + `["follower", "follower"]},
			{"at_s": 22, "type": "replica_kill", "replicas": ["leader"]}`
		cases[fmt.Sprint("while all are down by ", jumpS)] = step + `[0, 1, 2]},
			{"at_s": 17, "type": "replica_kill", "replicas": [0, 1, 2], "for_s": 5}`
	}
	model, err := grid.Parse("network", []byte(twoFeedersText))
	check(t, err)
	for name, events := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			played, err := scenario.Parse("scenario",
				[]byte(`{"format": "fenmark-scenario/1", "duration_s": 50, "events": [`+faults+", "+events+`]}`), model)
			check(t, err)
			f, actual, expected := playScenario(t, model, played, 1)
			expectSameInterruptions(t, actual, expected, time.Second)
			if len(actual.Incidents) != 2 || actual.CAIDI != 0 ||
				math.Abs(actual.CustomerMinutes-expected.CustomerMinutes) > 0.2 {
				t.Errorf(
					"the report has %d incidents, CAIDI %v and %v customer-minutes, expected 2, 0 and %v; the events are %q",
					len(
						actual.Incidents,
					),
					actual.CAIDI,
					actual.CustomerMinutes,
					expected.CustomerMinutes,
					f.listTexts(""),
				)
			}
		})
	}
}

func TestClockStepExpiresNoEvent(t *testing.T) {
	const stepMS = 400 * 24 * 3600_000
	f, nowMS := createRecorder(t, 0), time.Now().UnixMilli()
	f.Retention = 24 * time.Hour
	f.applyEntries([]*statepb.Entry{newWriteEntry("ann", nowMS-stepMS), {WallMs: nowMS, ClockStepMs: stepMS}}, 0)
	check(t, f.pruneEvents())
	if texts := f.listTexts(WritesTopic); len(texts) != 1 {
		t.Errorf("the audit log is %q, expected the write from before the step", texts)
	}
}

func TestClockOfTheLogReplacesALocalOneThatDiffers(t *testing.T) {
	f := createRecorder(t, 0)
	f.applyEntries([]*statepb.Entry{newWriteEntry("ann", originMS)}, 0)
	if elapsed := f.ReadClock().Sub(time.UnixMilli(originMS)); elapsed < 0 || elapsed > time.Hour {
		t.Errorf("the clock reads %v after the last entry, expected the time since that entry was observed", elapsed)
	}
}
