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

func TestLongOutageListIsDescribedInParts(t *testing.T) {
	s := newDeadSupervisor(t, 1500)
	s.Lead(0, 1, false)
	query, longest := &OutageQuery{Request: &fenmarkv1.ListOutagesRequest{}}, time.Duration(0)
	for isPrepared := false; !isPrepared; {
		rowCount, startedAt := len(query.rows), time.Now()
		if isPrepared = s.PrepareOutages(0, query, 4) < 4; len(query.rows)-rowCount > maxOutageRowsPerCall {
			t.Fatalf("one call described %d rows", len(query.rows)-rowCount)
		}
		longest = max(longest, time.Since(startedAt))
	}
	startedAt := time.Now()
	prepared, _ := s.ListOutages(0, query)
	longest, startedAt = max(longest, time.Since(startedAt)), time.Now()
	expected, _ := s.ListOutages(0, &OutageQuery{Request: query.Request})
	t.Logf("the longest part took %v, and the whole list %v", longest, time.Since(startedAt))
	if len(prepared.Segments) != 12_000 || len(prepared.Segments)-len(query.rows) > maxOutageRowsPerCall || !proto.Equal(prepared, expected) {
		t.Errorf("%d of %d rows were prepared, expected all but %d of the same 12,000 as with no preparation", len(query.rows), len(prepared.Segments), maxOutageRowsPerCall)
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
	if list, _ := s.ListOutages(time.Minute, &OutageQuery{Request: request}); len(list.Segments) != 2 ||
		list.Segments[0].Id != "b3-2" || list.Segments[1].Id != "b7-0" {
		t.Errorf("the rows are %v, expected those of %v", list.Segments, request.Buses)
	}
	if rowCount := s.EstimateRowCount(request); rowCount < feederCount*rowsPerOutage {
		t.Errorf("the estimate is %d rows, expected at least %d", rowCount, feederCount*rowsPerOutage)
	}
}
