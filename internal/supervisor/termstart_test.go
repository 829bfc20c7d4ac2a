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
