package replica

import (
	"fmt"

	"fenmark.example/fenmark/internal/replication"
)

// SetReplicas replaces Config.Count and Config.RemovedMask. See replication.Node.SetReplicas.
func (r *Replica) SetReplicas(count int, removedMask uint32) {
	r.config.Count, r.config.RemovedMask = count, removedMask
	r.node.SetReplicas(count, removedMask)
}

// advanceGroupChange follows a step that has left nothing in the draft. Only the logged manifest sets the target, so a
// log that names a later manifest also has every change that an earlier one began.
func (r *Replica) advanceGroupChange() {
	var target uint32
	if logged := r.GetLoggedManifest(); logged.IsSecured && len(r.manifest.Digests) > 0 &&
		r.manifest.Digests[0] == logged.Digest {
		target = r.manifest.NextGroup
	}
	r.node.SetTargetGroup(target)
	r.node.AdvanceGroupChange()
}

// getReachableMembers is relay.getReachableMask without the learners.
func (r *Replica) getReachableMembers() uint32 {
	return r.relay.getReachableMask() & r.status.Group.GetMembers()
}

// describeGroupChange returns a problem while a change of the group is unfinished, or "".
func (r *Replica) describeGroupChange() string {
	switch next := r.manifest.NextGroup; {
	case next != 0 && !r.status.Group.HasQuorum(r.relay.getReachableMask()):
		return fmt.Sprintf("group changing: the log gives the votes to replicas %v, of which too few answer: start "+
			"them, or run `fenmark admin takeover` if they are lost",
			replication.ListIndexes(r.status.Group.GetMembers()))
	case !r.status.Leading || next == 0:
		return ""
	case r.status.Group.IsJoint():
		return fmt.Sprintf("group changing: a majority of replicas %v and one of %v must run, until the witness "+
			"controllers have saved the change", replication.ListIndexes(r.status.Group.Outgoing),
			replication.ListIndexes(r.status.Group.Voters))
	default:
		return fmt.Sprintf("group changing to replicas %v: repeat `fenmark admin set-group` if it was interrupted",
			replication.ListIndexes(next))
	}
}
