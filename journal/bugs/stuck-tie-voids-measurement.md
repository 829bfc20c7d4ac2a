# A stuck tie's retries kept a feeder from being measured

Found by a regression case. Under some seeds, an overload had no alarm for 14 s, and relief was undone.

**Cause.** Each retry counted as switching, which voided most samples, and made the dead segments behind the tie part of the feeder.

**Fix.** Beside a stuck switch only moves count as switching, and its pending close joins nothing for a measurement.

**Tests.** The case `stuck-tie-prevents-measurement` in `internal/check/fuzz`, which failed seeds 2, 14 and 18.
