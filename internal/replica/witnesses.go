package replica

import (
	"fmt"
	"slices"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replication"
	"fenmark.example/fenmark/internal/util/workers"
)

// A recovering replica polls its set of witnesses once in each minWitnessPollPeriod. It also polls one controller of every substation
// at each witnessPollInterval, in rotation, which takes under half of a collector. The rotation slows by
// slowRotationFactor after replication.WitnessWindow, so that the set's answers pass a narrow collector.
const (
	witnessPollInterval  = 8 * time.Millisecond
	minWitnessPollPeriod = 100 * time.Millisecond
	witnessPollsInPeriod = int(minWitnessPollPeriod / witnessPollInterval)
	slowRotationFactor   = 8
)

// witnessPolls paces the polls of a recovery.
type witnessPolls struct {
	dueAt time.Duration
	// tickCount counts the intervals since the polls began, and rotationCount the rounds of the rotation since the boot.
	tickCount, rotationCount int
}

func (r *Replica) getWitness(sw grid.SwitchIndex) replication.Witness {
	link := r.supervisor.Links.Link(sw)
	return replication.Witness{
		Address: uint32(r.Model().GetAddress(sw)), Term: link.Status.WitnessTerm, Index: link.Status.WitnessIndex,
		History: link.Status.WitnessHistory, SampledAfter: link.SampledAfter, KeyGeneration: link.KeyGeneration,
	}
}

// hasLostWitnesses reports that a write quorum of the witnesses shows a later term than this replica's. A majority with
// a copy of a replica's directory can still prove its view then, although another one acknowledges writes.
func (r *Replica) hasLostWitnesses() bool {
	members, laterCount := r.supervisor.ListWitnesses(), 0
	for _, address := range members {
		sw := r.Model().FindSwitchAt(int(address))
		if sw != grid.None && r.Model().HasController(sw) &&
			r.supervisor.Links.Link(sw).Status.WitnessTerm > r.status.Term {
			laterCount++
		}
	}
	return laterCount >= replication.GetWriteQuorum(len(members))
}

// isWitnessRevoked implements replication.Config.IsWitnessRevoked. A retired generation does not count.
func (r *Replica) isWitnessRevoked(witness replication.Witness) bool {
	revokedThrough := r.config.Keys.RevokedThrough[fieldlink.ControllerAddress(int(witness.Address))]
	return revokedThrough > 0 && witness.KeyGeneration <= revokedThrough
}

// isLossSecured implements replication.Config.IsLossSecured.
func (r *Replica) isLossSecured(term, index uint64) bool {
	committed := r.supervisor.Committed
	return committed.IsLossLogged(term, index) && r.status.SecuredIndex >= committed.Policy().ConflictVersion
}

// hasUnloggedConflict reports a known loss of entries for which the committed state has not stopped closing.
func (r *Replica) hasUnloggedConflict() bool {
	return r.status.HistoryConflict && slices.ContainsFunc(r.node.ListConflicts(), func(c replication.Conflict) bool {
		return !r.supervisor.Committed.IsLossLogged(c.Term, c.Index)
	})
}

// checkStoredWitnesses compares the statuses that arrived before this replica led with its log.
func (r *Replica) checkStoredWitnesses() {
	for _, sw := range workers.SelectElements(r.config.Workers, r.Model().Controllers, func(sw grid.SwitchIndex) bool {
		status := &r.supervisor.Links.Link(sw).Status
		return r.node.IsWitnessRelevant(status.WitnessTerm, status.WitnessIndex, status.WitnessHistory)
	}) {
		r.node.CheckWitness(r.getWitness(sw))
	}
	r.status = r.node.Status()
}

// pollWitnesses asks the controllers for the log positions that they have seen, while recovery needs them.
func (r *Replica) pollWitnesses() {
	p := &r.witnessPolls
	if !r.needsWitnesses() {
		p.tickCount = 0
		return
	} else if r.now < p.dueAt {
		return
	}
	p.dueAt = r.now + witnessPollInterval
	model := r.Model()
	if members, slot := r.supervisor.ListWitnesses(), p.tickCount%witnessPollsInPeriod; slot < len(members) {
		if sw := model.FindSwitchAt(int(members[slot])); sw != grid.None && model.Switches[sw].Remote {
			r.gateway.sendLeaderlessPoll(sw)
		}
	}
	if p.tickCount++; p.tickCount > int(replication.WitnessWindow/witnessPollInterval) && p.tickCount%slowRotationFactor != 0 {
		return
	}
	p.rotationCount++
	for i := range model.Substations {
		// A small substation is not polled faster than its controllers can answer.
		switches := model.Substations[i].Switches
		if index := p.rotationCount % max(len(switches), witnessPollsInPeriod); index < len(switches) && model.Switches[switches[index]].Remote {
			r.gateway.sendLeaderlessPoll(switches[index])
		}
	}
}

// describeRecoveryObstacle returns what this replica's recovery waits for and the way out, or "".
func (r *Replica) describeRecoveryObstacle(isDeadlocked bool) string {
	obstacle := r.node.FindObstacle()
	if isDeadlocked && (obstacle.Kind == replication.NoObstacle || obstacle.Kind == replication.HasDiverged) {
		return r.describeDeadlock()
	}
	switch obstacle.Kind {
	case replication.KeepsLog:
		return fmt.Sprintf("log kept: the leader lacks writes of this replica that may be acknowledged, and only %d of "+
			"the required %d witness controllers rule that out: start the other replicas, or repair the radio; "+
			"failing that, stop any copy of a replica's directory, and restore from an offline backup of this "+
			"replica, since `fenmark closing resume` would discard those writes",
			obstacle.HeardCount, obstacle.RequiredCount)
	case replication.AwaitsIntactMajority:
		return "log lost, and no intact majority can supply it: start every other replica, or restore from an offline backup of an intact one"
	case replication.HasDiverged:
		return "log diverged: the others lost entries that this replica committed, and it sets them aside once " +
			"a leader or a quorum of the witness controllers answers: start the other replicas, or repair the radio"
	case replication.AwaitsWitnesses:
		return fmt.Sprintf("restarted within a bare majority, and %d of the required %d witness controllers answer: start the other replicas, or repair the radio",
			obstacle.HeardCount, obstacle.RequiredCount)
	case replication.AwaitsEntry:
		return fmt.Sprintf("controller %s has witnessed entry %d of term %d, which no running replica holds: start the other replicas, or restore a backup; "+
			"if that controller served another cluster, revoke it and restart the replicas",
			r.nameWitness(obstacle.Witness), obstacle.Witness.Index, obstacle.Witness.Term)
	case replication.IsReplaced:
		if obstacle.Witness.KeyGeneration == 0 {
			return "cluster replaced: another replica has taken over, so this one has stopped for good, and keeps " +
				"its data for `fenmark admin offline-backup`"
		}
		return fmt.Sprintf("cluster replaced: controller %s obeys a later cluster, so this one has stopped for good, "+
			"and keeps its data for `fenmark admin offline-backup`; if there is no such cluster, check the clock and "+
			"restore again, or revoke that controller and restart the replicas", r.nameWitness(obstacle.Witness))
	}
	if r.isSuperseded && r.status.Leading {
		return "superseded: the witness controllers obey a later leader, so this one answers no query: stop any copy " +
			"of a replica's directory, and restore the links between the replicas"
	}
	return ""
}

// describeDeadlock returns the way out for a majority that elects no leader.
func (r *Replica) describeDeadlock() string {
	heardCount, lackedCount := 0, 0
	for _, address := range r.supervisor.ListWitnesses() {
		sw := r.Model().FindSwitchAt(int(address))
		if sw == grid.None || !r.Model().HasController(sw) {
			continue
		}
		if witness := r.getWitness(sw); witness.Index != 0 {
			if heardCount++; !r.node.HoldsWitnessedEntry(witness) {
				lackedCount++
			}
		}
	}
	return fmt.Sprintf("no leader elected: the logs may have forked, and this one lacks the entries of %d of the %d "+
		"witness controllers heard: start every replica, and repair the radio; failing that, take an offline backup "+
		"of each replica, keep them all, and restore the one that lacks the fewest", lackedCount, heardCount)
}

func (r *Replica) nameWitness(witness replication.Witness) string {
	if sw := r.Model().FindSwitchAt(int(witness.Address)); sw != grid.None {
		return r.Model().Switches[sw].ID
	}
	return fmt.Sprintf("at address %d", witness.Address)
}
