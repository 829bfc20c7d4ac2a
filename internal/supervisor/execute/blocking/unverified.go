package blocking

import (
	"slices"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// After an unproved election or a takeover every open switch is unverified, so every recloser seems to reach every tag.
// Blocking them all would turn each temporary fault into a lockout, and a tag with no supply would keep those blocks.
//
// No confirmed tag needs that: a lost entry follows it in the log, so a lost close onto it had its own blocks first.
// Such a switch therefore counts as open until it should have been verified. Meanwhile a tag beside it is not
// confirmed, and loses no block. The same holds for good beyond the nearest maxCrossedCount, since the ties of a
// silent region would otherwise make each of its tags hold every recloser there.

const maxCrossedCount = 16

// verificationMargin is the time for fencing and polls, on top of that in which a lost close may still move a switch.
const verificationMargin = 5 * time.Second

// startVerificationWait runs at the start of a term, which may follow that of the election within seconds.
// untilMS is the highest UnverifiedUntilMs of any switch.
func (b *Blocker) startVerificationWait(untilMS uint64) {
	if untilMS != 0 && term.RoundUpMS(max(0, b.StampLogTime()-verificationMargin)) < untilMS {
		b.verificationEnd = b.Since + b.GetCloseDelay() + verificationMargin
	}
}

// endVerificationWait requires the blocks behind the switches that are still unverified, once that is due.
func (b *Blocker) endVerificationWait() {
	if b.verificationEnd != 0 && b.Now >= b.verificationEnd {
		b.verificationEnd = 0
		b.requireAllBlocks()
	}
}

// verificationWait tells where one search for paths ends.
type verificationWait struct {
	*Blocker
	// crossed lists the unverified switches that the search has passed.
	crossed []grid.SwitchIndex
}

// awaitsVerification reports that nothing but the election puts the open switch sw in doubt, and that either this may
// soon end, or the search has passed maxCrossedCount others.
func (w *verificationWait) awaitsVerification(sw grid.SwitchIndex) bool {
	if record := w.Draft.Switch(sw); !record.Unverified || w.Draft.IsClosed(sw) || record.Pending.GetClose() ||
		record.ClosedByOrder || w.Draft.MayReclose(sw) || !w.Model.Switches[sw].Remote ||
		slices.Contains(w.crossed, sw) {
		return false
	}
	if w.verificationEnd != 0 || len(w.crossed) == maxCrossedCount {
		return true
	}
	w.crossed = append(w.crossed, sw)
	return false
}
