package supervisor

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// newDeadSupervisor returns the Supervisor of feederCount feeders of 8 segments, whose breakers are open. Each segment has 8 tags.
func newDeadSupervisor(t *testing.T, feederCount int) *Supervisor {
	var feeders, switches []string
	buses := []string{`{"id": "source"}`}
	for feeder := range feederCount {
		feeders = append(feeders, fmt.Sprintf(`{"id": "f%d", "breaker": "s%[1]d-0", "rating_kva": 8000}`, feeder))
		from, kind := "source", `"kind": "breaker",`
		for index := range 8 {
			bus := fmt.Sprintf("b%d-%d", feeder, index)
			buses = append(buses, fmt.Sprintf(`{"id": %q}`, bus))
			switches = append(switches, fmt.Sprintf(`{"id": "s%d-%d", %s "from": %q, "to": %q}`, feeder, index, kind, from, bus))
			from, kind = bus, ""
		}
	}
	model, err := grid.Parse("network", fmt.Appendf(nil,
		`{"format": "fenmark-network/1", "sources": [{"id": "sub", "bus": "source", "kv": 12.47}], "feeders": [%s], "buses": [%s], "switches": [%s]}`,
		strings.Join(feeders, ","), strings.Join(buses, ","), strings.Join(switches, ",")))
	if err != nil {
		t.Fatal(err)
	}
	var entry statepb.Entry
	for _, feeder := range model.Feeders {
		entry.Switches = append(entry.Switches, &statepb.Switch{Index: int32(feeder.Breaker)})
		for _, segment := range feeder.Segments {
			entry.Segments = append(entry.Segments, &statepb.Segment{Index: int32(segment), Dead: true})
			for range 8 {
				entry.Tags = append(entry.Tags, &statepb.Tag{Id: uint64(len(entry.Tags) + 1), Bus: int32(model.BusByID[model.SegmentID(segment)]), Switch: grid.None, Confirmed: true})
			}
		}
	}
	s := New(Config{Model: model, Settings: DefaultSettings(), Clock: 1, Logger: slog.New(slog.DiscardHandler)}, 0)
	s.Committed.Apply(0, &entry)
	return s
}

func TestTagListIsCompletedFromTheStateAtItsVersion(t *testing.T) {
	s := newDeadSupervisor(t, 1500)
	startedAt := time.Now()
	list, complete := s.ListTags(0)
	t.Logf("ListTags took %v", time.Since(startedAt))
	if len(list.Tags) > 0 {
		t.Errorf("ListTags described %d tags itself, expected none", len(list.Tags))
	}
	s.Committed.Apply(0, &statepb.Entry{RemovedIds: []uint64{1}, Segments: []*statepb.Segment{{Index: int32(s.Committed.Model.Feeders[0].Segments[0])}}})
	startedAt = time.Now()
	if complete(); len(list.Tags) != 96_000 || list.Tags[0].Id != 1 || !list.Tags[0].SupplyUnknown {
		t.Errorf("the list has %d tags, of which the first is %v; expected 96,000, and tag 1 with its earlier supply", len(list.Tags), list.Tags[0])
	}
	t.Logf("complete took %v", time.Since(startedAt))
}

func TestLongOutageListIsDescribedInPartsAndFollowsChanges(t *testing.T) {
	const budgetPerCall, feederCount = 2000, 1500
	s := newDeadSupervisor(t, feederCount)
	s.Lead(0, 1, false)
	query, callCount := &OutageQuery{Request: &fenmarkv1.ListOutagesRequest{}}, 0
	for hasEnded := false; !hasEnded; callCount++ {
		startCost := s.ReadCost
		if hasEnded = s.AdvanceOutages(0, query, startCost+budgetPerCall); s.ReadCost-startCost > 2*budgetPerCall {
			t.Fatalf("one call cost %d, expected at most one feeder more than %d", s.ReadCost-startCost, budgetPerCall)
		}
		if callCount == 10 { // The first segment, which is described already, regains its supply.
			entry := &statepb.Entry{Segments: []*statepb.Segment{{Index: int32(s.Committed.Model.Feeders[0].Segments[0])}}}
			s.tracker.NoteEntry(entry)
			s.Leader.Draft().Apply(0, entry)
		}
	}
	query.CompleteResponse()
	expected, _ := s.ListOutages(0, query.Request)
	if rowCount := len(query.Response.Segments); callCount < 50 || rowCount != 8*feederCount ||
		query.Response.Segments[rowCount-1].Id != "b0-0" || // No controller has been heard, so it may still be dead.
		!proto.Equal(query.Response, expected) {
		t.Errorf("%d calls gave %d rows, expected over 50 calls, and the %d rows of one call", callCount, rowCount,
			len(expected.Segments))
	}
}

func TestLongSwitchListIsAsOfItsLastPart(t *testing.T) {
	s := newDeadSupervisor(t, 1500)
	for i := range s.Committed.Model.Switches {
		s.Committed.Model.Switches[i].Remote = i%8 == 0
	}
	query, callCount := &SwitchQuery{Request: &fenmarkv1.GetSwitchStatesRequest{}}, 0
	for ; !s.AdvanceSwitchStates(0, 1, query, s.ReadCost+1000); callCount++ {
		entry := &statepb.Entry{Switches: []*statepb.Switch{{Index: int32(callCount), Stuck: true}}}
		s.tracker.NoteEntry(entry)
		s.Committed.Apply(0, entry)
		s.Committed.Version++
	}
	if expected, _ := s.GetSwitchStates(0, 1, query.Request); callCount < 5 || !proto.Equal(query.Response, expected) {
		t.Errorf("the list of %d parts differs from that of one call, or has under 5 parts", callCount)
	}
}

func TestPagesOfOutagesMakeUpTheListAtACostThatDoesNotGrowWithIt(t *testing.T) {
	var costs []int
	for _, feederCount := range []int{30, 1500} {
		s := newDeadSupervisor(t, feederCount)
		s.Lead(0, 1, false)
		joined, request := &fenmarkv1.ListOutagesResponse{}, &fenmarkv1.ListOutagesRequest{PageSize: 100}
		for isFirst := true; isFirst || request.PageToken != ""; isFirst = false {
			page, refusal := s.ListOutages(0, request)
			if refusal != nil || len(page.Segments) > 104 {
				t.Fatalf("a page has %d rows and the refusal %v, expected at most 104", len(page.GetSegments()), refusal)
			}
			if joined.Segments, request.PageToken = append(joined.Segments, page.Segments...), page.NextPageToken; isFirst {
				s.ListOutages(0, &fenmarkv1.ListOutagesRequest{Buses: []string{"b29-3"}})
				costs = append(costs, s.ReadCost)
			}
		}
		if whole, _ := s.ListOutages(0, &fenmarkv1.ListOutagesRequest{}); !proto.Equal(joined, whole) {
			t.Errorf("the pages have %d rows, expected the %d of the whole list", len(joined.Segments), len(whole.Segments))
		}
		for _, token := range []string{"x", "0000000000000001-3",
			fmt.Sprintf(pageTokenFormat, s.Committed.ModelDigest(), -1)} {
			if _, refusal := s.ListOutages(0, &fenmarkv1.ListOutagesRequest{PageToken: token}); refusal == nil {
				t.Errorf("the page_token %q was accepted", token)
			}
		}
	}
	if costs[0] != costs[1] {
		t.Errorf("a page and one bus cost %v with 30 and 1,500 outages, expected the same", costs)
	}
}

func TestPossibleOutagesAreSelectedByBusAndCountAsRows(t *testing.T) {
	const feederCount = 100
	s := newDeadSupervisor(t, feederCount)
	var entry statepb.Entry
	for _, feeder := range s.Committed.Model.Feeders {
		entry.Switches = append(entry.Switches, &statepb.Switch{Index: int32(feeder.Breaker), Closed: true})
		entry.LateralIncidents = append(entry.LateralIncidents, &statepb.LateralIncident{
			Id: uint64(feeder.Breaker) + 1, BeforeMs: 1,
			Candidates: []*state.Candidate{{Switch: int32(feeder.Breaker),
				Segments: state.ConvertIndexes[int32](feeder.Segments)}},
		})
		for _, segment := range feeder.Segments {
			entry.Segments = append(entry.Segments, &statepb.Segment{Index: int32(segment)})
		}
	}
	s.Committed.Apply(0, &entry)
	s.Lead(0, 1, false)
	request := &fenmarkv1.ListOutagesRequest{Buses: []string{"b3-2", "b7-0"}}
	if list, _ := s.ListOutages(time.Minute, request); len(list.Segments) != 2 ||
		list.Segments[0].Id != "b3-2" || list.Segments[1].Id != "b7-0" {
		t.Errorf("the rows are %v, expected those of %v", list.Segments, request.Buses)
	}
	if rowCount := s.EstimateRowCount(&fenmarkv1.ListOutagesRequest{}); rowCount < feederCount*rowsPerOutage {
		t.Errorf("the estimate is %d rows, expected at least %d", rowCount, feederCount*rowsPerOutage)
	}
}
