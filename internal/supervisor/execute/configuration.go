package execute

import (
	"cmp"
	"slices"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/contact"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/workers"
)

// recordKeyring reissues every grant if their peer keys derive from another keyring than this replica's.
func (l *Leader) recordKeyring() {
	if digest := l.Field.GetKeyringDigest(); digest != l.Draft().Policy().KeyringDigest {
		l.sharedTerm.Draft.UpdatePolicy(func(policy *statepb.Policy) { policy.KeyringDigest = digest })
		l.ReissueAllGrants()
	}
}

// recordManifest logs the first of digests if the others, its ancestors, include the logged one.
func (l *Leader) recordManifest(digests []string) {
	if logged := l.Draft().Policy().ManifestDigest; logged == "" && len(digests) > 0 || slices.Index(digests, logged) > 0 {
		l.sharedTerm.Draft.UpdatePolicy(func(policy *statepb.Policy) {
			policy.ManifestDigest, policy.ManifestIndex = digests[0], l.Draft().Version
		})
	}
}

// recordReplicaSettings logs the settings of the replicas in contact. Those of the others stay in force.
func (l *Leader) recordReplicaSettings(heard []*statepb.Settings) {
	earlier := l.Draft().Policy()
	if slices.EqualFunc(heard, earlier.ReplicaSettings, func(a, b *statepb.Settings) bool {
		return a == nil || term.ListSettingValues(a) == term.ListSettingValues(b)
	}) {
		return
	}
	l.sharedTerm.Draft.UpdatePolicy(func(policy *statepb.Policy) {
		policy.ReplicaSettings = make([]*statepb.Settings, len(heard))
		copy(policy.ReplicaSettings, earlier.ReplicaSettings)
		for index, settings := range heard {
			policy.ReplicaSettings[index] = cmp.Or(settings, policy.ReplicaSettings[index], &statepb.Settings{})
		}
	})
	if contact.GetGrantSenseUS(l.Draft().Policy()) != contact.GetGrantSenseUS(earlier) {
		l.ReissueAllGrants()
	}
	l.AdoptSettings()
}

// recordSlowestController logs the longest sensing delay that any controller reports above that of its grant.
func (l *Leader) recordSlowestController(updates []grid.SwitchIndex) {
	logged := l.Draft().Policy().SlowestController
	// A controller reports its delay only under a grant. Until then, the logged one holds.
	getSenseUS := func(sw grid.SwitchIndex) uint32 {
		status := &l.Links.Link(sw).Status
		if status.GrantVersion == 0 && logged != nil && int(logged.Address) == l.Model.GetAddress(sw) && l.Model.Switches[sw].Remote {
			return logged.SenseUs
		}
		return status.GrantConflict.SenseUS
	}
	isCurrent := l.hasResumed && !slices.ContainsFunc(updates, func(sw grid.SwitchIndex) bool { return getSenseUS(sw) > logged.GetSenseUs() })
	if logged != nil {
		sw := l.Model.FindSwitchAt(int(logged.Address))
		isCurrent = isCurrent && sw != grid.None && getSenseUS(sw) == logged.SenseUs
	}
	if isCurrent {
		return
	}
	var slowest *statepb.ControllerSense
	for _, sw := range workers.SelectElements(l.Workers, l.Model.Controllers, func(sw grid.SwitchIndex) bool {
		return getSenseUS(sw) > 0
	}) {
		if senseUS := getSenseUS(sw); senseUS > slowest.GetSenseUs() {
			slowest = &statepb.ControllerSense{Address: uint32(l.Model.GetAddress(sw)), SenseUs: senseUS}
		}
	}
	if slowest.GetSenseUs() != logged.GetSenseUs() || slowest.GetAddress() != logged.GetAddress() {
		l.sharedTerm.Draft.UpdatePolicy(func(policy *statepb.Policy) { policy.SlowestController = slowest })
	}
	if slowest.GetSenseUs() != logged.GetSenseUs() {
		l.AdoptSettings()
	}
}
