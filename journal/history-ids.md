# Telling two histories of one term apart

## Problem

A replica on an old disk can help to elect two leaders that never hear of each other. Each skipped 2^19 to 2^20 terms at random, so one election in 524,288 reused a forgotten term.
Raft then took different entries for equal, and a witness of one history vouched for the other. With the skip fixed at its least value, the random test of hidden rollbacks lost a secured entry in
at least 7 of its first 35 seeds.

## Options

- **A wider skip.** A restore already starts at about 2^51, and earlier releases refuse a witness above 2^53. It would only lower the chance.
- **Derive the term from the electing majority.** Two forks always have different majorities. But a replica draws its term before it knows who will vote, and the same old disk then repeats that term with certainty.
- **Reserve the term at the witnesses before the first commit.** Restoration would wait for five controllers.
- **An id in the replicas alone.** A voter on an old disk has only the witnesses, so a second old disk would still lose the write.
- **A random id in the replicas and the controllers** (chosen).

## Design

The leader whose first entry makes a skip gives it 64 random bits. The list of skips already travels with entries, snapshots, votes and reports, and is stored with the log.
An entry is excluded by a log that gives its term to another id. One log has no two skips within 2^18 terms, so that test holds for a list that is behind or has been pruned.

A follower whose terms may overlap the leader's takes the whole log, as a diverged one does. One that meets a second leader of its own term moves to the next term, since otherwise
nothing would fence the leader that it has acknowledged. Raft appends entries one flush later than the check, so a flush takes those of only one log.

A controller stores the id with its witness, reports it, and refuses another within a term. A leader sends it only until it is reported, and counts no witness that lacks it.
An earlier controller refuses a message with unknown bytes, so a controller first shows that it knows ids. Id 0 means unknown, and matches any.

The first attempt showed that in every full report. That byte moved the timing of every simulation, and two tests of `internal/sim/virtual` failed with no skip involved.
A controller now shows it only from term 2^18 on, so a cluster that has never skipped sends the same bytes as before.

## Cost

After a skip, 9 bytes in each downlink until the controller has the present term, and 8 in each report that names a term. The first skip of a cluster is secured one round trip later.
Controller state has format 4. Two forks whose skips are close now count as forked in both directions.

## Tests

`TestHistoriesOfOneTermAreToldApart`, `TestWitnessOfOneTermVouchesForNoOtherHistory` and `TestHiddenRollbacksWithEqualTermsLoseNoSecuredEntry` in `internal/replication` fail if every id is 0.
`TestWitnessKeepsItsHistoryWithinATerm` in `internal/controller` and `TestWitnessesOfAnAcknowledgedWriteNameItsHistory` in `internal/replica` cover the field link. The models in `spec/` do not have the id.
