/*
 * A dead close, and the closes that could supply it.
 *
 *   source --switch 0-- side 0 --JOINT-- side 1 --switch 1-- source
 *
 * The joint closes dead, and then nothing stops it. close.pml and wait.pml check how a command is fenced and
 * resolved, so here it starts at any time until it expires. The macros are those of close.pml.
 */

#ifndef COMMAND_COUNT
#define COMMAND_COUNT 4
#endif
#define LIFETIME 1 /* a close starts at most this many ticks after its release, and ends within one more */
#define LAST_TICK 7
#define JOINT 2

#define SUPPLY 1
#define REACHABILITY 2
#ifdef ONLY
#define isChecked(property) (property == ONLY)
#else
#define isChecked(property) (property != REACHABILITY)
#endif
#define check(property, condition) assert(!isChecked(property) || (condition))

/* The switches. */
byte clock;
bit closed[3], requested[3], travelling[3], travelSpansTick[3];
/* The leader. */
bit loggedClosed[3], inDoubt[3];
byte releasedAt[3], commandCount;

#define hasSupply (closed[0] || closed[1])
#define mayBeClosed(index) (loggedClosed[index] || inDoubt[index])

active proctype Clock() {
	do
	:: d_step {
		clock < LAST_TICK && !travelSpansTick[0] && !travelSpansTick[1] && !travelSpansTick[JOINT] ->
		clock++; travelSpansTick[0] = travelling[0]; travelSpansTick[1] = travelling[1]; travelSpansTick[JOINT] = travelling[JOINT]
	}
	:: d_step { timeout -> skip }
	od
}

active [3] proctype Switch() {
	byte index = _pid - 1;
	do
	:: d_step {
		requested[index] && clock <= releasedAt[index] + LIFETIME && (index != JOINT || !hasSupply) ->
		requested[index] = 0; travelling[index] = 1
	}
	:: d_step { requested[index] -> requested[index] = 0 } /* refused or expired */
	:: d_step {
		travelling[index] -> closed[index] = 1; travelling[index] = 0; travelSpansTick[index] = 0;
		check(SUPPLY, !travelling[JOINT]);
		check(REACHABILITY, !(hasSupply && closed[JOINT] && inDoubt[JOINT]))
	}
	:: d_step { travelling[index] && index != JOINT -> travelling[index] = 0; travelSpansTick[index] = 0 } /* a failed line test */
	:: d_step { closed[index] -> closed[index] = 0 } /* any open */
	od
}

#ifdef WITHOUT_RESERVATION
#define maySupplyJoint (loggedClosed[0] || loggedClosed[1])
#else
#define maySupplyJoint (mayBeClosed(0) || mayBeClosed(1))
#endif
#if defined(WITHOUT_DEAD_CLOSE_WAIT)
#define mayBeClosingDead false
#elif defined(WITHOUT_TRAVEL_MARGIN)
#define mayBeClosingDead (inDoubt[JOINT] && clock <= releasedAt[JOINT] + LIFETIME)
#else
#define mayBeClosingDead (inDoubt[JOINT] && clock <= releasedAt[JOINT] + LIFETIME + 1)
#endif

/* The leader's part for one switch. Admission is serial, since each d_step is atomic. */
active [3] proctype Leader() {
	byte index = _pid - 4;
	do
	:: d_step {
		commandCount < COMMAND_COUNT && !mayBeClosed(index) && !(index == JOINT -> maySupplyJoint : mayBeClosingDead) ->
		commandCount++; inDoubt[index] = 1; requested[index] = 1; releasedAt[index] = clock
	}
	:: d_step { mayBeClosed(index) && !requested[index] && !travelling[index] -> loggedClosed[index] = closed[index]; inDoubt[index] = 0 }
	od
}
