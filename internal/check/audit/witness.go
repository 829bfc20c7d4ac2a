package audit

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/witnessset"
)

// findWitnessSilence returns when too few witness controllers have an uplink for a write, and for a recovery.
func (t *timeline) findWitnessSilence(model *grid.Model) (forWrite, forRecovery intervalSet) {
	members := witnessset.ChooseInitial(model)
	// silences[count] is when at least count members are silent.
	silences := make([]intervalSet, len(members)+2)
	silences[0] = intervalSet{{-forever, forever}}
	for _, address := range members {
		noUplink := unite(t.switches[model.FindSwitchAt(int(address))].noUplink)
		for count := len(members); count > 0; count-- {
			silences[count] = unite(silences[count], silences[count-1].intersect(noUplink))
		}
	}
	// A write needs a majority of them, and a recovery two members of each majority.
	majorityCount := len(members)/2 + 1
	return silences[len(members)-majorityCount+1], silences[max(majorityCount-1, 1)]
}

// findUnsecured returns when no plan can be shown as applied: with no majority, or without one replica during witnessSilence.
func (m *majority) findUnsecured(witnessSilence intervalSet) intervalSet {
	unsecured := m.unreachable
	for _, outside := range m.outside {
		unsecured = unite(unsecured, outside.intersect(witnessSilence))
	}
	return unsecured
}
