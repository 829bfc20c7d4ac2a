package memory

import (
	"slices"
	"testing"
)

func TestRecyclerReusesSlicesAndResetsThem(t *testing.T) {
	r := NewRecycler(2)
	first, second := RepeatValue(r, 7, 3), RepeatValue(r, 8, 3)
	if r.Reclaim(); &first[0] == &second[0] {
		t.Fatal("one owner got the same slice twice")
	}
	zeros, clone, longer := MakeSlice[int](r, 3), CloneSlice(r, []int{1, 2, 3}), MakeSlice[int](r, 4)
	if &zeros[0] != &first[0] || &clone[0] != &second[0] {
		t.Error("the next owner got new slices")
	}
	if actual := slices.Concat(zeros, clone, longer); !slices.Equal(actual, []int{0, 0, 0, 1, 2, 3, 0, 0, 0, 0}) {
		t.Errorf("the next owner's slices hold %v", actual)
	}
	if r.Reclaim(); len(MakeSlice[int](r, 5)) != 5 || len(MakeSlice[string](r, 3)) != 3 {
		t.Error("a request of another length or type got an earlier slice")
	}
}
