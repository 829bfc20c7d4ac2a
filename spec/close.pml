/*
 * The close protocol: two outages share a backup feeder that can carry one.
 *
 *   fault --isolator-- outage 0 --tie 0-- backup --tie 1-- outage 1
 *
 * -DWITHOUT_<safeguard> removes one safeguard, and -DONLY=<property> checks one
 * property. README.md lists both, and says what the model abstracts.
 */

#ifndef COMMAND_COUNT
#define COMMAND_COUNT 3 /* admitted tie commands; a command's epoch is its index plus 1 */
#endif
#define LAST_TICK 2 /* one tick is a command's lifetime, and is longer than a close takes */
#define TIE_COUNT 2

#define RATING 1
#define FAULT 2
#define FENCING 3
#define MAJORITY 4
#define REACHABILITY 5
#ifdef ONLY
#define isChecked(property) (property == ONLY)
#else
#define isChecked(property) (property != REACHABILITY)
#endif
#define check(property, condition) assert(!isChecked(property) || (condition))

/* The switch and its controller. Only tie 0 has trips, reboots, expiry and delayed statuses. */
typedef Status {
	bit closed;
	bit moving; /* a command is accepted and unfinished */
	bit boot;
	unsigned clock : 2;
	unsigned highestEpoch : 3
}
typedef Tie {
	Status now;
	unsigned requestedEpoch : 3; /* passed to the switch, which has not started it */
	bit travelling;
	bit travelCloses;
	bit travelSpansTick;
	/* Used by the properties only. */
	unsigned lastStartedEpoch : 3;
	bit tickedSinceCommit
}
Tie ties[TIE_COUNT];
Status delayed; /* a status of tie 0 in the network, if hasDelayed */
bit hasDelayed;
bit isolatorOpen, isolatorCommanded;
bit tie0WasClosed;

/* The log. A set of commands is a bit mask. */
typedef Command {
	bit tie;
	bit closes;
	bit boot;
	unsigned deadline : 2 /* the last tick of the tie's clock in which it may start */
}
Command commands[COMMAND_COUNT];
byte commandCount;
byte deliverable; /* in the network, for ever: any delay, order and duplication */

/* The state that a prefix of the log gives. */
typedef View {
	byte logged;
	byte inDoubt; /* closes that no read-back has resolved */
	byte closedTies;
	bit isolatorOpen
}
View committed, tail;
bit awaitsOwnEntry; /* the leader is new, and has applied no entry of its own term */
byte inherited;     /* the uncommitted commands of earlier terms in its log */

hidden byte i, ofTie, visible, isAdmitted, isProved;

/* device and the inlines below refer to the tie in the calling process's index. */
#define mask(bitIndex) (1 << (bitIndex))
#define device ties[index]

inline copyView(to, from) {
	to.logged = from.logged;
	to.inDoubt = from.inDoubt;
	to.closedTies = from.closedTies;
	to.isolatorOpen = from.isolatorOpen
}

inline selectCommandsOfTie(selected) {
	ofTie = 0;
	for (i : 0 .. COMMAND_COUNT - 1) {
		ofTie = ofTie | (commands[i].tie == selected -> mask(i) : 0)
	}
}

/* Invariant 3: finished or fenced, expired, or tied to an earlier boot. */
#define isSettled(command, epoch, status) \
	(status.boot > command.boot || \
	 (status.boot == command.boot && (status.highestEpoch >= epoch || status.clock > command.deadline)))
#ifdef WITHOUT_IDLE_MECHANISM
#define isIdle(status) true
#else
#define isIdle(status) (!status.moving)
#endif

inline applyStatus(status) {
	tail.closedTies = (tail.closedTies & ~mask(index)) | (status.closed << index);
	for (i : 0 .. COMMAND_COUNT - 1) {
		if
		:: commands[i].tie == index && isIdle(status) && isSettled(commands[i], i + 1, status) ->
			tail.inDoubt = tail.inDoubt & ~mask(i)
		:: else
		fi
	}
}

inline discardDelayed() {
	hasDelayed = 0;
	delayed.closed = 0;
	delayed.moving = 0;
	delayed.boot = 0;
	delayed.clock = 0;
	delayed.highestEpoch = 0
}

/* Invariants 4 and 5: the other tie is open in every state that the whole log allows. */
inline checkAdmission() {
	selectCommandsOfTie(1 - index);
	visible = tail.inDoubt & ofTie & ~inherited;
#ifdef WITHOUT_RESERVATION
	visible = 0;
#endif
#ifdef WITHOUT_SERIAL_ADMISSION
	visible = visible & committed.logged;
#endif
	isAdmitted = visible == 0 && (tail.closedTies & mask(1 - index)) == 0;
#ifdef WITHOUT_ISOLATION_READ_BACK
	isAdmitted = isAdmitted && (index != 0 || isolatorCommanded)
#else
	isAdmitted = isAdmitted && (index != 0 || tail.isolatorOpen)
#endif
}

inline appendCommand(isClose) {
	commands[commandCount].tie = index;
	commands[commandCount].closes = isClose;
	commands[commandCount].boot = device.now.boot;
	commands[commandCount].deadline = device.now.clock;
	tail.logged = tail.logged | mask(commandCount);
	tail.inDoubt = tail.inDoubt | (isClose << commandCount);
#ifdef WITHOUT_LOG_BEFORE_ACT
	deliverable = deliverable | mask(commandCount);
#endif
	commandCount++
}

#ifdef WITHOUT_OWN_TERM_ENTRY
#define canPropose (commandCount < COMMAND_COUNT)
#else
#define canPropose (commandCount < COMMAND_COUNT && !awaitsOwnEntry)
#endif

/* A close that started by its deadline has finished two ticks later. */
#ifdef WITHOUT_TRAVEL_MARGIN
#define NEIGHBOUR_WAIT 1
#else
#define NEIGHBOUR_WAIT 2
#endif

inline applyNeighbourProof() {
	selectCommandsOfTie(index);
	isProved = true;
	for (i : 0 .. COMMAND_COUNT - 1) {
		isProved = isProved && ((tail.inDoubt & ofTie & mask(i)) == 0 || device.now.clock >= commands[i].deadline + NEIGHBOUR_WAIT)
	}
	if
	:: isProved ->
		tail.inDoubt = tail.inDoubt & ~ofTie;
		tail.closedTies = tail.closedTies & ~mask(index)
	:: else
	fi
}

/* What the leader may do about one tie. It plans nothing: it may propose any command at any time. */
proctype Leader(byte index) {
	do
	:: d_step {
		canPropose -> checkAdmission();
		if
		:: isAdmitted -> appendCommand(1)
		:: else
		fi
	}
	:: d_step {
		canPropose -> appendCommand(0);
#ifdef WITHOUT_OPEN_READ_BACK
		tail.closedTies = tail.closedTies & ~mask(index)
#endif
	}
	:: d_step {
		!awaitsOwnEntry -> applyStatus(device.now);
#ifndef WITHOUT_READING_ORDER
		/* The leader would now ignore the delayed status, whose reading number is lower. */
		if
		:: index == 0 -> discardDelayed()
		:: else
		fi
#else
		skip
#endif
	}
	:: d_step { !awaitsOwnEntry && index == 0 && hasDelayed -> applyStatus(delayed); discardDelayed() }
	:: d_step { !awaitsOwnEntry && !device.now.closed -> applyNeighbourProof() }
#ifdef WITHOUT_DOUBT_AFTER_TIMEOUT
	:: d_step { device.tickedSinceCommit -> selectCommandsOfTie(index); tail.inDoubt = tail.inDoubt & ~(ofTie & committed.logged) }
#endif
	od
}

/* Raft: a commit covers a prefix, and a new leader has every committed entry and perhaps the tail. */
proctype Raft() {
	do
	:: d_step {
		copyView(committed, tail);
		deliverable = deliverable | tail.logged;
		awaitsOwnEntry = 0;
		inherited = 0;
		ties[0].tickedSinceCommit = 0
	}
	:: d_step { awaitsOwnEntry = 1; inherited = tail.logged & ~committed.logged }
	:: d_step {
		awaitsOwnEntry = 1;
		inherited = 0;
		copyView(tail, committed);
#ifdef WITHOUT_DOUBT_AFTER_FAILOVER
		tail.inDoubt = 0
#endif
	}
	od
}

#ifdef WITHOUT_FENCING
#define isNewEpoch(epoch) true
#else
#define isNewEpoch(epoch) (epoch > device.now.highestEpoch)
#endif
#ifdef WITHOUT_BOOT_ID
#define isOwnBoot(command) true
#else
#define isOwnBoot(command) (command.boot == device.now.boot)
#endif
#define isUnexpired(command) (device.now.clock <= command.deadline)
#if defined(WITHOUT_EXPIRY)
#define passesController(command) true
#define passesSwitch(command) true
#elif defined(WITHOUT_EXPIRY_IN_SWITCH)
#define passesController(command) isUnexpired(command)
#define passesSwitch(command) true
#else
#define passesController(command) isUnexpired(command)
#define passesSwitch(command) isUnexpired(command)
#endif

/* The controller receives one command. A higher epoch replaces a request that has not started. */
proctype Delivery(byte index; byte command) {
	do
	:: d_step {
		(deliverable & mask(command)) && commands[command].tie == index && isOwnBoot(commands[command]) && isNewEpoch(command + 1) ->
		device.now.highestEpoch = command + 1;
		device.requestedEpoch = (passesController(commands[command]) -> command + 1 : 0);
		device.now.moving = device.travelling || device.requestedEpoch != 0
	}
#ifdef WITHOUT_FIXED_DEADLINE
	:: d_step { (deliverable & mask(command)) && commands[command].tie == index -> commands[command].deadline = device.now.clock }
#endif
	od
}

#define requested commands[device.requestedEpoch - 1]

/* The switch. A request may wait for any time, as when the controller pauses. */
proctype Mechanism(byte index) {
	do
	:: d_step {
		device.requestedEpoch != 0 && !device.travelling ->
		if
		:: passesSwitch(requested) && requested.closes != device.now.closed ->
			check(FENCING, device.requestedEpoch > device.lastStartedEpoch);
			/* The majority may have been lost just after the last commit. */
			check(MAJORITY, !requested.closes || !device.tickedSinceCommit);
			device.lastStartedEpoch = device.requestedEpoch;
			device.travelling = 1;
			device.travelCloses = requested.closes
		:: else
		fi;
		device.requestedEpoch = 0;
		device.now.moving = device.travelling
	}
	:: d_step {
		device.travelling ->
		device.now.closed = device.travelCloses;
		device.travelling = 0;
		device.travelCloses = 0;
		device.travelSpansTick = 0;
		device.now.moving = device.requestedEpoch != 0;
		check(RATING, !(ties[0].now.closed && ties[1].now.closed));
		check(FAULT, !ties[0].now.closed || isolatorOpen);
#if ONLY == REACHABILITY
		tie0WasClosed = tie0WasClosed || ties[0].now.closed;
		check(REACHABILITY, !(tie0WasClosed && ties[1].now.closed && ties[0].now.boot == 1))
#endif
	}
	:: d_step {
		index == 0 && device.now.clock < LAST_TICK && !device.travelSpansTick ->
		device.now.clock++;
		device.travelSpansTick = device.travelling;
		device.tickedSinceCommit = 1
	}
	od
}

inline rebootController() {
	ties[0].now.boot = 1;
	ties[0].requestedEpoch = 0;
	ties[0].now.moving = ties[0].travelling
}

proctype Environment() {
	do
	:: d_step { !isolatorCommanded -> isolatorCommanded = 1 }
	:: d_step { isolatorCommanded -> isolatorOpen = 1 }
	:: d_step { isolatorOpen && !awaitsOwnEntry -> tail.isolatorOpen = 1 }
	:: d_step { ties[0].now.closed && !ties[0].travelling -> ties[0].now.closed = 0 } /* protection trips */
	:: d_step { ties[0].now.boot == 0 -> rebootController() }
	:: d_step { ties[0].now.boot == 0 -> rebootController(); ties[0].now.highestEpoch = 0 } /* empty disk */
	:: d_step {
		delayed.closed = ties[0].now.closed;
		delayed.moving = ties[0].now.moving;
		delayed.boot = ties[0].now.boot;
		delayed.clock = ties[0].now.clock;
		delayed.highestEpoch = ties[0].now.highestEpoch;
		hasDelayed = 1
	}
	od
}

init {
	byte index, command;
	atomic {
		run Raft();
		run Environment();
		for (index : 0 .. TIE_COUNT - 1) {
			run Leader(index);
			run Mechanism(index);
			for (command : 0 .. COMMAND_COUNT - 1) {
				run Delivery(index, command)
			}
		}
	}
}
