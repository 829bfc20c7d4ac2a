package replica

import (
	"math"
	"slices"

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

// InstalledManifest describes the replica's own manifest.
type InstalledManifest struct {
	// Digests identifies the manifest, and then its ancestors.
	Digests []string
	// IsOnMajority lets a leader log the manifest. A logged one outranks every other, so a change that failed must not be.
	IsOnMajority bool
	// PeersAhead has a bit for each peer whose manifest is in force, and has changes that this one lacks.
	PeersAhead uint32
	// Sites has the site of each replica, or empty strings.
	Sites []string
	// NextGroup, unless it is 0, has a bit for each replica that is to vote.
	NextGroup uint32
	// Fence is zero unless there has been a takeover.
	Fence execute.Fence
}

// SetManifest takes each change of the installed manifest, or of the peers' agreement with it.
func (r *Replica) SetManifest(manifest InstalledManifest) {
	r.manifest, r.inputsPending = manifest, true
}

// handOverToPeerAhead ends the leadership of a replica that refuses every token, if another can take over.
func (c *fieldCheck) handOverToPeerAhead() (isStarted bool) {
	for peer := range c.config.Count {
		if c.manifest.PeersAhead&(1<<peer) != 0 && c.isComparable(peer) && c.handOverLeadership(peer, "it has the manifest in force") {
			return true
		}
	}
	return false
}

// GetLoggedManifest describes the committed state as of the last Flush.
func (r *Replica) GetLoggedManifest() LoggedManifest {
	policy := r.supervisor.Committed.Policy()
	return LoggedManifest{Digest: policy.ManifestDigest, IsCurrent: r.isServing(), IsSecured: r.status.SecuredIndex >= policy.ManifestIndex}
}

// SetKeys replaces the field keyring. A leader whose keyring differs from the logged one reissues the grants, which hold peer keys.
func (r *Replica) SetKeys(keys *fieldlink.Keyring) {
	r.shared.stateMutex.Lock()
	defer r.shared.stateMutex.Unlock()
	r.takeReports(math.MaxInt)
	r.checkClock()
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

// isRevoked reports that the controller of sw has had a key revoked,
// and has not been heard with a valid one since this boot.
func (r *Replica) isRevoked(sw grid.SwitchIndex) bool {
	revokedThrough := r.config.Keys.RevokedThrough[r.gateway.getAddress(sw)]
	return revokedThrough > 0 && r.supervisor.Links.Link(sw).KeyGeneration <= revokedThrough
}

// checkManifest sets lacksManifest. The replica then exchanges no datagram with the field, as if its link were down, and relies on the others.
func (r *Replica) checkManifest() {
	wasLacking, logged := r.lacksManifest, r.supervisor.Committed.Policy().ManifestDigest
	if r.lacksManifest = r.manifest.PeersAhead != 0 || logged != "" && !slices.Contains(r.manifest.Digests, logged); r.lacksManifest && !wasLacking {
		r.config.Logger.Warn("the installed manifest lacks a change that is in force, so its field keys are not used")
		r.discardStatuses()
		r.status = r.node.Status()
	}
}
