package soak

import (
	"slices"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// policyStory continues the story: the feeder becomes advisory at 16 s, plan 7 is approved
// at 19 s and opens and closes s1, and closing is stopped from 21 s to 23 s.
type policyStory struct {
	*story
	// closeRecord is the plan's close.
	closeRecord *trace.Record
}

// addWrite adds an accepted write whose key is name, and its event.
func (s *story) addWrite(name string, request Request, version uint64) {
	request.Key = name
	s.addCall(name, "ann", request, Accepted, version, 0)
	for _, batch := range slices.Concat(s.Batches[:3], s.Batches[4:]) {
		batch.Through, batch.Events = version+10, append(slices.Clip(batch.Events), StreamedEvent{version, 0, 0, "ann", name})
	}
}

func (s *story) addSettingsRead(name string, version uint64, settings ...Setting) {
	s.addCall(name, "bob", Request{Method: GetSettings}, Accepted, version, 0)
	s.byName[name].Settings = settings
}

func buildPolicyStory(t *testing.T) *policyStory {
	t.Helper()
	s := buildStory(t)
	advisory, stopped := Setting{Scope{Feeder: "f1"}, valueAdvisory}, Setting{Scope{IsClosing: true}, valueStopped}
	steps := []trace.SwitchPosition{{Switch: "s1", Position: trace.Open}, {Switch: "s1", Position: trace.Closed}}
	s.addWrite("advisory", Request{Method: SetMode, Setting: advisory}, 30)
	s.addSettingsRead("lagging read", 29)
	s.addCall("plans", "ann", Request{Method: ListPlans}, Accepted, 33, 0)
	s.byName["plans"].Plans = []ProposedPlan{{7, 32, steps}}
	s.addWrite("approval", Request{Method: DecidePlan, Plan: &ProposedPlan{7, 32, steps}}, 35)
	s.addCall("second approval", "bob", Request{Method: DecidePlan, Key: "h", Plan: &ProposedPlan{7, 32, steps}}, Unsafe, 0, 0)
	s.addWrite("stop", Request{Method: SetClosingStopped, Setting: stopped}, 40)
	s.addSettingsRead("stopped read", 41, advisory, stopped)
	s.addWrite("resume", Request{Method: SetClosingStopped, Setting: Setting{stopped.Scope, valueAutomatic}}, 44)
	disable := Request{Method: SetMode, Key: "i", Setting: Setting{advisory.Scope, valueDisabled}}
	s.addCall("timed-out mode", "bob", disable, Unknown, 0, 0)
	disable.IsCancellation = true
	s.addCall("cancellation", "bob", disable, Cancelled, 46, 0)
	s.addSettingsRead("last read", 47, advisory)
	s.Records = append(s.Records, trace.Record{T: scenario.Seconds(20.5), Type: trace.TypePlan, ID: "7", State: trace.PlanApplied, Steps: steps})
	for index, step := range steps {
		s.addMove(19.5+0.5*float64(index), step.Switch, step.Position)
		move := &s.Records[len(s.Records)-1]
		move.Plan, move.Epoch = "7", uint64(36+index)
	}
	return &policyStory{s, &s.Records[len(s.Records)-1]}
}

func (s *policyStory) delayClose(atS float64, epoch uint64) {
	s.closeRecord.T, s.closeRecord.CommandT, s.closeRecord.Epoch = scenario.Seconds(atS), scenario.Seconds(atS), epoch
}

func TestCorrectPolicyHistoryPasses(t *testing.T) {
	report, _ := buildPolicyStory(t).Check()
	counts := []int{report.ModeChanges, report.ClosingStops, report.SettingsReads, report.Approvals, report.RefusedApprovals, report.ApprovedMoves, report.CancelledWrites}
	if expected := []int{2, 1, 4, 1, 1, 2, 1}; report.HasViolations() || !slices.Equal(counts, expected) {
		t.Fatalf("got counts %v, and violations %v and %v; expected %v and none", counts, report.Violations, report.Audit.Violations, expected)
	}
}

func TestDoctoredPolicyHistoryFails(t *testing.T) {
	cases := []struct {
		name     string
		doctor   func(*policyStory)
		expected Kind
	}{
		{"mode is lost", func(s *policyStory) { s.byName["last read"].Settings = nil }, SettingsWrong},
		{"stop is lost", func(s *policyStory) { s.byName["stopped read"].Settings = s.byName["last read"].Settings }, SettingsWrong},
		{"resume is lost", func(s *policyStory) { s.byName["last read"].Settings = s.byName["stopped read"].Settings }, SettingsWrong},
		{"mode precedes its version", func(s *policyStory) { s.byName["lagging read"].Settings = s.byName["last read"].Settings }, SettingsWrong},
		{"mode has no write", func(s *policyStory) { s.byName["lagging read"].Settings = []Setting{{Value: valueDisabled}} }, SettingsWrong},
		{"cancelled mode takes effect", func(s *policyStory) { s.byName["last read"].Settings[0].Value = valueDisabled }, SettingsWrong},
		{"accepted mode is cancelled", func(s *policyStory) { s.byName["timed-out mode"].Outcome = Accepted }, NotIdempotent},
		{"read is over 5 s stale", func(s *policyStory) { s.byName["last read"].Version = 34 }, VersionOrder},
		{"resume is ordered before its stop", func(s *policyStory) { s.byName["resume"].Version = 39 }, VersionOrder},
		{"stop is refused", func(s *policyStory) { s.byName["stop"].Outcome = Unsafe }, UnexpectedRefusal},
		{"old version is approved", func(s *policyStory) { s.byName["approval"].Plan.Version-- }, StaleApproval},
		{"one version is approved twice", func(s *policyStory) {
			s.byName["second approval"].Outcome, s.byName["second approval"].Version = Accepted, 38
		}, StaleApproval},
		{"refused approval takes effect", func(s *policyStory) { s.byName["approval"].Outcome = Unsafe }, UnapprovedMove},
		{"another plan is approved", func(s *policyStory) { s.byName["approval"].Plan.ID++ }, UnapprovedMove},
		{"step is added after the approval", func(s *policyStory) { plan := s.byName["approval"].Plan; plan.Steps = plan.Steps[:1] }, UnapprovedMove},
		{"step is released before the approval", func(s *policyStory) { s.byName["approval"].Version = 37 }, UnapprovedMove},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			s := buildPolicyStory(t)
			c.doctor(s)
			if report, _ := s.Check(); !slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Kind == c.expected }) {
				t.Errorf("violations are %v, expected one of kind %s", report.Violations, c.expected)
			}
		})
	}
}

func TestAuditorSeesOperatorSettings(t *testing.T) {
	cases := []struct {
		name   string
		doctor func(*policyStory)
		// expected is part of the message of a forbidden move, or "" if there is none.
		expected string
	}{
		{"close while stopped", func(s *policyStory) { s.delayClose(22, 41) }, "closing was stopped"},
		{"close released before the stop", func(s *policyStory) { s.delayClose(22, 39) }, ""},
		{"close after the resume", func(s *policyStory) { s.delayClose(24, 45) }, ""},
		{"operator's close while stopped", func(s *policyStory) {
			s.delayClose(22, 41)
			s.byName["second approval"].Request, s.byName["second approval"].Outcome = Request{Method: OperateSwitch, Key: "h", Switch: "s1"}, Accepted
		}, ""},
		{"automatic close on an advisory feeder", func(s *policyStory) { s.closeRecord.Plan = "8" }, "mode advisory"},
		{"approved move on a disabled feeder", func(s *policyStory) { s.byName["advisory"].Setting.Value = valueDisabled }, "mode disabled"},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			s := buildPolicyStory(t)
			c.doctor(s)
			report, _ := s.Check()
			isMatch := func(v audit.Violation) bool {
				return v.Kind == audit.ForbiddenMove && strings.Contains(v.Message, c.expected)
			}
			if slices.ContainsFunc(report.Audit.Violations, isMatch) != (c.expected != "") {
				t.Errorf("violations are %v, expected forbidden move %q", report.Audit.Violations, c.expected)
			}
		})
	}
}
