// Package answers compares what operators are told with the trace of a simulated plant: the storm report, the effects
// that writes print, and the alarms. It derives all three from the committed log, with the product's own code.
package answers

import (
	"fmt"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/history"
	"fenmark.example/fenmark/internal/report"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/sim/virtual"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// Run is a finished simulation, and its audit.
type Run struct {
	Model    *grid.Model
	Scenario *scenario.Scenario
	Records  []trace.Record
	Log      virtual.CommittedLog
	Summary  *audit.Summary
	Evidence audit.Evidence
}

// Result is the outcome of Check.
type Result struct {
	// Falsehoods describes each statement that the trace refutes.
	Falsehoods []string
	// Report is the product's report of the whole run, and TraceReport that of the plant.
	Report, TraceReport *report.Report
	// Events is the product's history.
	Events []*fenmarkv1.Event
	// UnlistedRepairCount is the number of repaired trunk faults for which Report has no faulted segment, shown or not.
	UnlistedRepairCount int
	// ComparedCounts holds the number of statements that were compared, by kind.
	ComparedCounts map[string]uint64
}

// checker holds the state of one Check.
type checker struct {
	*plant
	Result
	// isRecorded holds the texts in Falsehoods, without their times.
	isRecorded map[string]bool
	// writeTimes holds the time of each write that may end a hold, ascending.
	writeTimes []time.Duration
	// heldClaims wait for the rest of the log.
	heldClaims []heldClaim
}

// Check replays the log of run, which needs virtual.Options.RecordsLog.
func Check(run Run) *Result {
	c := &checker{plant: newPlant(run), isRecorded: map[string]bool{}}
	c.ComparedCounts = map[string]uint64{}
	replay, entries := history.NewReplay(run.Model), run.Log.Entries
	var current *state.State
	var nextAlarmsAt time.Duration
	for index, committed := range entries {
		entry := &statepb.Entry{}
		if len(committed.Data) > 0 {
			var err error
			if entry, err = state.Decode(committed.Data); err != nil {
				c.addFalsehood(committed.AppliedAt, "log entry %d cannot be decoded: %v", committed.Index, err)
				return &c.Result
			}
		}
		if current != nil && entry.Model == nil {
			c.checkEffects(current, entry, committed.AppliedAt)
		}
		var isDerived bool
		if current, isDerived = replay.ApplyEntry(committed.Model, committed.Index, committed.Data); !isDerived {
			c.addFalsehood(committed.AppliedAt, "the events of log entry %d cannot be derived", committed.Index)
		}
		isLast := index == len(entries)-1
		if at := committed.AppliedAt; isLast || at >= nextAlarmsAt && entries[index+1].AppliedAt-at >= minVisibleTime {
			c.checkAlarms(current, at, time.UnixMilli(entry.WallMs))
			nextAlarmsAt = at + c.getAlarmInterval()
		}
		if isLast {
			c.checkAlarms(current, c.end, run.Log.WallOrigin.Add(c.end))
		}
	}
	c.checkHeldClaims()
	c.Events, c.Report = replay.Events, replay.BuildReport(run.Log.WallOrigin, run.Log.WallOrigin.Add(c.end))
	c.TraceReport = report.Build(c.input)
	c.checkReport()
	return &c.Result
}

// addFalsehood records only the first occurrence of a text.
func (c *checker) addFalsehood(at time.Duration, format string, arguments ...any) {
	if text := fmt.Sprintf(format, arguments...); !c.isRecorded[text] {
		c.isRecorded[text], c.Falsehoods = true, append(c.Falsehoods, fmt.Sprintf("at %.3f s: %s", at.Seconds(), text))
	}
}

// GetMinutesError returns the error of the report's customer-minutes, as a share of the trace's.
func (r *Result) GetMinutesError() float64 {
	if r.TraceReport.CustomerMinutes == 0 {
		return 0
	}
	return r.Report.CustomerMinutes/r.TraceReport.CustomerMinutes - 1
}
