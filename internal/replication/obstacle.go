package replication

// ObstacleKind tells what a recovering replica waits for.
type ObstacleKind int

// The obstacles.
const (
	NoObstacle ObstacleKind = iota
	// AwaitsIntactMajority means that the replica has lost data, and that too few others can supply it.
	AwaitsIntactMajority
	// AwaitsWitnesses means that a bare majority has heard too few witnesses.
	AwaitsWitnesses
	// AwaitsEntry means that no replica that has reported holds a witnessed entry.
	AwaitsEntry
	// HasDiverged means that the leader, or a candidate, has continued without entries that this replica has committed.
	HasDiverged
	// IsReplaced means that a controller obeys a cluster that was restored from a backup after this one began.
	IsReplaced
	// KeepsLog means that the leader lacks a write of this replica, which may be secured.
	KeepsLog
)

// Obstacle is the reason for which a recovering replica takes part in no election.
type Obstacle struct {
	Kind ObstacleKind
	// HeardCount and RequiredCount belong to AwaitsWitnesses and KeepsLog, and
	// Witness to AwaitsEntry and IsReplaced.
	HeardCount, RequiredCount int
	Witness                   Witness
}

// FindObstacle returns what keeps this replica from voting, once an ordinary recovery would have ended.
func (n *Node) FindObstacle() Obstacle {
	r, members := &n.recovery, n.listWitnesses()
	_, longest, _ := n.summarizeReports()
	longest.advanceTo(n.log.getLast())
	switch heardCount := n.countAnswers(members); {
	case r.replacedBy != nil:
		return Obstacle{Kind: IsReplaced, Witness: *r.replacedBy}
	case n.isKeepingLog() && n.now-n.divergence.keeping.startedAt >= 2*WitnessWindow:
		leader := n.describeKeptLeader()
		return Obstacle{
			Kind: KeepsLog, RequiredCount: GetRecoveryQuorum(len(leader.witnesses)),
			HeardCount: countWitnesses(n.divergence.witnesses, leader.witnesses, leader.last, leader.holdsCommitted),
		}
	case n.isContradicted():
		return Obstacle{Kind: HasDiverged}
	case r.isTrusted || n.now-max(r.phaseStartedAt, n.election.leaderHeardAt) < WitnessWindow:
	case r.isLost && !r.hasJoined && r.witnessPhase != witnessesCollecting:
		return Obstacle{Kind: AwaitsIntactMajority}
	case !n.getReportedGroup().HasQuorum(n.selectReporters().all | n.getOwnMask()):
	case longest.isBehind(position{r.highestWitness.Term, r.highestWitness.Index}):
		return Obstacle{Kind: AwaitsEntry, Witness: r.highestWitness}
	case r.witnessPhase == witnessesCollecting:
		return Obstacle{Kind: AwaitsWitnesses, HeardCount: heardCount, RequiredCount: GetRecoveryQuorum(len(members))}
	}
	return Obstacle{}
}
