package arena

import (
	"slices"
	"testing"
)

func TestSlicesAreZeroedAndDisjoint(t *testing.T) {
	var numbers Arena[int]
	for range 3 {
		var made [][]int
		for length := range 500 {
			slice := numbers.MakeSlice(length, length+length%2)
			if !slices.Equal(slice, make([]int, length)) {
				t.Fatalf("the new slice is %v, expected zeros", slice)
			}
			copy(slice, slices.Repeat([]int{length}, length))
			made = append(made, numbers.Append(slice, length))
		}
		for length, slice := range made {
			if !slices.Equal(slice, slices.Repeat([]int{length}, length+1)) {
				t.Fatalf("slice %d was overwritten: %v", length, slice)
			}
		}
		numbers.Reset()
	}
}
