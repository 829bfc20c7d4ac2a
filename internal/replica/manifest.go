package replica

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
