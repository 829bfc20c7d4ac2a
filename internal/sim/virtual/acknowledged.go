package virtual

import (
	"fmt"
	"slices"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/replica"
	"fenmark.example/fenmark/internal/runfile/scenario"
	"fenmark.example/fenmark/internal/sim/driver"
	"fenmark.example/fenmark/internal/supervisor"
	"fenmark.example/fenmark/internal/supervisor/execute"
	"fenmark.example/fenmark/internal/witnessset"
)

// acknowledgedWrite is a write that a replica has acknowledged at version.
type acknowledgedWrite struct {
	key     string
	version uint64
}

// writeLedger checks that every leader's log holds each acknowledged write.
type writeLedger struct {
	keys   map[uint64]string // by request id
	writes []acknowledgedWrite
	// The leader of checkedTerm holds the first checkedCount writes.
	checkedTerm  uint64
	checkedCount int
	// lostWitnesses holds the witness controllers that have lost their disks. hasOldWitness means that one got an old copy.
	lostWitnesses []grid.SwitchIndex
	hasOldWitness bool
	// hasLostReplicaDisk means that a replica has lost its disk. Until then, no write depends on the witnesses.
	hasLostReplicaDisk bool
	// loss describes the first write that a leader lacked.
	loss string
}

func (l *writeLedger) observeRequest(request driver.Request) {
	if write, isWrite := request.Message.(supervisor.WriteRequest); isWrite {
		l.keys[request.ID] = write.GetOptions().GetIdempotencyKey()
	}
}

func (l *writeLedger) observeResponse(response replica.Response) {
	if message, _ := response.Message.(*fenmarkv1.WriteResponse); message.GetVersion() != 0 && l.keys[response.ID] != "" {
		l.writes = append(l.writes, acknowledgedWrite{l.keys[response.ID], message.Version})
	}
}

func isDiskLoss(disk string) bool {
	return disk == scenario.DiskOld || disk == scenario.DiskEmpty || disk == scenario.DiskCorrupt
}

func (l *writeLedger) observeReplicaRestart(disk string) {
	l.hasLostReplicaDisk = l.hasLostReplicaDisk || isDiskLoss(disk)
}

func (l *writeLedger) observeControllerRestart(model *grid.Model, sw grid.SwitchIndex, disk string) {
	if isDiskLoss(disk) && slices.Contains(witnessset.ChooseInitial(model), uint32(model.GetAddress(sw))) {
		if l.hasOldWitness = l.hasOldWitness || disk == scenario.DiskOld; !slices.Contains(l.lostWitnesses, sw) {
			l.lostWitnesses = append(l.lostWitnesses, sw)
		}
	}
}

// checkLeader takes the leader of the highest term so far.
func (l *writeLedger) checkLeader(leader *execute.Leader) {
	if l.hasLostReplicaDisk && l.hasOldWitness && len(l.lostWitnesses) > 1 { // The guarantee assumes otherwise.
		return
	}
	if leader.Term != l.checkedTerm {
		l.checkedTerm, l.checkedCount = leader.Term, 0
	}
	for ; l.checkedCount < len(l.writes) && l.loss == ""; l.checkedCount++ {
		if write := l.writes[l.checkedCount]; leader.Draft().FindReceipt(administrator.Name, write.key).GetVersion() != write.version {
			l.loss = fmt.Sprintf("the leader of term %d lacks the write %q, which was acknowledged at version %d", leader.Term, write.key, write.version)
		}
	}
}
