/*
 * A close that waits at its switch for supply, its cancellation, and the extrapolated stamp.
 *
 *   supply side --switch-- load side
 *
 * Either side gains or loses voltage at any time, which covers every outcome of the
 * earlier steps of a chain and every other plan. The macros are those of close.pml.
 */

#ifndef COMMAND_COUNT
#define COMMAND_COUNT 2 /* admitted closes; a command's epoch is its index plus 1 */
#endif
#define LIFETIME 1 /* a close starts at most this many ticks after its stamp, and ends within one more */
#define LAST_TICK 5

#define DOUBT 1
#define DIRECTION 2
#define FENCING 3
#define MAJORITY 4
#define REACHABILITY 5
#ifdef ONLY
#define isChecked(property) (property == ONLY)
#else
#define isChecked(property) (property != REACHABILITY)
#endif
#define check(property, condition) assert(!isChecked(property) || (condition))

typedef Status {
	bit closed;
	bit moving;
	bit boot;
	unsigned clock : 3;
	unsigned highestEpoch : 2
}
typedef Command {
	bit boot;
	bit isCommitted; /* then it is in the network for ever: any delay, order and duplication */
	bit isCancelled; /* then its cancellation is too */
	unsigned stamp : 3;
	unsigned proposedAt : 3 /* used by the properties only */
}

/* The switch. */
byte clock, requestedEpoch, lastStartedEpoch;
bit supplyLive, loadLive, closed, waiting, travelling, travelSpansTick;
/* The controller. */
bit boot;
byte highestEpoch;
/* The network. */
Status delayed;
/* The leader. It holds at most one unresolved command for a switch, which is the last. */
Status stored;
Command commands[COMMAND_COUNT];
byte commandCount, clockBound;
bit inDoubt;
/* Used by the properties only. */
bit hasCancelledWait;

#define last commands[commandCount - 1]
#define isExpired (clock > commands[requestedEpoch - 1].stamp + LIFETIME)

inline dropRequest() { requestedEpoch = 0; waiting = 0 }

inline startTravel() {
	check(DIRECTION, supplyLive && !loadLive);
	check(FENCING, requestedEpoch > lastStartedEpoch);
	check(MAJORITY, clock <= commands[requestedEpoch - 1].proposedAt + LIFETIME);
	check(DOUBT, inDoubt);
	check(REACHABILITY, !(waiting && hasCancelledWait));
	lastStartedEpoch = requestedEpoch;
	travelling = 1;
	dropRequest()
}

#ifdef WITHOUT_SUPPLY_SIDE
#define hasSupply (supplyLive != loadLive)
#else
#define hasSupply (supplyLive && !loadLive)
#endif
#ifdef WITHOUT_EXPIRY_WHILE_WAITING
#define mayStart (waiting || !isExpired)
#else
#define mayStart (!isExpired)
#endif

active proctype Switch() {
	do
	:: supplyLive = !supplyLive
	:: loadLive = !loadLive
	:: d_step { clock < LAST_TICK && !travelSpansTick -> clock++; clockBound++; travelSpansTick = travelling }
	:: d_step { requestedEpoch != 0 && !isExpired && !waiting -> waiting = 1 }
	:: d_step { requestedEpoch != 0 && !travelling && mayStart && hasSupply -> startTravel() }
	:: d_step { requestedEpoch != 0 && (isExpired || loadLive) -> dropRequest() }
	:: d_step { travelling -> check(DOUBT, inDoubt); closed = 1; travelling = 0; travelSpansTick = 0 }
	:: d_step { travelling -> travelling = 0; travelSpansTick = 0 } /* a failed line test, or a loss of supply */
	od
}

active [COMMAND_COUNT] proctype Controller() {
	byte epoch = _pid;
#define command commands[epoch - 1]
	do
	:: d_step {
		command.isCommitted && command.boot == boot && epoch > highestEpoch ->
		highestEpoch = epoch;
		waiting = 0;
		requestedEpoch = (command.stamp <= clock -> epoch : 0)
	}
	:: d_step {
		command.isCancelled && command.boot == boot && epoch >= highestEpoch ->
		hasCancelledWait = hasCancelledWait || waiting;
		dropRequest();
#ifdef WITHOUT_CANCELLATION_FENCE
		inDoubt = inDoubt && (travelling || closed || epoch < commandCount) /* It reports the cancellation, and forgets it. */
#else
		highestEpoch = epoch
#endif
	}
	od
}

#ifdef WITHOUT_MOVING_WHILE_WAITING
#define isMoving (travelling || (requestedEpoch != 0 && !waiting))
#else
#define isMoving (travelling || requestedEpoch != 0)
#endif

active proctype Reports() {
	do
	:: d_step { boot == 0 -> boot = 1; highestEpoch = 0; dropRequest() } /* on an empty disk */
	:: d_step {
		delayed.closed = closed; delayed.moving = isMoving; delayed.boot = boot; delayed.clock = clock; delayed.highestEpoch = highestEpoch
	}
	od
}

#ifdef WITHOUT_STAMP_LOWER_BOUND
#define extrapolatedStamp (clockBound + 1) /* It adds the usual delay of a status. */
#else
#define extrapolatedStamp clockBound
#endif

active proctype Leader() {
	do
	:: d_step {
		commandCount < COMMAND_COUNT && !inDoubt && !stored.closed ->
		commandCount++;
		last.boot = stored.boot;
		last.stamp = extrapolatedStamp;
		last.proposedAt = clock;
		inDoubt = 1
	}
	:: d_step { commandCount > 0 -> last.isCommitted = 1 }
	:: d_step {
		inDoubt && last.isCommitted -> last.isCancelled = 1;
#ifdef WITHOUT_CANCELLATION_READ_BACK
		inDoubt = 0
#endif
	}
	:: d_step {
		stored.closed = delayed.closed;
		stored.boot = delayed.boot;
		clockBound = (delayed.clock > clockBound -> delayed.clock : clockBound);
		inDoubt = inDoubt && (delayed.moving || delayed.boot < last.boot ||
			(delayed.boot == last.boot && delayed.highestEpoch < commandCount && delayed.clock <= last.stamp + LIFETIME))
	}
	:: d_step { clockBound > 0 -> clockBound-- } /* The leader's clock is slow, or has stopped. */
	:: d_step { inDoubt && !closed && clock > last.stamp + LIFETIME + 1 -> inDoubt = 0 } /* Neighbours prove it open. */
	od
}
