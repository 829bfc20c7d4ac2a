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

func TestReportsOfWitnessesAreNotDeferred(t *testing.T) {
	r := newUnconnectedReplica(t)
	model := r.Model()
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
	}
	if deferredCount < len(model.Switches)/2 {
		t.Errorf("%d of %d reports are deferred, expected those of all regions but one", deferredCount, len(model.Switches))
	}
}
