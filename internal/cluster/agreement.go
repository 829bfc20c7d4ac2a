package cluster

import (
	"crypto/x509"
	"errors"
	"slices"
	"sync"

	"fenmark.example/fenmark/internal/replication"
)

// Agreement compares a replica's manifest with those of its peers, and with the one that its log names.
type Agreement struct {
	// IsOnMajority means that a majority has stored the manifest, so that it may be logged.
	IsOnMajority bool
	// PeersAhead has a bit for each peer whose manifest is in force, and has changes that this replica's lacks.
	PeersAhead uint32
}

// agreementState is what a replica has learned about the manifest in force since its start.
type agreementState struct {
	mutex sync.Mutex
	// held has each replica's latest manifest, or nil.
	held              [replication.MaxReplicas]*Manifest
	loggedDigest      string
	hasSeenCurrentLog bool
	isLogCurrent      bool

	// The other fields are derived by compareManifests.
	Agreement
	lacksLogged bool
	// agreeingPeers has a bit for each peer that has had no change in force which the installed manifest lacked.
	agreeingPeers uint32
}

// lockAgreement returns the state for the installed manifest. The caller must unlock its mutex.
func (r *Replica) lockAgreement() *agreementState {
	a := &r.agreement
	a.mutex.Lock()
	if a.held[r.Config.Index] != r.Manifest() {
		r.compareManifests()
	}
	return a
}

func (r *Replica) compareManifests() {
	a, installed := &r.agreement, r.Manifest()
	a.held[r.Config.Index] = installed
	held := a.held[:len(installed.Replicas)]
	members := installed.selectMembers(held)
	a.lacksLogged = !installed.includesDigest(a.loggedDigest)
	a.Agreement = Agreement{IsOnMajority: isMajority(members, installed.IsEqual)}
	for index, manifest := range held {
		switch {
		case manifest == nil || index == r.Config.Index:
		case installed.Includes(manifest):
			a.agreeingPeers |= 1 << index
		case !manifest.includesDigest(a.loggedDigest): // Its change failed, and it refuses every later one.
			a.agreeingPeers |= 1 << index
		case a.lacksLogged || isMajority(members, manifest.IsEqual):
			a.PeersAhead |= 1 << index
		}
	}
}

// GetAgreement describes the installed manifest, which it also returns.
func (r *Replica) GetAgreement() (*Manifest, Agreement) {
	a := r.lockAgreement()
	defer a.mutex.Unlock()
	return a.held[r.Config.Index], a.Agreement
}

// ObservePeerManifest notes that the accepted replica with that index holds data, which InstallPeerManifest has been given.
func (r *Replica) ObservePeerManifest(index int, data []byte) {
	manifest, _ := parseManifest("manifest", data, r.authorities.Load()) // An invalid one counts as none.
	a := r.lockAgreement()
	defer a.mutex.Unlock()
	a.held[index] = manifest
	r.compareManifests()
}

// ObserveLoggedManifest notes the digest of the manifest that the committed log names. isCurrent means that the log is provably recent.
func (r *Replica) ObserveLoggedManifest(digest string, isCurrent bool) {
	a := r.lockAgreement()
	defer a.mutex.Unlock()
	a.isLogCurrent = isCurrent
	if a.hasSeenCurrentLog = a.hasSeenCurrentLog || isCurrent; a.loggedDigest != digest {
		a.loggedDigest = digest
		r.compareManifests()
	}
}

// MayBeRevoked reports that the log names a change that the installed manifest lacks, and that no peer's manifest with that change accepts certificate.
func (r *Replica) MayBeRevoked(certificate *x509.Certificate) bool {
	a := r.lockAgreement()
	defer a.mutex.Unlock()
	for index, manifest := range a.held {
		if a.PeersAhead&(1<<index) != 0 {
			if _, isAccepted := manifest.FindReplica(certificate); isAccepted {
				return false
			}
		}
	}
	return a.lacksLogged
}

// CheckManifestInForce returns an error if the installed manifest may accept credentials that have been revoked.
// A bare majority may consist of replicas that were down and replicas on old disks, so its manifests count only together with a current log.
func (r *Replica) CheckManifestInForce() error {
	a := r.lockAgreement()
	defer a.mutex.Unlock()
	switch agreeing, manifest := a.agreeingPeers|1<<r.Config.Index, r.Manifest(); {
	case a.lacksLogged:
		return errors.New("its manifest lacks a change that the log names; start the other replicas, or run `fenmark admin sync` from the newest cluster directory")
	case a.PeersAhead != 0:
		return errors.New("its manifest lacks a change that a majority has; run `fenmark admin sync` from the newest cluster directory")
	case !manifest.GetGroup().HasQuorum(agreeing):
		return errors.New("since its start, no majority has confirmed its manifest; start the other replicas, and if that does not help, run `fenmark admin sync`")
	case replication.BuildMask(manifest.ListAdmitted()...)&^agreeing != 0 && !a.hasSeenCurrentLog:
		return errors.New("since its start, neither a leader nor every replica has confirmed its manifest")
	case manifest.NextGroup != nil && !slices.Contains(manifest.NextGroup, r.Config.Index) && !a.isLogCurrent:
		return errors.New("`fenmark admin set-group` may have removed it, after which it gets no manifest; " +
			"stop it once that command has succeeded")
	}
	return nil
}

func (r *Replica) getLoggedDigest() string {
	a := r.lockAgreement()
	defer a.mutex.Unlock()
	return a.loggedDigest
}
