/*
 * A reclose that races a command and a tag.
 *
 *   source --recloser-- segment --tie-- other source
 *
 * The recloser trips and recloses at any time. Tags come and go, an operator may open the recloser,
 * and the leader closes the tie once it counts the recloser as open. The macros are those of close.pml.
 */

#ifndef COMMAND_COUNT
#define COMMAND_COUNT 4 /* a command's epoch is its index plus 1 */
#endif

#define TAG 1
#define LOOP 2
#define OPEN 3
#define REACHABILITY 4
#ifdef ONLY
#define isChecked(property) (property == ONLY)
#else
#define isChecked(property) (property != REACHABILITY)
#endif
#define check(property, condition) assert(!isChecked(property) || (condition))

#define BLOCK 1
#define UNBLOCK 2
#define OPEN_COMMAND 3

typedef Status {
	bit isPresent;
	bit closed;
	bit inSequence;
	bit blocked;
	bit boot;
	bit isDone;
	unsigned epoch : 3
}
/* A command is in the network for ever: any delay, order and duplication. */
typedef Command {
	bit boot;
	unsigned kind : 2
}

/* The switch. It carries out a request some time after it has taken it, also across a reboot. */
bit closed = 1, inSequence, blocked, tieClosed;
byte request, requestEpoch;
/* The controller. */
bit boot, isDone;
byte highestEpoch;
/* The network holds one status, which is newer than the leader's. */
Status delayed;
/* The leader. It holds at most one unresolved command, which is the last. */
bit loggedClosed = 1, loggedInSequence, reportedBlocked, loggedBoot;
bit isPending, isBlockConfirmed, ownsBlock, isTagPlaced, isTagConfirmed, isOpenApplied;
Command commands[COMMAND_COUNT];
byte commandCount;
/* Used by the properties only. */
bit hasUnblocked;

#define last commands[commandCount - 1]
#define canRelease (!isPending && commandCount < COMMAND_COUNT)

inline release(commandKind) {
	commands[commandCount].kind = commandKind;
	commands[commandCount].boot = loggedBoot;
	commandCount++;
	isPending = 1
}

#ifdef WITHOUT_FENCING
#define isNewEpoch(epoch) true
#else
#define isNewEpoch(epoch) (epoch > highestEpoch)
#endif
#ifdef WITHOUT_OPEN_IN_SEQUENCE
#define staysOpen (!closed)
#else
#define staysOpen (!closed && !inSequence)
#endif
#ifdef WITHOUT_SEQUENCE_DOUBT
#define mayBeClosed loggedClosed
#else
#define mayBeClosed (loggedClosed || loggedInSequence)
#endif
#if defined(WITHOUT_BLOCK)
#define isTagEffective true
#elif defined(WITHOUT_BLOCK_COMMAND)
#define isTagEffective (reportedBlocked && !isPending)
#else
#define isTagEffective isBlockConfirmed
#endif

/* The link to the switch is ordered, so a request waits for the one before it. */
#define deliver(index) \
	:: d_step { \
		index < commandCount && request == 0 && commands[index].boot == boot && isNewEpoch(index + 1) -> \
		highestEpoch = index + 1; \
		if \
		:: commands[index].kind == OPEN_COMMAND && staysOpen -> isDone = 1 \
		:: else -> isDone = 0; request = commands[index].kind; requestEpoch = index + 1 \
		fi \
	}

active proctype system() {
end:	do
	/* Protection: a trip with a shot left, a trip or a failed test that locks out, a reclose, and the reset. */
	:: d_step { closed && !blocked -> closed = 0; inSequence = 1 }
	:: d_step { closed || inSequence -> closed = 0; inSequence = 0 }
	:: d_step {
		!closed && inSequence ->
		check(TAG, !isTagConfirmed);
		check(LOOP, !tieClosed);
		check(OPEN, !isOpenApplied);
		closed = 1
	}
	:: d_step { closed && inSequence -> inSequence = 0 }
	:: d_step {
		request != 0 ->
		if
		:: request == BLOCK -> blocked = 1; inSequence = inSequence && closed
		:: request == UNBLOCK -> blocked = 0; hasUnblocked = 1
		:: request == OPEN_COMMAND -> closed = 0; inSequence = 0
		fi;
		isDone = requestEpoch == highestEpoch;
		request = 0; requestEpoch = 0
	}

	/* The controller. It reboots once, on an empty disk. */
	deliver(0)
	deliver(1)
#if COMMAND_COUNT > 2
	deliver(2)
#endif
#if COMMAND_COUNT > 3
	deliver(3)
#endif
	:: d_step { !boot -> boot = 1; highestEpoch = 0; isDone = 0 }
	:: d_step {
		delayed.isPresent = 1; delayed.closed = closed; delayed.inSequence = inSequence; delayed.blocked = blocked;
		delayed.boot = boot; delayed.isDone = isDone; delayed.epoch = highestEpoch
	}

	/* The leader. */
	:: d_step {
		delayed.isPresent ->
		loggedClosed = delayed.closed; loggedInSequence = delayed.inSequence;
		reportedBlocked = delayed.blocked; loggedBoot = delayed.boot;
		isBlockConfirmed = isBlockConfirmed && delayed.blocked;
		if
		:: isPending && delayed.boot != last.boot -> isPending = 0
		:: isPending && delayed.boot == last.boot && delayed.epoch == commandCount && delayed.isDone ->
			isPending = 0;
			isBlockConfirmed = isBlockConfirmed || last.kind == BLOCK && delayed.blocked;
			ownsBlock = ownsBlock && last.kind != UNBLOCK;
			isOpenApplied = isOpenApplied || last.kind == OPEN_COMMAND
		:: else
		fi;
		delayed.isPresent = 0
	}
	:: d_step { !isTagPlaced -> isTagPlaced = 1; isBlockConfirmed = 0 }
	:: d_step { isTagPlaced -> isTagPlaced = 0; isTagConfirmed = 0 }
	:: d_step { isTagPlaced && isTagEffective -> isTagConfirmed = 1; check(REACHABILITY, !hasUnblocked) }
	:: d_step { canRelease && isTagPlaced && !isBlockConfirmed -> release(BLOCK); ownsBlock = 1 }
	:: d_step { canRelease && !isTagPlaced && ownsBlock -> release(UNBLOCK); isBlockConfirmed = 0 }
	:: d_step { canRelease && mayBeClosed -> release(OPEN_COMMAND) }
	:: d_step { !mayBeClosed && !isTagPlaced -> tieClosed = 1; check(LOOP, !closed) }
	od
}
