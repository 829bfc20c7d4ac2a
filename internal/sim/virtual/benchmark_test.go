package virtual

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/sim/generate"
)

// BenchmarkStorm plays 210 s of the reference storm's mean fault rate at 12,000 controllers.
func BenchmarkStorm(b *testing.B) {
	network, err := generate.Network(generate.NetworkOptions{FeederCount: 1500, SwitchCount: 12000, Seed: 1})
	if err != nil {
		b.Fatal(err)
	}
	model, err := network.Build()
	if err != nil {
		b.Fatal(err)
	}
	options := generate.DefaultStormOptions()
	options.FaultCount, options.Duration = 13, 3*time.Minute
	storm, err := generate.Storm(model, options)
	if err != nil {
		b.Fatal(err)
	}
	b.ReportAllocs()
	for b.Loop() {
		if _, err := Run(b.Context(), model, storm, Options{Seed: 1}); err != nil {
			b.Fatal(err)
		}
	}
}
