package indexmap

import (
	"math/rand/v2"
	"testing"
)

func TestMapMatchesBuiltInMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, keyCount := range []int32{1, 40, 5000, 1 << 30} {
		var actual Map[int32, int]
		expected := map[int32]int{}
		for value := 1; value <= 3000; value++ {
			if key := random.Int32N(keyCount); actual.Get(key) != expected[key] {
				t.Fatalf("Get(%d) is %d, expected %d", key, actual.Get(key), expected[key])
			}
			key := random.Int32N(keyCount)
			actual.Set(key, value)
			expected[key] = value
		}
		for key, value := range expected {
			if actual.Get(key) != value {
				t.Fatalf("Get(%d) is %d after the last Set, expected %d", key, actual.Get(key), value)
			}
		}
		if value := actual.Get(-1); value != 0 {
			t.Errorf("Get(-1) is %d, expected 0", value)
		}
	}
}
