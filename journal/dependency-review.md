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

## Second review

Another model repeated the review. It read bbolt 1.5.1's `Open`, which the first had left out, pandapower's `build_bus.py`, `build_branch.py` and
its JSON encoders, and MATPOWER's `makeYbus.m`. For Raft and Connect it reread the calling code, and found nothing new. Neither pandapower nor MATPOWER was
run. For Pebble it used an experiment: one bit flipped, or the file cut, at up to 1,500 offsets of each file of a store. Each row has a test that failed before its fix.

| subject | the code assumed | in fact | effect |
| --- | --- | --- | --- |
| Pebble | Damage is a corruption error, or "object size mismatch". | `OPTIONS` has no checksum, and a changed comparer or merger name is a plain error. | 22 of the damaged stores kept the replica from ever starting. The existing test's 14 trials a file had missed those bytes. |
| bbolt | A damaged file gives `ErrInvalid`, `ErrChecksum` or a panic. | One that ends inside the second metadata page gives the text "file size too small". | The same, for the history file. |
| pandapower | `xward` is a table that does not affect the result. | It has a constant-power and a constant-impedance load, as `ward` has. | That load was missing, with only the table's name in a note. |
| pandapower | A shunt's power is its step times its rating. | With `step_dependency_table`, it comes from a table. | A silent misread. It is now named in a note, and the table is still not read. |
| pandapower | Every table is a DataFrame in "split" form. | After `convert_geodata_to_gis`, `bus_geodata` is GeoJSON. | The file was refused. |
| MATLAB | `function [` starts the several results of a version 1 case. | `function [mpc] = name` is a single result. | The file was refused. |

Both storage libraries are now matched by error text, so check `corruptionPattern` and `isDamage` when either is upgraded.

The conversion is also pinned by two generated files that power-grid-model solves from their own quantities, with its transformer model. Losses agree to the
digits kept: 143.866 kW with a tap on either side, and 164.686 kW for a per-phase case with a capacitor.

### The deployment tests' rare failure

They had failed once in 12 runs under load, with the output lost. 26 runs on two cores all passed, so slowness alone was a wrong guess. In a network namespace with
401 ephemeral ports, 20 of 80 tests failed with "address already in use", and so did 1 of 60 with the usual port range beside 12 busy loops. `fenmark init` releases the
ports that it picks, and another process could bind one while its replica was down. The tests now hold the replicas' ports. Then none of 88 failed in the namespace, and none of 66 beside 16 busy loops.

Reading those tests for other causes showed a fault in the client: it took one replica's rejection of a token as final, although a replica that was down or
cut off lacks a new token. Now only a majority's rejection is.

## Third review: DNP3, OpenDSS, joint consensus and Pebble

A third model, which wrote none of the code, made this review. Neither the text of IEEE 1815 nor the OpenDSS engine was available.

| subject | compared with |
| --- | --- |
| OpenDSS | `Line.pas`, `Load.pas`, `Recloser.pas` and `SwtControl.pas` of DSS C-API, and the handling of ratings in the transformer and conductor units. Sources, regulators, capacitors, generators and inverters were checked from memory only. |
| DNP3 | tshark 4.0.17, on one response for each of the 94 object layouts, and excerpts of the conformance logs at `dnp3.github.io`. The rules for sequence numbers, confirmations and selects were checked from memory only. |
| Raft | `membership.go`, `groupchange.go`, `persist.go` and `disk.go`, against the library's handling of changes in version 3.7.0 |
| Pebble | Both stores and `pebblefs`, against the creation, rotation and syncing of write-ahead logs in version 2.1.7 |

Each row has a test that failed before its fix. The three IEEE feeders import to the same bytes as before.

| subject | the code assumed | in fact | effect |
| --- | --- | --- | --- |
| OpenDSS | A load shape does not affect a snapshot. | One with `useactual=yes` replaces the load's kW by its peak. | A load of 900 kW came in at its placeholder, 1 kW. It is now refused by name. |
| OpenDSS | A factor only scales a load that is already sized by `xfkva` or `kwh`. | `allocationfactor`, `cfactor` and `kwhdays` each size it that way again. | After a `kw`, the factor was ignored: 1 kW for 400. |
| OpenDSS | A `pf` replaces an earlier `kvar`. | It has no effect then. | 14 kvar for 75. |
| OpenDSS | `normhkva` stays until it is set again. | A new `kva` resets it. | A transformer of 10 MVA that was `like` a larger one was rated at that one's 40 MVA. |
| OpenDSS | A wire without `normamps` has no rating. | It has two thirds of its `emergamps`. | 400 A for 100. |
| DNP3 | Two events of a point with the same value and time are one event, sent again. | Nothing in a timed event says that its time is valid. | With a time of 0 in every event, the adapter dropped the second brief outage and kept its lease. A time of 0 now counts as none, which ends the history. |

A device whose clock stands still at another value can still hide an outage that is shorter than two polls. The manual requires a running clock.

**Left as they are.** A device's `normal`, `state` and `action` are taken in their order, where OpenDSS solves with the state: the network needs the normal position.
A load's `xfkva` takes the last `pf`, where OpenDSS takes the one set before it. `Set earthmodel` also applies to earlier lines.

**No mismatch found.**

- tshark agrees with 79 of the layouts. It does not decode 13 (group 4 variation 3, and some of the groups 31, 33, 51 and 52). It misplaces the object after group 43's variations 1 and 3, although it agrees on the other six variations of that group.
- Raft: the leader's configuration changes before the entry leaves, a snapshot names every learner (the library refuses one that omits its receiver), and the placeholder of `resetProgress` lowers no quorum in a group of 2, 3 or 4. That confirms [the earlier reading](group.md#a-second-reading).
- Pebble: every write of the log is synced, as `checkNewestWAL` requires. The event that writes the marker follows the directory's sync, also for a recycled file. A log is closed, and so synced, before the next is created.
  The history's format precedes the one that records synced offsets. Neither store uses checkpoints.
