package observe_test

import (
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/check/leadertest"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// Only the ties report the trip of a34. Soon after another outage, the estimate then extends that of a4 to a3, which is live.
func TestInferredOutageIsListedAsUnknown(t *testing.T) {
	f := leadertest.StartFixture(t, leadertest.ChangeSwitch("a34",
		func(record *grid.SwitchRecord) { record.Kind = "recloser" }))
	f.OpenSwitch("a-cb")
	f.CloseSwitch("a-cb", "")
	f.AdvanceTime(3 * time.Second)
	f.CutRadio("a23", "a34")
	f.BeginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
	f.WaitUntil(func() bool { return f.GetSegment("a3").Dead })
	f.AdvanceTime(100 * time.Millisecond)

	var shown, listed []string
	feeder, _ := f.Replica.DescribeFeeder(f.Now, "a")
	for _, segment := range feeder.GetSegments() {
		if segment.Unknown {
			shown = append(shown, segment.Id)
		}
	}
	f.SendWrite(&fenmarkv1.ListOutagesRequest{}, "")
	for _, segment := range f.Response.Message.(*fenmarkv1.ListOutagesResponse).Segments {
		if !segment.Unknown {
			listed = append(listed, segment.Id)
		}
	}
	leadertest.ExpectEqual(t, "the feeder's segments of unknown supply", strings.Join(shown, " "), "a3")
	leadertest.ExpectEqual(t, "the outages that are known", strings.Join(listed, " "), "a4")
}
