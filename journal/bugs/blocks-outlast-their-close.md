# Automation kept the reclosing of a healthy feeder blocked

Found by testers (models). One plan closed a switch on one feeder and six motor switches on another, and a temporary fault on the first locked out 25 s after its close. The retries of a stuck tie kept its backup blocked 70% of the time.

**Cause.** A plan had one end time for all of its blocks, which each close renewed, and which a reported failure did not shorten.

**Fix.** Each move has its own end for each recloser. A report that the switch did not move ends its blocks one trip time later.
A close that succeeds keeps its blocks for its whole lifetime, since the plan's next close usually needs the same ones.

**Cost.** None is known.

**Test.** `TestLaterClosesOfAPlanKeepNoOtherFeederBlocked` and `TestBlockEndsOnceItsCloseHasFailedToMove` in `internal/supervisor/execute/blocking`.
