package advice

import (
	"fmt"
	"maps"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// Under an allowance for the whole utility, the closes by hand on all sources compete.

// maxUtilityPickupCount bounds the closes that are checked together. The others wait for a later answer.
const maxUtilityPickupCount = 64

var errUtilityPickups = fmt.Errorf(
	"the utility's allowance is kept for the %d closes by hand with the longest outages", maxUtilityPickupCount)

// listUtilityPickups returns the closes by hand that the log allows, the longest outage first.
func (a *Advisor) listUtilityPickups() []grid.SwitchIndex {
	if a.utilityPickups == nil {
		pickups := []grid.SwitchIndex{}
		for _, segment := range a.current.DeadSegments() {
			for _, sw := range a.model.Segments[segment].Switches {
				if a.isManualPickup(sw, segment) {
					pickups = append(pickups, sw)
				}
			}
		}
		a.utilityPickups = a.sortByOutageStart(pickups)
	}
	return a.utilityPickups
}

// admitOnUtility returns why the allowance of the whole utility has no room for sw, which its source admits, or nil.
func (a *Advisor) admitOnUtility(sw grid.SwitchIndex) error {
	if !a.current.HasUtilityAllowance() {
		return nil
	}
	pickups := a.listUtilityPickups()
	if a.closeConflicts[grid.None] == nil {
		a.closeConflicts[grid.None] = a.allotUtilityHeadroom(pickups)
	}
	if slices.Contains(pickups, sw) {
		return a.closeConflicts[grid.None][sw]
	}
	isRefused := func(other grid.SwitchIndex) bool { return a.closeConflicts[grid.None][other] != nil }
	return a.allotHeadroom(slices.DeleteFunc(slices.Clone(pickups), isRefused), []grid.SwitchIndex{sw})[sw]
}

// allotUtilityHeadroom returns the error of each of pickups that gets none. One that its source refuses takes no turn.
func (a *Advisor) allotUtilityHeadroom(pickups []grid.SwitchIndex) map[grid.SwitchIndex]error {
	conflicts := map[grid.SwitchIndex]error{}
	var candidates []grid.SwitchIndex
	for _, sw := range pickups {
		if len(candidates) == maxUtilityPickupCount {
			conflicts[sw] = errUtilityPickups
		} else if conflicts[sw] = a.admitOnSource(sw, a.findDeadSide(sw)); conflicts[sw] == nil {
			candidates = append(candidates, sw)
		}
	}
	maps.Copy(conflicts, a.allotHeadroom(nil, candidates))
	return conflicts
}

// digestUtilityPickups changes with the competitors for the allowance of the whole utility, and with the dead load.
func (a *Advisor) digestUtilityPickups() (digest uint64) {
	if !a.current.HasUtilityAllowance() {
		return 0
	}
	const multiplier = 1_000_003
	digest = uint64(a.current.CountDeadSegments())
	for _, sw := range a.listUtilityPickups() {
		digest = digest*multiplier + uint64(sw)
	}
	return digest
}
