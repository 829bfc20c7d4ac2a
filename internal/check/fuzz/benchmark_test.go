package fuzz

import "testing"

// BenchmarkSeed draws, simulates and audits one seed in each iteration.
func BenchmarkSeed(b *testing.B) {
	b.ReportAllocs()
	for seed := uint64(1); b.Loop(); seed++ {
		if _, err := new(Search).runSeed(b.Context(), seed); err != nil {
			b.Fatal(err)
		}
	}
}
