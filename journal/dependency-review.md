# The code against what it relies on

## Problem

The tests encode their authors' beliefs about each library and format, so they cannot show that a belief is wrong. A model that wrote none
of the code read it against the source of `go.etcd.io/raft/v3` 3.7.0, Pebble 2.1.7 and Connect 1.21.1, MATPOWER's `bustypes.m` and
pandapower's tap calculation. The other columns of both formats were checked from memory only, and neither program was run.

## Mismatches

Each has a test that failed before its fix.

| subject | the code assumed | in fact | effect |
| --- | --- | --- | --- |
| Connect | An error from the server is final unless it is `unavailable` or `deadline_exceeded`. | A handler's `context.Canceled` is sent as `canceled`. | A call to a replica that was shutting down could fail with no failover. |
| Connect | An error that did not come from the server is a broken connection. | A request that cannot be encoded gives one too. | Text that was not UTF-8 was retried until the timeout: 96 attempts in 5 s. |
| MATPOWER | Every bus of type 3 is a slack. | Only one with a generator in service is. | A substation out of service was imported as a live source. |
| pandapower | A missing `tap_neutral` is 0. | The tap then has no effect. | A wrong source voltage. |

## Found on the way

- **A restore could lower the term.** It took the Unix time in seconds as its term. That was safe until unproved restarts began to add a
  random gap of up to 2^20: a restore, a restart of all replicas and a second restore within days then gave a term below the controllers'
  witnesses, and the test's group elected no leader. The term now grows by 2^20 a second, as the index does.
- **A documented recovery had no command.** `deadcode` showed that only tests reached `ReadSnapshot`, although the manual said to restore from the one
  surviving replica. `fenmark admin offline-backup` now calls it.

## No mismatch found

Raft's order of saving, sending and `Advance`; v3.7's counted ReadIndex acknowledgements; the configuration changes that reset a follower's
progress; and Pebble's errors for a failed commit, a truncated table and a missing format marker. The store recognizes a truncated table by
the text "object size mismatch", so check that string when Pebble is upgraded.
