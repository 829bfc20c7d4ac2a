# What the fuzzer found once it drew unseen rollbacks

`fenmark fuzz` ran 12,000 new seeds, and 6,000 with `unseen-rollback` always enabled. No acknowledged write was lost. Four failures came from recoveries, and each is a regression case.

**Fixed: `lost-command-opens-silent-switch`.** The command of a lost entry had opened a switch whose controller then fell silent, and the estimate took it as closed.
An unproved election had put only open switches in doubt. A closed one may now be open until its controller is heard, or the log is proved complete.

[`lost-open-widens-hold`](lost-open-widens-hold.md) and [`only-diverged-replica-reaches-field`](only-diverged-replica-reaches-field.md) are fixed too.
[`empty-witnesses-block-recovery`](empty-witnesses-block-recovery.md) has no safe fix.
