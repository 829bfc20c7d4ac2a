# `report --to 1970-01-01` reported up to now

Found by a tester (a model). It gave no error.

**Cause.** The API takes a time of 0 for an absent one.

**Fix.** The command refuses such an end.

**Test.** `TestReportRefusesAnEndThatTheAPITakesForNow`.
