package truth

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// buildRun returns two feeders of one segment each, and a scenario of 60 s with events.
func buildRun(t *testing.T, events string) (*grid.Model, *scenario.Scenario) {
	t.Helper()
	model, err := (&grid.Network{
		Sources: []grid.SourceRecord{{ID: "t", Bus: "a0", KV: 10}}, Feeders: []grid.FeederRecord{{ID: "a", Breaker: "cbA"}, {ID: "b", Breaker: "cbB"}},
		Buses:    []grid.BusRecord{{ID: "a0"}, {ID: "a1"}, {ID: "b1"}},
		Switches: []grid.SwitchRecord{{ID: "cbA", Kind: "breaker", From: "a0", To: "a1"}, {ID: "cbB", Kind: "breaker", From: "a0", To: "b1"}},
	}).Build()
	if err != nil {
		t.Fatal(err)
	}
	played, err := scenario.Parse("scenario", fmt.Appendf(nil, `{"format": "fenmark-scenario/1", "duration_s": 60, "events": [%s]}`, events), model)
	if err != nil {
		t.Fatal(err)
	}
	return model, played
}

func moveBreakerByHand(at time.Duration, position trace.Position) trace.Record {
	return trace.Record{T: at, Type: trace.TypeSwitch, Switch: "cbA", Position: position, Cause: trace.CauseManual}
}

func TestHoldEndsOnlyWithReleaseOrSupply(t *testing.T) {
	const released, suspended = statepb.Origin_ORIGIN_RELEASED, statepb.Origin_ORIGIN_HOLD_SUSPENDED
	const release, kill = `{"at_s": 3, "type": "operator", "action": "release_hold", "bus": %q}`, `{"at_s": 3, "type": "replica_kill", "replicas": [0], "disk": %q}`
	answerAt := func(at time.Duration) []trace.Record {
		return []trace.Record{{T: at, SentT: at, Type: trace.TypeOperator}}
	}
	failure := []trace.Record{{T: 3 * time.Second, Type: trace.TypeFailureStart, Replicas: []int{0}}}
	for _, test := range []struct {
		name, event             string
		records                 []trace.Record
		origin                  statepb.Origin
		isUnproved, isViolation bool
	}{
		{name: "release", origin: released, event: fmt.Sprintf(release, "a1"), records: answerAt(40 * time.Second)},
		{name: "release that nobody sent", origin: released, isViolation: true},
		{name: "release of another segment", origin: released, event: fmt.Sprintf(release, "b1"), records: answerAt(40 * time.Second), isViolation: true},
		{name: "release long before", origin: released, event: fmt.Sprintf(release, "a1"), records: answerAt(3 * time.Second), isViolation: true},
		{name: "supply", records: []trace.Record{moveBreakerByHand(3*time.Second, trace.Closed), moveBreakerByHand(4*time.Second, trace.Open)}},
		{name: "inference", isViolation: true},
		{name: "election after a lost disk", isUnproved: true, event: fmt.Sprintf(kill, "old"), records: failure},
		{name: "election with every disk intact", isUnproved: true, event: fmt.Sprintf(kill, "kept"), records: failure, isViolation: true},
		{name: "suspension with no controller in contact", origin: suspended, event: `{"at_s": 3, "type": "radio_down", "switches": ["cbA"]}`, records: failure},
		{name: "suspension with a controller in contact", origin: suspended, isViolation: true},
	} {
		model, played := buildRun(t, test.event)
		draft, segment := state.NewDraft(state.New(model, 0), nil), model.GetSegmentOfBus("a1")
		c := comparison{NewMonitor(model), &term.Term{Config: term.Config{Committed: draft.State}, Model: model, Draft: draft}}
		opened := moveBreakerByHand(time.Second, trace.Open)
		c.ObserveRecord(opened)
		draft.UpdateSegment(segment, func(record *statepb.Segment) { record.Dead, record.Held, record.HeldMs = true, true, 1 })
		c.checkHold(segment)
		for _, record := range test.records {
			c.ObserveRecord(record)
		}
		endHold(draft, segment, func(record *statepb.Segment) {
			record.Dead, record.Held, record.Origin = test.origin != suspended, false, test.origin
		})
		c.now, c.leader.Number, c.leader.UnprovedElection = 40*time.Second, 2, test.isUnproved
		c.checkHold(segment)
		records := trace.Merge(test.records, []trace.Record{opened, {T: time.Minute, Type: trace.TypeEnd}})
		if err := c.Check(&audit.Summary{}, audit.NewEvidence(model, played, records)); (err != nil) != test.isViolation {
			t.Errorf("a hold that ends by %s gives the error %v", test.name, err)
		}
	}
}

func TestRepairReportEndsOnlyTheHoldOfATrippedLateralBehindAnOpenMark(t *testing.T) {
	for name, test := range map[string]struct {
		cause                                 trace.Cause
		isMarkedOpen, isReported, isViolation bool
	}{
		"blown":            {trace.CauseProtection, true, true, false},
		"pulled":           {trace.CauseManual, true, true, true},
		"recorded closed":  {trace.CauseProtection, false, true, true},
		"no report at all": {trace.CauseProtection, true, false, true},
	} {
		model := buildLateralModel(t)
		draft, segment := state.NewDraft(state.New(model, 0), nil), model.GetSegmentOfBus("x")
		leader := &term.Term{Config: term.Config{Committed: draft.State}, Model: model, Draft: draft}
		leader.Tools = &term.Tools{Walker: topology.NewWalker(model)}
		c := comparison{NewMonitor(model), leader}
		records := []trace.Record{
			{T: time.Second, Type: trace.TypeSwitch, Switch: "fuse", Position: trace.Open, Cause: test.cause},
		}
		c.ObserveRecord(records[0])
		draft.UpdateSwitch(model.SwitchByID["fuse"], func(r *statepb.Switch) { r.Closed = !test.isMarkedOpen })
		draft.UpdateSegment(segment, func(r *statepb.Segment) { r.Dead, r.Held, r.HeldMs = true, true, 1 })
		c.checkHold(segment)
		endHold(draft, segment, func(r *statepb.Segment) { r.Held, r.RepairedMs = false, 2 })
		c.now = 40 * time.Second
		c.checkHold(segment)
		if test.isReported {
			records = append(records, trace.Record{T: c.now, SentT: c.now, Type: trace.TypeRepairReported, Bus: "x"})
		}
		played := scenario.Default()
		played.DurationS = 60
		evidence := audit.NewEvidence(model, played, append(records, trace.Record{T: time.Minute, Type: trace.TypeEnd}))
		if err := c.Check(&audit.Summary{}, evidence); (err != nil) != test.isViolation {
			t.Errorf("%s: the error is %v, expected one: %t", name, err, test.isViolation)
		}
	}
}

func TestHoldOfALateralEndsWithANewOutageOnlyAfterAClosedMark(t *testing.T) {
	const mark = `{"at_s": 39, "type": "operator", "action": "mark_switch", "switches": ["fuse"], "mode": "closed"}`
	for name, test := range map[string]struct{ isMarkedClosed, isNewOutage, isViolation bool }{
		"mark and new outage": {true, true, false},
		"mark alone":          {true, false, true},
		"new outage alone":    {false, true, true},
	} {
		model := buildLateralModel(t)
		draft, segment := state.NewDraft(state.New(model, 0), nil), model.GetSegmentOfBus("x")
		leader := &term.Term{Config: term.Config{Committed: draft.State}, Model: model, Draft: draft}
		c := comparison{NewMonitor(model), leader}
		records := []trace.Record{
			{T: time.Second, Type: trace.TypeSwitch, Switch: "fuse", Position: trace.Open, Cause: trace.CauseManual},
			{T: 2 * time.Second, SentT: 2 * time.Second, Type: trace.TypeOperator},
		}
		c.ObserveRecord(records[0])
		draft.UpdateSegment(segment, func(r *statepb.Segment) { r.Dead, r.Held, r.HeldMs = true, true, 1 })
		c.checkHold(segment)
		endHold(draft, segment, func(r *statepb.Segment) {
			if r.Held = false; test.isNewOutage {
				r.DeadSinceWallMs++
			}
		})
		c.now = 40 * time.Second
		c.checkHold(segment)
		events := strings.NewReplacer("39", "2", "closed", "open").Replace(mark)
		if test.isMarkedClosed {
			events += ", " + mark
			records = append(records, trace.Record{T: c.now, SentT: 39 * time.Second, Type: trace.TypeOperator, Event: 1})
		}
		played, err := scenario.Parse("scenario",
			fmt.Appendf(nil, `{"format": "fenmark-scenario/1", "duration_s": 60, "events": [%s]}`, events), model)
		if err != nil {
			t.Fatal(err)
		}
		evidence := audit.NewEvidence(model, played, append(records, trace.Record{T: time.Minute, Type: trace.TypeEnd}))
		if err := c.Check(&audit.Summary{}, evidence); (err != nil) != test.isViolation {
			t.Errorf("%s: the error is %v, expected one: %t", name, err, test.isViolation)
		}
	}
}

func TestLateCommitExemptsAHoldOnlyAfterAnEarlierOutage(t *testing.T) {
	for steps, isViolation := range map[string]bool{
		"open draft close trip commit": false,
		"open close draft trip commit": false,
		"open draft commit":            true,
		"open close trip draft commit": true,
		"draft open commit":            true,
		"draft trip draft commit":      true,
		"draft trip commit":            true,
		"draft command commit":         true,
	} {
		model, played := buildRun(t, "")
		draft, committed, segment := state.NewDraft(state.New(model, 0), nil), state.NewDraft(state.New(model, 0), nil),
			model.GetSegmentOfBus("a1")
		c := comparison{NewMonitor(model), &term.Term{Config: term.Config{Committed: committed.State}, Model: model, Draft: draft}}
		var records []trace.Record
		for index, step := range strings.Fields(steps) {
			c.now = time.Duration(index+1) * time.Second
			switch step {
			case "draft":
				draft.UpdateSegment(segment, func(record *statepb.Segment) { record.Dead, record.Held, record.HeldMs = true, true, uint64(index+1) })
			case "commit":
				c.now += 30 * time.Second // Every report is due.
				committed.UpdateSegment(segment, func(record *statepb.Segment) {
					record.Dead, record.Held, record.HeldMs = true, true, draft.Segment(segment).HeldMs
				})
			default:
				record := moveBreakerByHand(c.now, trace.PositionOf(step == "close"))
				if step == "trip" {
					record.Cause = trace.CauseProtection
				}
				if step == "command" {
					record.Cause = trace.CauseCommand
				}
				records = append(records, record)
				c.ObserveRecord(record)
			}
			c.checkHold(segment)
		}
		endHold(committed, segment, func(record *statepb.Segment) { record.Held = false })
		c.now = 40 * time.Second
		c.checkHold(segment)
		records = append(records, trace.Record{T: time.Minute, Type: trace.TypeEnd})
		if err := c.Check(&audit.Summary{}, audit.NewEvidence(model, played, records)); (err != nil) != isViolation {
			t.Errorf("a hold that ends after %q gives the error %v, isViolation is %t", steps, err, isViolation)
		}
	}
}

// endHold applies update with a proof that the draft accepts, so that only the monitor can reject the end of the hold.
func endHold(draft *state.Draft, segment grid.SegmentIndex, update func(*statepb.Segment)) {
	proof := state.Proof{Kind: state.HoldRelease, Segment: segment, LogTimeMS: draft.Segment(segment).HeldMs}
	draft.LowerVerdict(segment, []state.Proof{proof}, update)
}
