# A controller's failed disk kept customers out, and nothing named it

Found by a tester (a model). The controller refused every close. `outages` advised the repair of a fault that did not exist, and there was no alarm.
A return to normal also opened a tie before a close that was bound to fail.

**Cause.** The refusal was only the text of a failed step.

**Fix.** The switch's record keeps it until a close begins or an operator marks the switch as fixed. `outages`, `switches`, `history` and
the alarm `controller_disk` name it. As with a stuck switch, restoration tries it last, and no transfer relies on it.

**Cost.** After the disk's repair, a return through that switch waits for the mark. Restoration still retries every 2 s, with a plan each time, since nothing else shows a repair.

**Tests.** `TestFailedControllerDiskIsNamedAndRetried` and `TestNoTransferReliesOnAFailedControllerDisk` in `internal/supervisor/execute`.
