package soak

import (
	"path"
	"reflect"
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/check/audit"
	"fenmark.example/fenmark/internal/runfile/trace"
)

func TestLongRunDrawsEveryStepAndDisk(t *testing.T) {
	options := Options{Duration: time.Hour, FeederCount: 300, ReplicaCount: 3, OperatorCount: 2, Seed: 1}
	workload, err := BuildWorkload(options)
	if err != nil {
		t.Fatal(err)
	}
	events, isDrawn := slices.Clone(workload.Scenario.Events), map[string]bool{}
	for index := range options.OperatorCount {
		for _, change := range newOperator(index, options.OperatorCount, workload, nil).changes {
			event := describeWrite(&Call{Request: change.Request})
			if change.Setting.Value == "" && !reflect.DeepEqual(buildProcedureRequest(&event), change.Request) {
				t.Fatalf("the auditor gets %+v for the request %+v", event, change.Request)
			}
			events = append(events, event)
		}
	}
	for _, event := range events {
		isDrawn[path.Join(event.Type, event.Action, event.Position, event.Mode, event.Disk)] = true
	}
	for _, expected := range []string{
		"operator/operate_switch/open", "operator/operate_switch/closed", "manual_switch/open", "manual_switch/closed", "operator/mark_switch/open", "operator/mark_switch/closed",
		"operator/release_hold", "operator/return_to_normal", "replica_kill/old", "replica_kill/empty", "replica_kill/corrupt",
	} {
		if !isDrawn[expected] {
			t.Errorf("%s is not drawn", expected)
		}
	}
}

func TestAuditorSeesProcedures(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		s := buildStory(t)
		s.addWrite("open", Request{Method: OperateSwitch, Switch: "s1", IsOpen: true}, 30)
		if isReleased {
			s.addWrite("release of the hold", Request{Method: ReleaseHold, Bus: "b2"}, 35)
		}
		s.addMove(16.5, "s1", trace.Open)
		s.addMove(25, "s1", trace.Closed)
		report, _ := s.Check()
		if slices.ContainsFunc(report.Audit.Violations, func(v audit.Violation) bool { return v.Kind == audit.ForbiddenMove }) == isReleased {
			t.Errorf("isReleased is %t, and the violations are %v", isReleased, report.Audit.Violations)
		}
	}
}

func TestLostProcedureWriteFails(t *testing.T) {
	s := buildStory(t)
	s.addCall("open", "ann", Request{Method: OperateSwitch, Key: "open", Switch: "s1", IsOpen: true}, Accepted, 23, 0)
	if report, _ := s.Check(); !slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Kind == AuditLogWrong }) {
		t.Errorf("violations are %v, expected one of kind %s", report.Violations, AuditLogWrong)
	}
}
