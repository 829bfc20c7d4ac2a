/*
 * A change of the group, against an election by replicas that lack an acknowledged write.
 *
 * Replica 0 leads. It appends the joint membership and the final one, and a write before, between or after them.
 * Any replica may restart, also on an old disk, which holds an old membership. The old disks are a minority of each
 * group that is or will be in force, so those of removed replicas are not limited. A recovery is one step here, and
 * secure.pml has its details. CHANGE is the sizes of both groups, as two digits. The macros are those of close.pml.
 */

#if CHANGE == 13
#define COUNT 3
#define OLD_GROUP 1
#define NEW_GROUP 7
#elif CHANGE == 31
#define COUNT 3
#define OLD_GROUP 7
#define NEW_GROUP 1
#elif CHANGE == 33 /* One replica moves. */
#define COUNT 4
#define OLD_GROUP 7
#define NEW_GROUP 11
#else
#define COUNT 5
#define OLD_GROUP 7
#define NEW_GROUP 31
#endif
#define RESTART_COUNT (COUNT == 3 -> 3 : 2)
#define LAST_INDEX 3

#define DURABILITY 1
#define REACHABILITY 2
#ifdef ONLY
#define isChecked(property) (property == ONLY)
#else
#define isChecked(property) (property == DURABILITY)
#endif
#define check(property, condition) assert(!isChecked(property) || (condition))

#define has(set, replica) ((set) >> (replica) & 1)
#define add(set, replica) set = set | 1 << (replica)
#define remove(set, replica) set = set & ~(1 << (replica))
#define countMembers(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define isMajority(set, group) (2 * countMembers((set) & (group)) > countMembers(group))
#define isMinority(set, group) (2 * countMembers((set) & (group)) < countMembers(group))

/* A log is a prefix of the leader's, so its length identifies it. */
byte writeIndex;
#define jointIndex (writeIndex == 1 -> 2 : 1)
#define finalIndex (writeIndex == 3 -> 2 : 3)
#ifdef WITHOUT_JOINT_QUORUM
#define usesOld(size) ((size) < jointIndex)
#else
#define usesOld(size) ((size) < finalIndex)
#endif
#define usesNew(size) ((size) >= jointIndex)
#define getMembers(size) ((usesOld(size) -> OLD_GROUP : 0) | (usesNew(size) -> NEW_GROUP : 0))
#define hasQuorum(set, size) \
	((!usesOld(size) || isMajority(set, OLD_GROUP)) && (!usesNew(size) || isMajority(set, NEW_GROUP)))
#define meetsEveryMajority(set, size) \
	(!(usesOld(size) && isMajority(~(set), OLD_GROUP)) && !(usesNew(size) && isMajority(~(set), NEW_GROUP)))

/* On the disks. A fenced replica has a later term than the leader. */
byte logSize[COUNT], fenced, witnessedIndex;
/* In each replica's memory. It votes for no log shorter than its floor. */
byte joined = (1 << COUNT) - 1, trusted = (1 << COUNT) - 1, floor[COUNT];
/* In the leader's memory. */
bit isLeading = 1;
byte matched = (1 << COUNT) - 1, confirmedIndex;
/* For the bounds and the properties. */
byte restartCount, rolledBack;
bit isAcknowledged, isElectedWithout, isFinalCommitted;
hidden byte other, selected, longest, counted;

/* selected becomes the set of the replicas, by other, that meet condition. */
inline selectReplicas(condition) {
	selected = 0;
	for (other : 0 .. COUNT - 1) { selected = selected | (condition) << other }
}

inline stopLeadingIf(condition) {
	if
	:: condition -> isLeading = 0; matched = 0; confirmedIndex = 0; fenced = 0
	:: else
	fi;
	skip
}

/* With no leader and no acknowledgement, nothing can be lost. */
#define mayRestart (restartCount < RESTART_COUNT && (isLeading && _pid != 0 || isAcknowledged))

/* Saves only accumulate, so the worst poll of the witnesses is the earliest. */
inline restartReplica() {
	restartCount++; remove(joined, _pid); remove(trusted, _pid); remove(matched, _pid);
	floor[_pid] = witnessedIndex;
	stopLeadingIf(_pid == 0)
}

#ifdef WITHOUT_LEARNER_REPORTS
#define everyPeer (getMembers(counted) & ~(1 << _pid))
#else
#define everyPeer ((getMembers(counted) | NEW_GROUP) & ~(1 << _pid))
#endif

inline chooseReporter(replica) {
	if
	:: replica < COUNT && replica != _pid -> add(reporters, replica)
	:: skip
	fi
}

inline recoverFrom(reporters) {
	longest = logSize[_pid];
	for (other : 0 .. COUNT - 1) {
		longest = (has(reporters, other) && logSize[other] > longest -> logSize[other] : longest)
	}
#ifdef WITHOUT_REPORTED_MEMBERSHIP
	counted = logSize[_pid];
#else
	counted = longest;
#endif
	if
	:: meetsEveryMajority(reporters & trusted, counted) || (everyPeer & ~reporters) == 0 ->
		add(joined, _pid); floor[_pid] = longest;
		trusted = trusted | (logSize[_pid] == longest) << _pid;
		fenced = fenced | ((fenced & reporters) != 0) << _pid
	:: else ->
		if
		:: hasQuorum(reporters | 1 << _pid, counted) -> add(joined, _pid); add(fenced, _pid) /* It skips terms. */
		:: else
		fi
	fi;
	fenced = (isLeading -> fenced : 0); reporters = 0
}

#define mayRollBack \
	(mayRestart && logSize[_pid] > 0 && isMinority(rolledBack | 1 << _pid, NEW_GROUP) && \
	(!isFinalCommitted -> isMinority(rolledBack | 1 << _pid, OLD_GROUP) : true))

/* Of five, replicas 1 and 2 are interchangeable until the first restart, as are 3 and 4. */
#define isInOrder (COUNT < 5 || restartCount > 0 || _pid != 2 && _pid != 4 || logSize[(_pid + 4) % 5] == logSize[0])

active [COUNT] proctype Replica() {
	byte reporters;
	writeIndex != 0;
end:
	do
	:: d_step {
		isLeading && has(joined, _pid) && !has(fenced, _pid) && isInOrder ->
		logSize[_pid] = logSize[0]; add(matched, _pid); add(trusted, _pid); floor[_pid] = 0
	}
	:: d_step { mayRestart -> restartReplica() }
	:: d_step { mayRollBack -> add(rolledBack, _pid); remove(fenced, _pid); logSize[_pid] = 0; restartReplica() }
	:: d_step { mayRollBack -> add(rolledBack, _pid); remove(fenced, _pid); logSize[_pid]--; restartReplica() }
	:: atomic {
		!has(joined, _pid) ->
		chooseReporter(0); chooseReporter(1); chooseReporter(2); chooseReporter(3); chooseReporter(4);
		d_step { recoverFrom(reporters) }
	}
	:: d_step {
		logSize[_pid] < writeIndex && has(joined, _pid) && has(getMembers(logSize[_pid]), _pid) ->
		selectReplicas(has(joined, other) && logSize[other] <= logSize[_pid] && floor[other] <= logSize[_pid]);
		if
		:: has(selected, _pid) && hasQuorum(selected, logSize[_pid]) ->
			isElectedWithout = 1; fenced = fenced | selected; stopLeadingIf(has(selected, 0));
			check(DURABILITY, !isAcknowledged)
		:: else
		fi
	}
	od
}

#define isHeld(index) (has(matched, other) && logSize[other] >= (index))

inline witnessEntry(index) {
	d_step {
		isLeading && index > witnessedIndex ->
		selectReplicas(isHeld(index));
		witnessedIndex = (hasQuorum(selected, logSize[0]) -> index : witnessedIndex)
	}
}

/* selected becomes 1 if the entry at index is secured, and otherwise 0. */
inline testSecured(index) {
	selectReplicas(isHeld(index));
	selected = (getMembers(logSize[0]) & ~selected) == 0 || confirmedIndex >= (index)
}

active proctype Leader() {
	atomic { select (writeIndex : (COUNT == 5 -> LAST_INDEX : 1) .. LAST_INDEX) };
end:
	do
	:: d_step {
		isLeading && logSize[0] < LAST_INDEX ->
#ifdef WITHOUT_WITNESSED_CHANGE
		testSecured(jointIndex);
#else
		selected = confirmedIndex >= jointIndex;
#endif
		logSize[0] = logSize[0] + (logSize[0] + 1 != finalIndex || selected)
	}
	:: witnessEntry(1)
	:: witnessEntry(2)
	:: witnessEntry(3)
	:: d_step {
		isLeading ->
		selectReplicas(isHeld(witnessedIndex) && !has(fenced, other));
		confirmedIndex = (hasQuorum(selected, logSize[0]) -> witnessedIndex : confirmedIndex)
	}
	:: d_step {
		isLeading ->
		selectReplicas(isHeld(finalIndex));
		isFinalCommitted = isFinalCommitted || hasQuorum(selected, logSize[0])
	}
	:: d_step {
		isLeading ->
		testSecured(writeIndex);
		isAcknowledged = isAcknowledged || selected;
		check(DURABILITY, !(isAcknowledged && isElectedWithout));
		check(REACHABILITY, !(isAcknowledged && writeIndex == LAST_INDEX))
	}
	od
}
