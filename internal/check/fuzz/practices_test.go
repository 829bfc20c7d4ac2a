package fuzz

import (
	"bytes"
	"slices"
	"testing"
)

func TestPracticeFeaturesAreDrawnOnlyOnRequest(t *testing.T) {
	encodeCase := func(search Search, seed uint64) []byte {
		t.Helper()
		c, err := search.DrawCase(seed)
		if err != nil {
			t.Fatal(err)
		}
		return slices.Concat(c.Model.Network().Marshal(), c.Scenario.Marshal())
	}
	names := slices.DeleteFunc(ListFeatures(), func(name string) bool { return !IsPracticeFeature(name) })
	for seed := range uint64(20) {
		plain := encodeCase(Search{}, seed)
		if !bytes.Equal(plain, encodeCase(Search{HasPractices: true, Excluded: names}, seed)) {
			t.Fatalf("seed %d: with its features excluded, HasPractices changes the case", seed)
		}
		encodeCase(Search{IsOrdinary: true, Required: []string{"orders", "reclosing", "batteries"}}, seed)
		for _, name := range names {
			if bytes.Equal(plain, encodeCase(Search{Required: []string{name}}, seed)) {
				t.Errorf("seed %d: the required feature %s leaves the case unchanged", seed, name)
			}
		}
	}
}
