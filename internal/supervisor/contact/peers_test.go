package contact

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/telemetry"
)

func TestCachedPeersFollowEveryCommit(t *testing.T) {
	options := generate.NetworkOptions{Family: generate.FamilyOrdinary, FeederCount: 4, Seed: 1}
	options.SwitchCount = options.GetDefaultSwitchCount()
	network, err := generate.Network(options)
	if err != nil {
		t.Fatal(err)
	}
	model, err := network.Build()
	if err != nil {
		t.Fatal(err)
	}
	committed, random := state.New(model, 0), rand.New(rand.NewPCG(1, 2))
	m := NewManager(Config{
		Model: model, Committed: committed, Draft: committed, Links: telemetry.NewTable(model, localClock),
		Settings: Settings{CollectorKbitS: 256},
	}, 0)
	const entryCount = 1000
	for range entryCount {
		record := &statepb.Switch{
			Index: random.Int32N(int32(len(model.Switches))), Closed: random.IntN(2) == 0, IndicatorBad: random.IntN(8) == 0,
		}
		entry := &statepb.Entry{Switches: []*statepb.Switch{record}}
		committed.Apply(0, entry)
		m.HandleCommit(entry)
		for _, sw := range model.Controllers {
			if actual, expected := m.listGrantPeers(sw), m.findGrantPeers(sw); !slices.Equal(actual, expected) {
				t.Fatalf("after %v, switch %d has the peers %v, expected %v", record, sw, actual, expected)
			}
		}
	}
	if m.peerEpoch > entryCount/4 {
		t.Errorf("%d of %d entries outdated the cache, expected at most a quarter", m.peerEpoch, entryCount)
	}
}
