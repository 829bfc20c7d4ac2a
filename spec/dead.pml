/*
 * Dead closes that travel in parallel, and the closes that could supply them.
 *
 *   source --switch 0-- segment --joint 2-- segment --joint 3-- segment --switch 1-- source
 *
 * A joint closes dead, and then nothing stops it. close.pml and wait.pml check how a command is fenced and
 * resolved, so here it starts at any time until it expires. The macros are those of close.pml.
 */

#ifndef COMMAND_COUNT
#define COMMAND_COUNT 4
#endif
#define LIFETIME 1 /* a close starts at most this many ticks after its release, and ends within one more */
#define LAST_TICK 7
#define isJoint(index) (index >= 2)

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
bit closed[4], requested[4], travelling[4], travelSpansTick[4];
bit haveJointsOverlapped;
/* The leader. */
bit loggedClosed[4], inDoubt[4];
byte releasedAt[4], commandCount;
hidden byte other;

#define isClosed(index) closed[index]
#define isLoggedClosed(index) loggedClosed[index]
#define mayBeClosed(index) (loggedClosed[index] || inDoubt[index])
/* A joint is supplied by the switch beside it, or by the other switch through the other joint. */
#define isSupplied(joint, conducts) (conducts(joint - 2) || conducts(3 - joint) && conducts(5 - joint))

active proctype Clock() {
	do
	:: d_step {
		clock < LAST_TICK && !travelSpansTick[0] && !travelSpansTick[1] && !travelSpansTick[2] && !travelSpansTick[3] ->
		clock++;
		for (other : 0 .. 3) { travelSpansTick[other] = travelling[other] }
		skip
	}
	:: d_step { timeout -> skip }
	od
}

active [4] proctype Switch() {
	byte index = _pid - 1;
	do
	:: d_step {
		requested[index] && clock <= releasedAt[index] + LIFETIME && (!isJoint(index) || !isSupplied(index, isClosed)) ->
		requested[index] = 0; travelling[index] = 1;
#if ONLY == REACHABILITY
		haveJointsOverlapped = haveJointsOverlapped || travelling[2] && travelling[3]
#endif
	}
	:: d_step { requested[index] -> requested[index] = 0 } /* refused or expired */
	:: d_step {
		travelling[index] -> closed[index] = 1; travelling[index] = 0; travelSpansTick[index] = 0;
		check(SUPPLY, !(travelling[2] && isSupplied(2, isClosed)) && !(travelling[3] && isSupplied(3, isClosed)));
		check(REACHABILITY, !(haveJointsOverlapped && closed[0] && closed[2] && closed[3] && inDoubt[3]))
	}
	/* A failed line test. */
	:: d_step { travelling[index] && !isJoint(index) -> travelling[index] = 0; travelSpansTick[index] = 0 }
	:: d_step { closed[index] -> closed[index] = 0 } /* any open */
	od
}

#if defined(WITHOUT_RESERVATION)
#define maySupply(joint) isSupplied(joint, isLoggedClosed)
#elif defined(WITHOUT_JOINT_RESERVATION)
#define maySupply(joint) (mayBeClosed(joint - 2) || mayBeClosed(3 - joint) && loggedClosed[5 - joint])
#else
#define maySupply(joint) isSupplied(joint, mayBeClosed)
#endif
#if defined(WITHOUT_DEAD_CLOSE_WAIT)
#define mayBeClosingDead(joint) false
#elif defined(WITHOUT_TRAVEL_MARGIN)
#define mayBeClosingDead(joint) (inDoubt[joint] && clock <= releasedAt[joint] + LIFETIME)
#else
#define mayBeClosingDead(joint) (inDoubt[joint] && clock <= releasedAt[joint] + LIFETIME + 1)
#endif
#ifdef WITHOUT_FAR_JOINT_WAIT
#define mayReachDeadClose(index) mayBeClosingDead(index + 2)
#else
#define mayReachDeadClose(index) (mayBeClosingDead(index + 2) || mayBeClosed(index + 2) && mayBeClosingDead(3 - index))
#endif

/* The leader's part for one switch. Admission is serial, since each d_step is atomic. */
active [4] proctype Leader() {
	byte index = _pid - 5;
	do
	:: d_step {
		commandCount < COMMAND_COUNT && !mayBeClosed(index) &&
		!(isJoint(index) -> maySupply(index) : mayReachDeadClose(index)) ->
		commandCount++; inDoubt[index] = 1; requested[index] = 1; releasedAt[index] = clock
	}
	:: d_step { mayBeClosed(index) && !requested[index] && !travelling[index] -> loggedClosed[index] = closed[index]; inDoubt[index] = 0 }
	od
}
