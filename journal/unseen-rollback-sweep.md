# What the fuzzer found once it drew unseen rollbacks

`fenmark fuzz` ran 12,000 new seeds, and 6,000 with `unseen-rollback` always enabled. No acknowledged write was lost. Four failures came from recoveries, and each is a regression case.

**Fixed: `lost-command-opens-silent-switch`.** The command of a lost entry had opened a switch whose controller then fell silent, and the estimate took it as closed.
An unproved election had put only open switches in doubt. A closed one may now be open until its controller is heard, or the log is proved complete.

[`lost-open-widens-hold`](lost-open-widens-hold.md) is fixed too. The other two are open, and expected to fail. In each, the system waits.

| case | what happens | why it stays |
| --- | --- | --- |
| `empty-witnesses-block-recovery` | Five witnesses lose their disks, and a restarted bare majority elects nobody until the third replica returns. | The same answers could [hide an acknowledged write](empty-witnesses-count-toward-recovery.md). |
| `only-diverged-replica-reaches-field` | After an unproved election, both members lose the field, and the third has diverged. Queries are refused until a link returns. | The [skip of terms](k14-version-falls-after-two-recoveries.md) can be secured neither by every replica nor by witnesses. |
