/*
 * A witness, against the leader of a forgotten term.
 *
 * Two histories have forked. The surviving one elects leaders and secures a write at the witness. The forgotten
 * one has a leader with no majority, whose term may be any other. It reads the witness at any time, and its
 * messages arrive at any later time. The macros are those of close.pml.
 */

#define FIRST_TERM 1
#define LAST_TERM 8
#define LAST_TICK 4

#define DURABILITY 1
#define REACHABILITY 2
#ifdef ONLY
#define isChecked(property) (property == ONLY)
#else
#define isChecked(property) (property == DURABILITY)
#endif
#define check(property, condition) assert(!isChecked(property) || (condition))

/* The controller. Its clock restarts with its machine, and so does changedAt, the time of its last change of terms. */
byte witnessTerm = FIRST_TERM, clock = 1, changedAt;
bit hasSecuredWrite;
/* The forgotten leader, and the last reading that its log holds. After any other, it must commit the loss. */
byte forgottenTerm, readTerm, readAt;

#if defined(WITHOUT_COMPARISON)
#define isAccepted true
#elif defined(WITHOUT_COMPARISON_OF_EVERY_TERM)
#define isAccepted (readTerm == witnessTerm || forgottenTerm == witnessTerm + 1)
#elif defined(WITHOUT_TERM_AS_VERSION)
#define isAccepted (readAt > changedAt && readAt <= clock)
#else
#define isAccepted (readTerm == witnessTerm)
#endif

active proctype Witness() {
	byte term;
	select (forgottenTerm : FIRST_TERM + 1 .. LAST_TERM);
end:
	do
	:: d_step { clock < LAST_TICK -> clock++ }
	:: d_step { clock = 1; changedAt = 0 }
	:: d_step { witnessTerm == FIRST_TERM -> readTerm = witnessTerm; readAt = clock }
	:: select (term : FIRST_TERM + 1 .. LAST_TERM)
	:: d_step {
		term > witnessTerm && term != forgottenTerm && witnessTerm != forgottenTerm ->
		witnessTerm = term; changedAt = clock; hasSecuredWrite = 1
	}
	:: d_step {
		readTerm != 0 && forgottenTerm > witnessTerm && isAccepted ->
		witnessTerm = forgottenTerm;
		check(DURABILITY, !hasSecuredWrite);
		check(REACHABILITY, false)
	}
	od
}
