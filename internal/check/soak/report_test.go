package soak

import (
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

const storyNetwork = `{"format": "fenmark-network/1", "name": "story",
 "sources": [{"id": "t1", "bus": "sub", "kv": 12.47}], "feeders": [{"id": "f1", "breaker": "cb"}],
 "buses": [{"id": "sub"}, {"id": "b1", "kw": 100}, {"id": "b2", "kw": 100}],
 "switches": [{"id": "cb", "kind": "breaker", "from": "sub", "to": "b1"}, {"id": "s1", "from": "b1", "to": "b2"}]}`

// story is a correct recording. Call number n is sent at n seconds, and takes 0.1 s.
type story struct {
	Recording
	byName map[string]*Call
}

func (s *story) addCall(name, caller string, request Request, outcome Outcome, version, id uint64, tags ...ListedTag) {
	sent := time.Duration(len(s.Calls)+1) * time.Second
	s.byName[name] = &Call{
		Caller: caller, Sent: sent, Returned: sent + 100*time.Millisecond, Request: request, Outcome: outcome, Version: version, ID: id, Tags: tags,
	}
	s.Calls = append(s.Calls, s.byName[name])
}

func buildStory(t *testing.T) *story {
	t.Helper()
	model, err := grid.Parse("story", []byte(storyNetwork))
	if err != nil {
		t.Fatal(err)
	}
	s := &story{Recording{Model: model, Scenario: scenario.Default()}, map[string]*Call{}}
	s.Scenario.DurationS, s.Scenario.QueriesPerS = 30, 0
	end := s.Scenario.Duration()
	sweep := []trace.SwitchPosition{{Switch: "cb", Position: trace.Closed}, {Switch: "s1", Position: trace.Closed}}
	s.Records = []trace.Record{{T: end, Type: trace.TypeQuery, SentT: end, Version: 23, Switches: sweep}, {T: end, Type: trace.TypeEnd}}
	list := Request{Method: ListTags}
	placeBus, placeSwitch := Request{Method: PlaceTag, Key: "a", Tag: "a", Bus: "b2"}, Request{Method: PlaceTag, Key: "b", Tag: "b", Switch: "cb"}
	busTag, switchTag := ListedTag{"a", 1, "ann", "b2", "", true}, ListedTag{"b", 2, "bob", "", "cb", true}
	s.addCall("early list", "bob", list, Accepted, 9, 0)
	s.addCall("timed-out placement", "ann", placeBus, Unknown, 0, 0)
	s.addCall("placement", "ann", placeBus, Accepted, 10, 1)
	s.addCall("abandoned placement", "bob", placeSwitch, Unknown, 0, 0)
	s.addCall("first list", "bob", list, Accepted, 12, 0, busTag)
	s.addCall("second list", "ann", list, Accepted, 14, 0, busTag, switchTag)
	s.addCall("foreign release", "bob", Request{Method: ReleaseTag, Key: "c", Tag: "a", TagID: 1, Override: true}, Forbidden, 0, 0)
	s.addCall("mode", "bob", Request{Method: SetMode, Key: "d", Setting: Setting{Value: valueAutomatic}}, Accepted, 16, 0)
	s.addCall("third list", "ann", list, Accepted, 17, 0, busTag, switchTag)
	s.addCall("release", "ann", Request{Method: ReleaseTag, Key: "e", Tag: "a", TagID: 1}, Accepted, 20, 0)
	s.addCall("repeated placement", "ann", placeBus, Accepted, 10, 1)
	s.addCall("dry run", "ann", Request{Method: PlaceTag, Key: "f", Tag: "f", Bus: "b1", DryRun: true}, Accepted, 0, 0)
	s.addCall("last list", "bob", list, Accepted, 23, 0, switchTag)
	s.addCall("reused key", "ann", Request{Method: SetMode, Key: "a", ReusesKey: true}, Invalid, 0, 0)
	s.addCall("settings", "ann", Request{Method: GetSettings}, Accepted, 23, 0)
	events := []StreamedEvent{{10, 0, 1, "ann", "a"}, {10, 1, 2, "", ""}, {13, 0, 3, "bob", "b"}, {16, 0, 4, "bob", "d"}, {20, 0, 5, "ann", "e"}}
	for replica := range s.Scenario.Replicas {
		s.Batches = append(s.Batches, &EventBatch{Replica: replica, IsReplay: true, Through: 23, Events: slices.Clone(events)})
	}
	s.Batches = append(s.Batches, &EventBatch{Through: 12, Events: events[:2]}, &EventBatch{Replica: 1, After: 12, GapEnd: 14, Through: 23, Events: events[3:]})
	return s
}

func (s *story) addMove(atS float64, switchID string, position trace.Position) {
	at := scenario.Seconds(atS)
	s.Records = append(s.Records, trace.Record{
		T: at, Type: trace.TypeSwitch, Switch: switchID, Position: position, Cause: trace.CauseCommand, Epoch: uint64(at), Plan: "1", CommandT: at,
	})
}

func TestCorrectHistoryPasses(t *testing.T) {
	report, _ := buildStory(t).Check()
	if report.HasViolations() || report.ConfirmedTags != 2 {
		t.Fatalf("got %d confirmed tags, and violations %v and %v; expected 2 and none", report.ConfirmedTags, report.Violations, report.Audit.Violations)
	}
}

func TestCorrectUnacknowledgedListPasses(t *testing.T) {
	s := buildStory(t)
	s.byName["third list"].markUnacknowledged()
	if report, _ := s.Check(); report.HasViolations() {
		t.Errorf("violations are %v and %v, expected none", report.Violations, report.Audit.Violations)
	}
}

func TestDoctoredHistoryFails(t *testing.T) {
	appendTag := func(name string, tag ListedTag) func(*story) {
		return func(s *story) { s.byName[name].Tags = append(s.byName[name].Tags, tag) }
	}
	insertEvent := func(event StreamedEvent) func(*story) {
		return func(s *story) { s.Batches[0].Events = append(s.Batches[0].Events, event) }
	}
	cases := []struct {
		name     string
		doctor   func(*story)
		expected []Kind
	}{
		{"confirmed tag vanishes", func(s *story) { s.byName["third list"].Tags = s.byName["third list"].Tags[1:] }, []Kind{TagLost, NotLinearizable, NotSnapshot}},
		{"unacknowledged list lacks a confirmed tag", func(s *story) {
			s.byName["third list"].Tags = nil
			s.byName["third list"].markUnacknowledged()
		}, []Kind{TagLost}},
		{"tag of unknown outcome vanishes", func(s *story) { s.byName["last list"].Tags = nil }, []Kind{TagLost, NotLinearizable, NotSnapshot}},
		{"stale list misses a placement", func(s *story) { s.byName["first list"].Tags, s.byName["first list"].Version = nil, 9 }, []Kind{NotLinearizable, VersionOrder}},
		{"released tag returns", appendTag("last list", ListedTag{"a", 1, "ann", "b2", "", true}), []Kind{NotLinearizable, NotSnapshot}},
		{"tag precedes its placement", appendTag("early list", ListedTag{"b", 2, "bob", "", "cb", false}), []Kind{NotLinearizable}},
		{"dry run takes effect", appendTag("last list", ListedTag{"f", 3, "ann", "b1", "", false}), []Kind{NotLinearizable}},
		{"retry places a second tag", appendTag("first list", ListedTag{"a", 7, "ann", "b2", "", false}), []Kind{NotSnapshot}},
		{"refused attempt takes effect", func(s *story) { s.byName["abandoned placement"].Outcome = NotLeader }, []Kind{NotLinearizable}},
		{"confirmation is reversed", func(s *story) { s.byName["third list"].Tags[0].Confirmed = false }, []Kind{NotLinearizable}},
		{"holder changes", func(s *story) { s.byName["third list"].Tags[0].Holder = "bob" }, []Kind{NotLinearizable}},
		{"foreign release is accepted", func(s *story) { s.byName["foreign release"].Outcome = Accepted }, []Kind{NotLinearizable}},
		{"release finds no tag", func(s *story) { s.byName["release"].Outcome = NotFound }, []Kind{NotLinearizable}},
		{"repeat gets a new id", func(s *story) { s.byName["repeated placement"].ID = 9 }, []Kind{NotIdempotent, NotLinearizable}},
		{"write reuses a version", func(s *story) { s.byName["mode"].Version = 14 }, []Kind{VersionOrder}},
		{"valid write is refused", func(s *story) { s.byName["mode"].Outcome = Forbidden }, []Kind{UnexpectedRefusal}},
		{"tagged switch moves", func(s *story) { s.addMove(8, "cb", trace.Open) }, []Kind{TaggedSwitchMoved}},
		{"valid token is rejected", func(s *story) { s.byName["early list"].Outcome = Unauthenticated }, []Kind{UnexpectedRefusal}},
		{"reused key is accepted", func(s *story) { s.byName["reused key"].Outcome = Accepted }, []Kind{NotIdempotent}},
		{"replicas derive different events", func(s *story) { s.Batches[2].Events[1].Checksum++ }, []Kind{EventsDiffer}},
		{"resumed stream loses events", func(s *story) { s.Batches[4].GapEnd = 0 }, []Kind{EventsDiffer}},
		{"resumed stream repeats events", func(s *story) { s.Batches[4].GapEnd, s.Batches[4].Events = 0, s.Batches[0].Events }, []Kind{EventsDiffer}},
		{"gap is never filled", func(s *story) { s.Batches[1].GapEnd = 5 }, []Kind{EventsDiffer}},
		{"replica streams nothing", func(s *story) { s.Batches = slices.Delete(s.Batches, 2, 3) }, []Kind{NoProgress}},
		{"audit log lacks a write", func(s *story) { s.Batches[0].Events = s.Batches[0].Events[:4] }, []Kind{AuditLogWrong}},
		{"audit log names another caller", func(s *story) { s.Batches[0].Events[0].Caller = "bob" }, []Kind{AuditLogWrong}},
		{"audit log holds a write twice", insertEvent(StreamedEvent{21, 0, 6, "bob", "b"}), []Kind{AuditLogWrong}},
		{"audit log holds a refused write", insertEvent(StreamedEvent{21, 0, 6, "bob", "c"}), []Kind{AuditLogWrong}},
		{"final sweep is refused", func(s *story) { s.Records[0].Refused, s.Records[0].Switches = true, nil }, []Kind{FinalStateWrong}},
		{"final position is unknown", func(s *story) { s.Records[0].Switches[0].Position = trace.Unknown }, []Kind{FinalStateWrong}},
		{"cluster never recovers", func(s *story) { s.byName["last list"].Outcome = Unknown }, []Kind{NoProgress}},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			s := buildStory(t)
			c.doctor(s)
			report, _ := s.Check()
			for _, kind := range c.expected {
				if !slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Kind == kind }) {
					t.Errorf("violations are %v, expected one of kind %s", report.Violations, kind)
				}
			}
		})
	}
}

func TestAuditorLimitsConfirmationOfOperatorTags(t *testing.T) {
	s := buildStory(t)
	s.addCall("last tag", "ann", Request{Method: PlaceTag, Key: "g", Tag: "g", Bus: "b1"}, Accepted, 24, 3)
	report, _ := s.Check()
	if !slices.ContainsFunc(report.Audit.Violations, func(v audit.Violation) bool { return v.Kind == audit.TimeLimit }) {
		t.Errorf("violations are %v, expected one for a tag that is never confirmed", report.Audit.Violations)
	}
}

func TestAuditorSeesOperatorTags(t *testing.T) {
	for closeAtS, expected := range map[float64]bool{4.5: false, 8: true, 10.5: false} {
		s := buildStory(t)
		s.addMove(0.5, "s1", trace.Open)
		s.addMove(closeAtS, "s1", trace.Closed)
		report, _ := s.Check()
		if isReported := slices.ContainsFunc(report.Audit.Violations, func(v audit.Violation) bool { return v.Kind == audit.CloseOntoFault }); isReported != expected {
			t.Errorf("a close at %g s gives %v; the tag is confirmed from 5.1 s to 10 s", closeAtS, report.Audit.Violations)
		}
	}
}
