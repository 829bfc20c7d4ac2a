package supervisor

import (
	"log/slog"
	"runtime"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/fieldlink/fieldpb"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/supervisor/contact"
	"fenmark.example/fenmark/internal/supervisor/execute"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

type discardingField struct{}

func (discardingField) Send(grid.SwitchIndex, *fieldlink.Downlink, ...contact.Detour) {}
func (discardingField) GetPeer(_, _ grid.SwitchIndex) *fieldpb.Peer                   { return new(fieldpb.Peer) }
func (discardingField) GetKeyringDigest() uint64                                      { return 0 }

func newFleetSupervisor(tb testing.TB, feederCount int) *Supervisor {
	options := generate.NetworkOptions{Family: generate.FamilyOrdinary, FeederCount: feederCount, Seed: 1}
	options.SwitchCount = options.GetDefaultSwitchCount()
	network, err := generate.Network(options)
	if err != nil {
		tb.Fatal(err)
	}
	model, err := network.Build()
	if err != nil {
		tb.Fatal(err)
	}
	return New(Config{
		Model: model, Settings: DefaultSettings(), Clock: 1, Field: discardingField{}, Workers: 8,
		Logger: slog.New(slog.DiscardHandler),
	}, 0)
}

// playFirstTurn makes s the leader of term, and runs its first step.
func playFirstTurn(tb testing.TB, s *Supervisor, term uint64) {
	now := time.Duration(term) * time.Second
	s.Lead(now, term, false)
	s.Leader.Begin(now, time.Unix(0, 0), execute.Progress{NextIndex: 2})
	if err := s.Leader.Step(false, func([]byte) error { return nil }); err != nil {
		tb.Fatal(err)
	}
}

func TestNextTermReusesTheTablesButNotTheirContents(t *testing.T) {
	s := newFleetSupervisor(t, 4)
	playFirstTurn(t, s, 1)
	uncommitted := s.Leader.Draft().Switch(0)
	uncommitted.Closed = !uncommitted.Closed
	playFirstTurn(t, s, 2)
	if record := s.Leader.Draft().Switch(0); record != uncommitted || record.Closed != s.Committed.IsClosed(0) {
		t.Errorf("the next draft has %v at %p, expected the committed position at %p", record, record, uncommitted)
	}
}

// The fleet is that of hurricane-full, with no outage.
func BenchmarkFirstTurnOfATerm(b *testing.B) {
	s, term := newFleetSupervisor(b, 25_000), uint64(0)
	for b.ReportAllocs(); b.Loop(); {
		b.StopTimer()
		s.Leader, term = nil, term+1
		runtime.GC()
		b.StartTimer()
		playFirstTurn(b, s, term)
	}
}

func TestNewLeaderInALargeStormPlansItsRecentOutagesFirst(t *testing.T) {
	s := newFleetSupervisor(t, 250)
	model, entry := s.Committed.Model, &statepb.Entry{Policy: &statepb.Policy{ClosingStopped: true, HasRestrictions: true}}
	for index, feeder := range model.Feeders {
		entry.Switches = append(entry.Switches, &statepb.Switch{Index: int32(feeder.Breaker)})
		for _, segment := range feeder.Segments {
			entry.Segments = append(entry.Segments, &statepb.Segment{
				Index: int32(segment), Dead: true, Incident: uint64(index + 1), DeadSinceWallMs: int64(-index * 1000),
			})
		}
	}
	s.Committed.Apply(0, entry)
	s.Lead(0, 1, false)
	isPlannedAt := func(now time.Duration, feeder int) bool {
		for range 10 {
			s.Leader.Begin(now, time.Unix(0, 0).Add(now), execute.Progress{NextIndex: 2})
			if err := s.Leader.Step(false, func([]byte) error { return nil }); err != nil {
				t.Fatal(err)
			}
		}
		return !s.Leader.IsStale(model.Feeders[feeder].Segments[0])
	}
	if !isPlannedAt(0, 0) || isPlannedAt(0, 249) {
		t.Error("the first steps did not plan the newest outage, or planned the oldest")
	}
	if !isPlannedAt(5*time.Second, 249) {
		t.Error("the oldest outage is not planned after 5 s")
	}
}
