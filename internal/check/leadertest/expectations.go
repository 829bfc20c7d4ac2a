package leadertest

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/runfile/trace"
)

// ExpectOffNormal compares the ids of the switches that are not in their normal positions, sorted and separated by
// spaces.
func (f *Fixture) ExpectOffNormal(expected string) {
	f.T.Helper()
	var ids []string
	for _, device := range f.Model.Switches {
		if f.GetSwitch(device.ID).Closed == device.NormallyOpen {
			ids = append(ids, device.ID)
		}
	}
	slices.Sort(ids)
	ExpectEqual(f.T, "the switches that are off normal", strings.Join(ids, " "), expected)
}

// ExpectDead compares the segments that are logged as dead, separated by spaces.
func (f *Fixture) ExpectDead(expected string) {
	f.T.Helper()
	var ids []string
	for _, segment := range f.GetTerm().Draft.DeadSegments() {
		ids = append(ids, f.Model.SegmentID(segment))
	}
	slices.Sort(ids)
	ExpectEqual(f.T, "the list of dead segments", strings.Join(ids, " "), expected)
}

// ExpectTripsAndFailedTests compares the numbers of trips and of failed line tests in the plant so far.
func (f *Fixture) ExpectTripsAndFailedTests(tripCount, failedTestCount int) {
	f.T.Helper()
	ExpectEqual(f.T, "the number of trips", f.CountRecords(func(r trace.Record) bool { return r.Cause == trace.CauseProtection }), tripCount)
	ExpectEqual(f.T, "the number of failed line tests", f.CountRecords(IsFailedTest), failedTestCount)
}

func ExpectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %#v, expected %#v", name, actual, expected)
	}
}

// ExpectOutages compares the listed segments, each as "id:cause".
func (f *Fixture) ExpectOutages(expected string) {
	f.T.Helper()
	f.SendWrite(&fenmarkv1.ListOutagesRequest{}, "")
	var rows []string
	for _, segment := range f.Response.Message.(*fenmarkv1.ListOutagesResponse).Segments {
		rows = append(rows, segment.Id+":"+segment.Cause)
	}
	ExpectEqual(f.T, "the list of outages", strings.Join(rows, " "), expected)
}

// ExpectHeld compares the segments that are logged as held, separated by spaces.
func (f *Fixture) ExpectHeld(expected string) {
	f.T.Helper()
	var ids []string
	for _, segment := range f.GetTerm().Draft.DeadSegments() {
		if f.GetTerm().Draft.Segment(segment).Held {
			ids = append(ids, f.Model.SegmentID(segment))
		}
	}
	slices.Sort(ids)
	ExpectEqual(f.T, "the list of held segments", strings.Join(ids, " "), expected)
}

// ExpectOverload requires the logged overload of feeder b to start with expected or, if that is empty, no overload.
func (f *Fixture) ExpectOverload(expected string) {
	f.T.Helper()
	text := f.GetTerm().Draft.Feeder(f.Model.FeederByID["b"]).Overload.GetText()
	if !strings.HasPrefix(text, expected) || (text == "") != (expected == "") {
		f.T.Fatalf("the overload of feeder b is %q, expected %q", text, expected)
	}
}

func (f *Fixture) ExpectNoPickup() {
	f.T.Helper()
	f.ExpectDead("a3 a4")
	ExpectEqual(f.T, "the number of outages of a4 that have ended", f.GetSegment("a4").OutageCount, 0)
}

func (f *Fixture) ExpectMatch(text, pattern string) {
	f.T.Helper()
	if !regexp.MustCompile(pattern).MatchString(text) {
		f.T.Errorf("the text is %q, expected a match of %s", text, pattern)
	}
}

// ExpectEffects matches pattern against the effects of a write, each as "(IS_WARNING) TEXT".
func (f *Fixture) ExpectEffects(request proto.Message, pattern string) {
	f.T.Helper()
	f.SendWrite(request, "")
	var texts []string
	for _, effect := range f.Response.Message.(*fenmarkv1.WriteResponse).Effects {
		texts = append(texts, fmt.Sprintf("(%v) %s", effect.Warning, effect.Text))
	}
	f.ExpectMatch(strings.Join(texts, " "), pattern)
}

// ExpectBlocked compares the switches whose reclosing is blocked in the plant, separated by spaces.
func (f *Fixture) ExpectBlocked(expected string) {
	f.T.Helper()
	var ids []string
	for _, record := range f.Records {
		if record.Type == trace.TypeRecloseBlock {
			if ids = slices.DeleteFunc(ids, func(id string) bool { return id == record.Switch }); record.Blocked {
				ids = append(ids, record.Switch)
			}
		}
	}
	slices.Sort(ids)
	ExpectEqual(f.T, "the list of blocked switches", strings.Join(ids, " "), expected)
}

// ExpectTagSupply compares the supply that ListTags gives the only tag with "dead", "live" or "unknown".
func (f *Fixture) ExpectTagSupply(expected string) {
	f.T.Helper()
	f.AdvanceTime(3 * time.Second)
	for range 2 { // The first request may poll for a reading.
		f.AdvanceTime(time.Second)
		f.SendWrite(&fenmarkv1.ListTagsRequest{}, "")
	}
	tag := f.Response.Message.(*fenmarkv1.ListTagsResponse).Tags[0]
	names := map[[2]bool]string{{false, false}: "dead", {true, false}: "live", {true, true}: "unknown"}
	ExpectEqual(f.T, "the supply of the tagged segment", names[[2]bool{tag.Live, tag.SupplyUnknown}], expected)
}
