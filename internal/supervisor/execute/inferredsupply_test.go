package execute_test

import (
	"strings"
	"testing"
	"time"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// Only the ties report the trip of a34. Soon after another outage, the estimate then extends that of a4 to a3, which is live.
func TestInferredOutageIsListedAsUnknown(t *testing.T) {
	f := startFixture(t, changeSwitch("a34", func(record *grid.SwitchRecord) { record.Kind = "recloser" }))
	f.openSwitch("a-cb")
	f.closeSwitch("a-cb", "")
	f.advanceTime(3 * time.Second)
	f.cutRadio("a23", "a34")
	f.beginEvent(scenario.Event{Type: scenario.Fault, Bus: "a4"})
	f.waitUntil(func() bool { return f.getSegment("a3").Dead })
	f.advanceTime(100 * time.Millisecond)

	var shown, listed []string
	feeder, _ := f.replica.DescribeFeeder(f.now, "a")
	for _, segment := range feeder.GetSegments() {
		if segment.Unknown {
			shown = append(shown, segment.Id)
		}
	}
	f.sendWrite(&fenmarkv1.ListOutagesRequest{}, "")
	for _, segment := range f.response.Message.(*fenmarkv1.ListOutagesResponse).Segments {
		if !segment.Unknown {
			listed = append(listed, segment.Id)
		}
	}
	expectEqual(t, "the feeder's segments of unknown supply", strings.Join(shown, " "), "a3")
	expectEqual(t, "the outages that are known", strings.Join(listed, " "), "a4")
}
