package execute

import "fenmark.example/fenmark/internal/supervisor/state/statepb"

// recordKeyring reissues every grant if their peer keys derive from another keyring than this replica's.
func (l *Leader) recordKeyring() {
	if digest := l.Field.GetKeyringDigest(); digest != l.Draft().Policy().KeyringDigest {
		l.shared.Draft.UpdatePolicy(func(policy *statepb.Policy) { policy.KeyringDigest = digest })
		l.ReissueAllGrants()
	}
}
