package state

// An entry is secured once no loss of a minority of the replicas' disks can remove it from the log.
// A commit is not enough: one old disk can hide an entry that only a majority holds.

// GetSecuredVersion returns the highest index that the log records as secured. In a Draft, that holds only after the commit.
func (s *State) GetSecuredVersion() uint64 { return s.securedVersion }

// GetReliedVersion returns the index of the last entry on which an answer relies: one with a receipt, a tag or an applied plan.
func (s *State) GetReliedVersion() uint64 { return s.reliedVersion }

// PutSecuredVersion logs that every replica holds the entries up to version, or that a quorum of witnesses has saved it.
func (d *Draft) PutSecuredVersion(version uint64) {
	d.securedVersion, d.entry.SecuredVersion = version, version
}
