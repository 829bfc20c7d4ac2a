package replica

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestFollowerResendsUnloggedStatusesInBoundedParts(t *testing.T) {
	r := newUnconnectedReplica(t)
	controllers := r.Model().Controllers
	status := fieldlink.Status{Cabinet: 1, Boot: 1, Time: time.Second, Sequence: 1}
	report := fieldlink.Report{Status: status, Flags: fieldlink.AllGroups}
	for _, sw := range controllers {
		if err := r.supervisor.Links.Record(0, sw, report.Append(nil)); err != nil {
			t.Fatal(err)
		}
	}
	r.status.AppliedTerm = 1
	last, resentCount := controllers[len(controllers)-1], 0
	for ; r.now != never; r.now = r.relay.resend.getDeadline() {
		r.relay.resendPending()
		r.relay.resendPending() // Nothing more is due yet.
		count := 0
		for range r.relay.urgent.SplitReports() {
			count++
		}
		if resentCount, r.relay.urgent = resentCount+count, nil; count > maxResentCount {
			t.Fatalf("%d statuses were resent at once, expected at most %d", count, maxResentCount)
		}
		r.supervisor.Committed.Apply(0, &statepb.Entry{Switches: []*statepb.Switch{{Index: int32(last), Sequence: 1}}})
	}
	if resentCount != len(controllers)-1 {
		t.Errorf("%d of %d statuses were resent, expected all but the one logged meanwhile", resentCount, len(controllers))
	}
}
