# A segment counted as undecidable, although a transfer let it be tested

- **Found by** a tester (a model), in `run` and `simulate`.
- **Showed as** 500 kW that stayed dead while the audit passed. An operator's transfer of the live neighbour to a third
  feeder let automation retest and restore it.
- **Cause.** The planner and the auditor both looked for a tester only on the neighbour's present supply path.
- **Fix.** The auditor also tries one transfer of that neighbour. The supervisor starts the smallest such transfer once
  the area has settled and no retest is possible, if the new feeder has room for the suspect too.
- **Cost.** The moved customers lose supply twice: for the transfer, and for the retest. With 5 s motor switches each
  took about 6 s, and the suspect had supply 23 s after the lockout.
- **Not covered.** A tester that only two or more transfers provide.
  One of 8 real runs missed the time limit, and was not traced. [A cancelled transfer](cancelled-transfer-waits-a-minute.md) may explain it.
- **Tests.** `TestSuspectIsDecidableIfATransferProvidesATester`, and the case `tester-on-third-feeder`.
