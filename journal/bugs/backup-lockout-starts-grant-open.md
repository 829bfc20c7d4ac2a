# A grant opened a motor switch during a shot

Found by `fenmark bench hurricane-peak --mode simulate --feeders 120 --seed 93018`. A zone was picked up in a dead time, and its backup then locked out.

**Cause.** The open switch between that zone and the fault relayed the backup's lockout, because it had been closed at the fault's loss. The switch before the fault had an undirected
indicator, so it did not know that it had supplied the zone, and took that lockout for its own recloser's.

**Fix.** A switch relays no lockout from a side that has lost voltage again since the other side did.

**Cost.** None was seen. A switch that relays nothing leaves its peers to their timeout.

**Tests.** `TestLockoutOfTheBackupStartsNoGrantOpenInTheDeadTime`, and the regression case `backup-lockout-with-missed-indicator`, from a run of `hurricane-full`.
