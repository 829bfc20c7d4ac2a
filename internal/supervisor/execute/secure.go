package execute

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/witnessset"
)

const (
	// replicaLagTolerance is how long after a commit the leader waits for every replica before it also polls the witnesses.
	replicaLagTolerance = 20 * time.Millisecond
	// The set of witnesses is first reviewed firstReviewDelay into a term, which keeps that work out of a failover.
	firstReviewDelay = time.Second
	reviewInterval   = time.Minute
	// witnessFailureTime is for how long a witness may be silent, or fail to save a position, before it is replaced.
	witnessFailureTime = 10 * time.Minute
)

// securer has the witnesses save the entries that answers rely on, while a replica lacks them. It also maintains the set of witnesses.
type securer struct {
	*term.Term
	// witnessedVersion is the highest index that a write quorum has saved in this term.
	witnessedVersion uint64
	// requiredVersion, unless it is 0, must be saved even if it is secured.
	requiredVersion uint64
	// awaitedVersion is the oldest index that waits to be secured, or 0. The witnesses are polled from pollAt on.
	awaitedVersion   uint64
	pollAt, reviewAt time.Duration
	// retirementVersion, unless it is 0, ends the previous set once it is secured.
	retirementVersion uint64
	// saveChecks holds the controllers that a review has asked to save a position, and that have not yet. The first review of a term asks none.
	saveChecks  []saveCheck
	hasReviewed bool
}

// saveCheck is a request to the controller of sw, at requestedAt, to save version.
type saveCheck struct {
	sw          grid.SwitchIndex
	version     uint64
	requestedAt time.Duration
}

func newSecurer(t *term.Term, now time.Duration) *securer {
	s := &securer{Term: t, reviewAt: now + firstReviewDelay}
	if members := t.Committed.ListWitnesses(t.InitialWitnesses); witnessset.CountPresent(t.Model, members) < len(members) {
		s.reviewAt = now
	}
	return s
}

// needsEntry reports that a change of the set waits for the draft's entry.
func (s *securer) needsEntry() bool { return s.retirementVersion == s.Draft.Version }

// getUnsecuredVersion returns the last committed index that must be secured and is not, or 0.
func (s *securer) getUnsecuredVersion() uint64 {
	required := max(s.Committed.GetReliedVersion(), s.Committed.Policy().ManifestIndex, s.Progress.SkipIndex)
	if s.retirementVersion <= s.Committed.Version {
		required = max(required, s.retirementVersion)
	}
	if required <= s.Progress.SecuredIndex {
		return 0
	}
	return required
}

func (s *securer) secureEntries() {
	s.retirePreviousSet()
	s.reviewSet()
	required := s.getUnsecuredVersion()
	if s.awaitedVersion <= s.Progress.SecuredIndex {
		s.awaitedVersion, s.pollAt = required, s.Now+replicaLagTolerance
	}
	if s.Now < s.pollAt {
		required = 0
	}
	if required = max(required, s.requiredVersion); required <= s.witnessedVersion {
		return
	}
	witnessed := s.Contacts.PollWitnesses(s.Draft.ListWitnesses(s.InitialWitnesses), required)
	if previous := s.Draft.Policy().PreviousWitnesses; previous != nil {
		witnessed = min(witnessed, s.Contacts.PollWitnesses(previous.Addresses, required))
	}
	s.witnessedVersion = max(s.witnessedVersion, witnessed)
}

// retirePreviousSet ends a change of the set. A candidate names the set of its applied state, so the previous one must first witness
// an entry that was proposed after the change had committed: a replica that holds that entry has also stored the commit.
func (s *securer) retirePreviousSet() {
	switch policy := s.Draft.Policy(); {
	case policy.PreviousWitnesses == nil || s.Committed.Version < policy.Witnesses.Version:
	case s.retirementVersion == 0:
		s.retirementVersion = s.Draft.Version
	case s.Progress.SecuredIndex >= s.retirementVersion:
		s.retirementVersion, s.reviewAt = 0, s.Now // The model may have changed again.
		s.Draft.UpdatePolicy(func(policy *statepb.Policy) { policy.PreviousWitnesses = nil })
	}
}

// reviewSet replaces the members that the model has lost, or that have long been silent, as a revoked controller is.
func (s *securer) reviewSet() {
	if s.Now < s.reviewAt {
		return
	}
	s.reviewAt = s.Now + reviewInterval
	members := s.Draft.ListWitnesses(s.InitialWitnesses)
	s.checkSaves(members)
	hasFailed := func(sw grid.SwitchIndex) bool {
		if index := s.findSaveCheck(sw); index >= 0 && s.Now-s.saveChecks[index].requestedAt >= witnessFailureTime {
			return true
		}
		if slices.Contains(members, uint32(s.Model.GetAddress(sw))) {
			return s.Contacts.IsSilentFor(sw, witnessFailureTime)
		}
		return !s.Links.Link(sw).IsHeard() || s.Contacts.IsSilent(sw) // It may not be installed yet.
	}
	if s.Draft.Policy().PreviousWitnesses != nil ||
		s.Draft.ModelRecord() == nil && s.Draft.Policy().Witnesses == nil &&
			!slices.ContainsFunc(members, func(address uint32) bool { return hasFailed(s.Model.FindSwitchAt(int(address))) }) {
		return
	}
	if next := witnessset.ChooseNext(s.Model, members, hasFailed); !slices.Equal(next, members) {
		s.Counters["witness_set_changed"]++
		s.Draft.UpdatePolicy(func(policy *statepb.Policy) {
			policy.PreviousWitnesses, policy.Witnesses = &statepb.WitnessSet{Addresses: members}, &statepb.WitnessSet{Addresses: next, Version: s.Draft.Version}
		})
	}
}

// checkSaves finds the failed disks of members before a write needs them, which is only while a replica is down.
func (s *securer) checkSaves(members []uint32) {
	isSaved := func(check saveCheck) bool { return s.Contacts.IsWitnessed([]grid.SwitchIndex{check.sw}, check.version) }
	s.saveChecks = slices.DeleteFunc(s.saveChecks, isSaved)
	for _, address := range members {
		check := saveCheck{s.Model.FindSwitchAt(int(address)), s.Committed.Version, s.Now}
		if s.hasReviewed && check.sw != grid.None && s.findSaveCheck(check.sw) < 0 && !isSaved(check) {
			s.saveChecks = append(s.saveChecks, check)
		}
	}
	s.hasReviewed = true
}

func (s *securer) findSaveCheck(sw grid.SwitchIndex) int {
	return slices.IndexFunc(s.saveChecks, func(check saveCheck) bool { return check.sw == sw })
}

func (s *securer) getDeadline() time.Duration {
	switch {
	case s.getUnsecuredVersion() == 0:
		return s.reviewAt
	case s.awaitedVersion == 0:
		return s.Now
	case s.Now < s.pollAt:
		return min(s.reviewAt, s.pollAt)
	}
	return min(s.reviewAt, s.Now+term.StepInterval)
}

// RequireWitnesses has the next steps poll the witnesses until they have saved the committed entry at index, even if
// every replica has it. 0 requires nothing.
func (l *Leader) RequireWitnesses(index uint64) { l.securer.requiredVersion = index }

// GetWitnessedVersion returns the highest index that a write quorum of witnesses has saved in this term.
func (l *Leader) GetWitnessedVersion() uint64 { return l.securer.witnessedVersion }

// HasAwaitedWitnessesFor reports that a committed entry has waited to be secured for at least duration, as of the last step.
func (l *Leader) HasAwaitedWitnessesFor(duration time.Duration) bool {
	s := l.securer
	return s.awaitedVersion > s.Progress.SecuredIndex && s.Now-s.pollAt >= duration
}
