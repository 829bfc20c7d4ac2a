package replica

import (
	"slices"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replication/memstore"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// newUnconnectedReplica returns a follower of 1,600 controllers.
func newUnconnectedReplica(t *testing.T) *Replica {
	network, err := generate.Network(generate.NetworkOptions{FeederCount: 200, SwitchCount: 1600, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	model, err := network.Build()
	if err != nil {
		t.Fatal(err)
	}
	r, err := New(Config{
		Count: 3, Model: model, Keys: fieldlink.NewKeyring([]byte("secret")), Store: memstore.New(),
		Settings: supervisor.DefaultSettings(),
	}, 0)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// A plan shows as applied only after the reports of its switches, and then of the witnesses.
func TestReportsThatPlansAwaitAreNotDeferred(t *testing.T) {
	r := newUnconnectedReplica(t)
	model := r.Model()
	r.supervisor.Lead(0, 1, false)
	active := &statepb.Plan{Id: 1, State: statepb.PlanState_PLAN_STATE_RUNNING}
	for sw := int32(0); sw < int32(len(model.Switches)); sw += 100 {
		active.Steps = append(active.Steps, &statepb.Step{Switch: sw, State: statepb.StepState_STEP_STATE_RELEASED})
	}
	r.supervisor.Leader.GetTerm().Draft.PutPlan(active)
	r.takeReports(1)
	report := fieldlink.Report{Status: fieldlink.Status{Cabinet: 1, Boot: 1, Time: time.Second}, Flags: fieldlink.AllGroups}
	for address := range uint32(len(model.Switches)) {
		r.queueReport(fieldlink.BatchedReport{SenderIndex: address, Payload: report.Append(nil)}, noReceiver)
	}
	r.takeReports(1)
	deferredCount := 0
	for sw := range grid.SwitchIndex(len(model.Switches)) {
		if r.supervisor.Links.Link(sw).IsHeard() {
			continue
		}
		if deferredCount++; slices.Contains(r.supervisor.ListWitnesses(), uint32(sw)) {
			t.Errorf("the report of the witness %s is deferred", model.Switches[sw].ID)
		}
		if r.supervisor.Leader.Draft().IsReserved(sw) {
			t.Errorf("the report of %s, which a plan moves, is deferred", model.Switches[sw].ID)
		}
	}
	if deferredCount < len(model.Switches)/2 {
		t.Errorf("%d of %d reports are deferred, expected those of all regions but one", deferredCount, len(model.Switches))
	}
}
