package advice

import (
	"fmt"
	"slices"

	"fenmark.example/fenmark/internal/grid"
)

// Under an allowance for the whole utility, the closes by hand on all sources compete.

// maxUtilityPickupCount bounds the checks of one answer. The other closes wait for a later one.
const maxUtilityPickupCount = 64

var errUtilityPickups = fmt.Errorf(
	"the utility's allowance is kept for the %d closes by hand with the longest outages", maxUtilityPickupCount)

// listUtilityPickups returns the closes by hand that may be advised under an allowance for the whole utility.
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
		a.utilityPickups = a.sortByOutageStart(pickups)[:min(len(pickups), maxUtilityPickupCount)]
	}
	return a.utilityPickups
}

// admitOnUtility returns why the allowance of the whole utility has no room for sw, which its source admits, or nil.
func (a *Advisor) admitOnUtility(sw grid.SwitchIndex) error {
	if !a.current.HasUtilityAllowance() {
		return nil
	}
	pickups := a.listUtilityPickups()
	if !slices.Contains(pickups, sw) {
		if len(pickups) == maxUtilityPickupCount {
			return errUtilityPickups
		}
		return a.allotHeadroom(slices.Clip(pickups), []grid.SwitchIndex{sw})[sw]
	}
	if a.closeConflicts[grid.None] == nil {
		isRefused := func(other grid.SwitchIndex) bool { return a.admitOnSource(other, a.findDeadSide(other)) != nil }
		a.closeConflicts[grid.None] = a.allotHeadroom(nil, slices.DeleteFunc(slices.Clone(pickups), isRefused))
	}
	return a.closeConflicts[grid.None][sw]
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
