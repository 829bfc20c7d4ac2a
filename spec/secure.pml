/*
 * The acknowledgement of one write, against an election by replicas that lack it.
 *
 * Replica 0 leads, and has proposed the write. Any replica may restart, and a minority may do so on a disk
 * that predates everything, without knowing it. Each exchange may happen at any time or never, which covers
 * every partition. A set of replicas is a bit mask. The macros are those of close.pml.
 */

#ifndef REPLICA_COUNT
#define REPLICA_COUNT 3
#endif
#ifndef RESTART_COUNT
#define RESTART_COUNT (REPLICA_COUNT == 3 -> 4 : 3)
#endif
#define QUORUM (REPLICA_COUNT / 2 + 1)
#define EVERYONE ((1 << REPLICA_COUNT) - 1)
#define WITNESS_COUNT 9
#define WRITE_QUORUM 5
#ifdef WITHOUT_SECOND_WITNESS
#define RECOVERY_QUORUM 5
#else
#define RECOVERY_QUORUM 6
#endif

#define DURABILITY 1
#define REACHABILITY 2
#define RECOVERABILITY 3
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

/* On the disks. A fenced replica has a later term than the leader. */
byte holders = 1, fenced;
byte savedCount; /* the witnesses that have saved the write's position */

/* In each replica's memory. */
byte joined = EVERYONE, trusted = EVERYONE;
byte hasFloor;       /* a report showed the write */
byte boundByPeers;   /* the reports cover all that the replica ever acknowledged */
byte hasClearQuorum; /* a recovery quorum of witnesses can have answered without the write */
byte reporters[REPLICA_COUNT], trustedReportCount[REPLICA_COUNT];
byte knownRestarts[REPLICA_COUNT]; /* the members of outdated whose present boot the replica has heard of */

/* In the leader's memory. The promises of an outdated replica come from an earlier boot. */
bit isLeading = 1, isRoundOpen;
byte matched = 1, echoed, outdated;

/* For the bounds and the properties. */
byte restartCount, restarted, rolledBack;
bit isAcknowledged, isElectedWithout;
hidden byte other;

/* Every message tells the leader of the restarts that its sender knows. */
inline receiveFrom(sender) {
#ifndef WITHOUT_INCARNATIONS
	matched = matched & ~knownRestarts[sender];
	echoed = echoed & ~knownRestarts[sender];
#endif
	outdated = outdated & ~knownRestarts[sender];
	for (other : 0 .. REPLICA_COUNT - 1) { knownRestarts[other] = knownRestarts[other] & outdated }
}

inline stopLeading() { isLeading = 0; isRoundOpen = 0; matched = 0; echoed = 0; outdated = 0; receiveFrom(0); skip }

inline restartReplica() {
	restartCount++; add(restarted, _pid);
	remove(joined, _pid); remove(trusted, _pid); remove(hasFloor, _pid); remove(boundByPeers, _pid); remove(hasClearQuorum, _pid);
	reporters[_pid] = 0; trustedReportCount[_pid] = 0;
	for (other : 0 .. REPLICA_COUNT - 1) { remove(knownRestarts[other], _pid) }
	outdated = outdated | matched & 1 << _pid;
	knownRestarts[_pid] = outdated & 1 << _pid;
	if
	:: _pid == 0 -> stopLeading()
	:: else
	fi;
	/* Saves only accumulate, so the worst poll is the earliest. One witness has lost its disk. */
	if
#ifdef WITHOUT_FRESH_WITNESSES
	:: add(hasClearQuorum, _pid)
#else
	:: WITNESS_COUNT - savedCount + 1 >= RECOVERY_QUORUM -> add(hasClearQuorum, _pid)
	:: else
#endif
	fi
}

#if REPLICA_COUNT == 3
#define mayCollect true
#else /* One replica at a time collects reports, which bounds the search. */
#define mayCollect (reporters[0] + reporters[1] + reporters[2] + reporters[3] + reporters[4] == reporters[_pid])
#endif

inline takeReport(sender) {
	d_step {
		sender < REPLICA_COUNT && sender != _pid && !has(joined, _pid) && !has(reporters[_pid], sender) && mayCollect ->
		add(reporters[_pid], sender);
		trustedReportCount[_pid] = trustedReportCount[_pid] + has(trusted, sender);
		hasFloor = hasFloor | has(holders, sender) << _pid;
		fenced = fenced | has(fenced, sender) << _pid;
		knownRestarts[_pid] = knownRestarts[_pid] | knownRestarts[sender % REPLICA_COUNT];
		knownRestarts[sender % REPLICA_COUNT] = knownRestarts[_pid];
		receiveFrom(0);
		skip
	}
}

inline joinGroup() { add(joined, _pid); reporters[_pid] = 0; trustedReportCount[_pid] = 0 }

/* The followers are interchangeable, so their first restarts come in order. */
#define mayRestart (restartCount < RESTART_COUNT && (_pid < 2 || has(restarted << 1, _pid)))
#define followsLeader (isLeading && has(joined, _pid) && !has(fenced, _pid))
#ifdef WITHOUT_FLOOR
#define voters (joined & ~holders & (trusted | boundByPeers | hasClearQuorum))
#else
#define voters (joined & ~holders & (trusted | boundByPeers & ~hasFloor | hasClearQuorum))
#endif

active [REPLICA_COUNT] proctype Replica() {
end:
	do
	:: d_step { followsLeader -> receiveFrom(_pid); add(holders, _pid); add(matched, _pid); add(trusted, _pid) }
	:: d_step { followsLeader && isRoundOpen -> receiveFrom(_pid); echoed = echoed | matched & 1 << _pid }
	:: d_step { mayRestart -> restartReplica() }
	:: d_step {
		mayRestart && countMembers(rolledBack | 1 << _pid) < QUORUM ->
		add(rolledBack, _pid); remove(holders, _pid); remove(fenced, _pid);
		restartReplica()
	}
	:: takeReport(0)
	:: takeReport(1)
	:: takeReport(2)
	:: takeReport(3)
	:: takeReport(4)
	:: d_step {
		trustedReportCount[_pid] >= QUORUM || countMembers(reporters[_pid]) == REPLICA_COUNT - 1 ->
		joinGroup(); add(boundByPeers, _pid);
		trusted = trusted | (holders | ~hasFloor) & 1 << _pid
	}
	:: d_step { countMembers(reporters[_pid]) + 1 >= QUORUM -> joinGroup(); add(fenced, _pid) } /* It skips terms. */
	od
}

#define isCommitted (countMembers(matched) >= QUORUM)
#if defined(WITHOUT_WITNESSES)
#define isSecured isCommitted
#elif defined(WITHOUT_CONFIRMING_ROUND)
#define isSecured (matched == EVERYONE || isRoundOpen)
#else
#define isSecured (matched == EVERYONE || countMembers(echoed) >= QUORUM)
#endif

active proctype Group() {
end:
	do
	:: d_step { isLeading && isCommitted -> savedCount = WRITE_QUORUM; isRoundOpen = 1 } /* Earlier saves would only block more votes. */
	:: d_step {
		isLeading && isSecured ->
		isAcknowledged = 1;
		check(DURABILITY, !isElectedWithout);
		check(REACHABILITY, matched == EVERYONE);
		stopLeading()
	}
	:: d_step {
		countMembers(voters) >= QUORUM ->
		isElectedWithout = 1; fenced = fenced | voters;
		check(DURABILITY, !isAcknowledged);
		check(RECOVERABILITY, !isCommitted)
	}
	od
}
