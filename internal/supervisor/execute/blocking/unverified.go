package blocking

import (
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/execute/term"
)

// After an unproved election or a takeover every open switch is unverified, so every recloser seems to reach every tag.
// Blocking them all would turn each temporary fault into a lockout, and a tag with no supply would keep those blocks.
//
// No confirmed tag needs that: a lost entry follows it in the log, so a lost close onto it had its own blocks first.
// Such a switch therefore counts as open until it should have been verified. Meanwhile a tag beside it is not
// confirmed, and loses no block.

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

// awaitsVerification reports that nothing but the election puts the open switch sw in doubt, which may soon end.
func (b *Blocker) awaitsVerification(sw grid.SwitchIndex) bool {
	record := b.Draft.Switch(sw)
	return b.verificationEnd != 0 && record.Unverified && !b.Draft.IsClosed(sw) && !record.Pending.GetClose() &&
		!b.Draft.MayReclose(sw) && b.Model.Switches[sw].Remote
}
