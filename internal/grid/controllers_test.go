package grid

import (
	"slices"
	"testing"
)

func TestTimingSamplesCoverEachTimingOfAController(t *testing.T) {
	reclosing := Equipment{RecloseS: []float64{0}}
	model := &Model{Switches: []Switch{
		{Remote: true}, {CloseMS: new(9.0)}, {Remote: true, CloseMS: new(0.0)}, {Remote: true, Equipment: reclosing},
		{Remote: true, CloseMS: new(0.0)}, {Remote: true, Equipment: Equipment{RecloseS: []float64{0, 0}}}, {},
	}}
	model.indexControllers()
	if actual, expected := model.listTimingSamples(), []SwitchIndex{0, 2, 3, 5}; !slices.Equal(actual, expected) {
		t.Errorf("the samples are %v, expected %v", actual, expected)
	}
	for sw, expected := range []int{0, 5, 1, 2, 3, 4, 5} {
		if actual := model.GetControllerIndex(SwitchIndex(sw)); actual != expected {
			t.Errorf("switch %d has the controller index %d, expected %d", sw, actual, expected)
		}
	}
}
