# A plan moved a switch beside an order, after an open mark with no open

Found by the fuzzer, with seed 42003262 of `--ordinary --practices`.

**Cause.** An order's zones ended at every open mark.

**Fix.** They extend across each switch that may be closed.

**Cost.** An order beside an unproved mark covers more segments.

**Test.** `TestOrderCoversTheZoneBehindAnUnprovedOpenMark` in `internal/supervisor/execute/request`.
