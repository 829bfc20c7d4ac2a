package judge

import (
	"math/rand/v2"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/generate"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/supervisor/topology"
)

// newRandomTerm returns a term at 100 s in which some switches have moved, so that there are loops and dead sections.
func newRandomTerm(t *testing.T, seed uint64) *termView {
	options := generate.NetworkOptions{FeederCount: 6, Seed: seed}
	if seed%2 == 0 {
		options.Family = generate.FamilyOrdinary
	}
	options.SwitchCount = options.GetDefaultSwitchCount()
	network, err := generate.Network(options)
	if err != nil {
		t.Fatal(err)
	}
	model, err := network.Build()
	if err != nil {
		t.Fatal(err)
	}
	random, draft := rand.New(rand.NewPCG(seed, 1)), state.NewDraft(state.New(model, 0), nil)
	for sw := range grid.SwitchIndex(len(model.Switches)) {
		if model.Switches[sw].NormallyOpen || random.IntN(6) == 0 {
			draft.UpdateSwitch(sw, func(record *statepb.Switch) {
				record.Closed, record.ClosedFromMs = random.IntN(2) == 0, random.Uint64N(100_000)
				record.ClosedUntilMs = random.Uint64N(100_000)
			})
		}
	}
	return newTermView(&term.Term{Model: model, Draft: draft, Now: 100 * time.Second,
		Tools: &term.Tools{Walker: topology.NewWalker(model)}})
}

func TestSharedTreesAgreeWithAWalkForEachTerminal(t *testing.T) {
	for seed := range uint64(30) {
		v := zoneView{reader: reader{newRandomTerm(t, seed), &stepCache{}}}
		for _, period := range [][2]time.Duration{{90, 95}, {0, 100}, {40, 60}, {41, 60}, {90, 95}} {
			v.since, v.until = period[0]*time.Second, period[1]*time.Second
			for sw := range grid.SwitchIndex(len(v.Model.Switches)) {
				device := &v.Model.Switches[sw]
				if !device.Remote || device.Heads != grid.None || !v.wasClosed(sw) {
					continue
				}
				for _, far := range device.Segments {
					isSupplied, isProtected := v.examineFarSide(sw, far)
					expectedSupplied, expectedProtected := v.walkFarSide(sw, far)
					if isSupplied != expectedSupplied || !isSupplied && isProtected != expectedProtected {
						t.Fatalf("seed %d, %s toward %s: supplied %v and protected %v, expected %v and %v", seed,
							device.ID, v.Model.SegmentID(far), isSupplied, isProtected, expectedSupplied, expectedProtected)
					}
				}
			}
		}
	}
}
