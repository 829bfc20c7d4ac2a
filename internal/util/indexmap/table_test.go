package indexmap

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestTableAndItsCloneAgreeWithMaps(t *testing.T) {
	const keyCount = 20 * pageLength
	random := rand.New(rand.NewPCG(1, 2))
	var table, cloned Table[int32, int]
	expected, expectedClone := map[int32]int{}, map[int32]int{}
	for value := 1; value < 200; value++ {
		key := random.Int32N(keyCount)
		table.Set(key, value)
		if expected[key] = value; value == 20 {
			cloned, expectedClone = table.Clone(2), maps.Clone(expected)
		}
	}
	for key := int32(-1); key < 2*keyCount; key++ {
		if table.Get(key) != expected[key] || cloned.Get(key) != expectedClone[key] {
			t.Fatalf("key %d has %d, and %d in the clone, expected %d and %d",
				key, table.Get(key), cloned.Get(key), expected[key], expectedClone[key])
		}
	}
}
