# After a trip in mid-transfer, a return's close restored load through a tie with no approval

Found by `soak --duration 10m --feeders 100 --replicas 5 --gateways 2 --seed 42004`, as a violation of promise 8. The feeder tripped while the return
opened its tie. An approved plan supplied the interrupted load through another tie, and the return's close then picked up the tripped feeder from the far side, in `advisory` mode.

**Cause.** Only the creation of the plan checked that the close had its normal supply. The plan's purpose then gave both steps the authority of the request, whatever had moved since.
The same cause had three more forms:

- A tie supplied the normal side after the trip, and the close moved the interrupted load onto that tie.
- A tie supplied the normal side before the open, and the transfer still began.
- The backup tripped and a grant opened the tie. The close then restored a third feeder's load, which the return had not interrupted.

**Fix.** Before each release, `isReturnRestoringThroughTie` checks the present topology, and the plan is cancelled if the check fails. A restoration plan then supplies the load, under the modes and holds.
The rule does not depend on the mode, because the request also overrides an operator's hold of the switch.

**Cost.** A transfer that is cancelled after its open ends the return, like any failed transfer, so the operator must request it again.

**Tests.** `returntrips_test.go` in `internal/supervisor/execute`.
