package fuzz

import (
	"slices"
	"testing"
)

func TestShrinkerKeepsTheMoveOfAMark(t *testing.T) {
	c, _, _ := runTwoFeeders(t, `{"at_s": 1, "type": "manual_switch", "switches": ["a23"], "position": "open"},
		{"at_s": 2, "type": "operator", "action": "mark_switch", "switches": ["a23"], "mode": "open"},
		{"at_s": 3, "type": "manual_switch", "switches": ["a23"], "position": "closed"},
		{"at_s": 4, "type": "manual_switch", "switches": ["a34"], "position": "open"}`)
	for removed := range c.Scenario.Events {
		if isRefused := hasMarkWithoutMove(slices.Delete(slices.Clone(c.Scenario.Events), removed, removed+1)); isRefused != (removed == 0) {
			t.Errorf("the removal of event %d is refused: %t", removed, isRefused)
		}
	}
}
