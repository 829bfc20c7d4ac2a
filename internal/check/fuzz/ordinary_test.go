package fuzz

import (
	"bytes"
	"slices"
	"testing"
)

func TestOrdinaryFeaturesAreDrawnOnlyOnRequest(t *testing.T) {
	encodeCase := func(c *Case, err error) []byte {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return slices.Concat(c.Model.Network().Marshal(), c.Scenario.Marshal())
	}
	names := slices.DeleteFunc(ListFeatures(), func(name string) bool { return !IsOrdinaryFeature(name) })
	counts := map[string]int{}
	for seed := range uint64(60) {
		if !bytes.Equal(encodeCase(Draw(seed, nil)), encodeCase(DrawOrdinary(seed, names))) {
			t.Fatalf("seed %d: without its own features, DrawOrdinary differs from Draw", seed)
		}
		whole := encodeCase(DrawOrdinary(seed, nil))
		for _, name := range names {
			if !bytes.Equal(whole, encodeCase(DrawOrdinary(seed, []string{name}))) {
				counts[name]++
			}
		}
	}
	if len(counts) != len(ordinaryFeatures) {
		t.Errorf("the features that changed a case are %v, expected all of %v", counts, names)
	}
}
