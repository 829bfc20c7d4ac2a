package replica

import (
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute"
)

// LoggedManifest is what the committed log holds about the manifest. An old disk can lose a manifest, but not a secured entry.
type LoggedManifest struct {
	// Digest is "" if no manifest has been logged.
	Digest string
	// IsCurrent means that the committed state is provably recent.
	IsCurrent bool
	// IsSecured means that no loss of a minority of the replicas' disks can remove the entry.
	IsSecured bool
}

// SetManifestDigests sets the digests of the installed manifest and then of its ancestors. A leader logs the first.
func (r *Replica) SetManifestDigests(digests []string) {
	r.manifestDigests, r.inputsPending = digests, true
}

// GetLoggedManifest describes the committed state as of the last Flush.
func (r *Replica) GetLoggedManifest() LoggedManifest {
	policy := r.supervisor.Committed.Policy()
	return LoggedManifest{Digest: policy.ManifestDigest, IsCurrent: r.isServing(), IsSecured: r.status.SecuredIndex >= policy.ManifestIndex}
}

// SetKeys replaces the field keyring. A leader whose keyring differs from the logged one reissues the grants, which hold peer keys.
func (r *Replica) SetKeys(keys *fieldlink.Keyring) {
	r.takeReports()
	r.gateway.endpoint.SetKeys(keys)
	r.config.Keys, r.gateway.keyringDigest, r.inputsPending = keys, keys.ComputeDigest(), true
	if r.supervisor.Leader != nil {
		return // It has already acted on its statuses.
	}
	// A replica that was down learns of a revocation late, so its statuses may be newer than that.
	for sw := range grid.SwitchIndex(len(r.Model().Switches)) {
		if keys.IsRevoked(r.gateway.getAddress(sw), r.supervisor.Links.Link(sw).KeyGeneration) {
			r.supervisor.Links.DiscardLink(sw)
		}
	}
}

// checkManifest sets lacksManifest. The replica then exchanges no datagram with the field, as if its link were down, and relies on the others.
func (r *Replica) checkManifest() {
	wasLacking := r.lacksManifest
	if r.lacksManifest = !execute.IncludesLoggedManifest(r.manifestDigests, r.supervisor.Committed.Policy()); r.lacksManifest && !wasLacking {
		r.config.Logger.Warn("the installed manifest lacks a change that the log names, so its field keys are not used")
		r.discardStatuses()
		r.status = r.node.Status()
	}
}
