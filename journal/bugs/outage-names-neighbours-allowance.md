# An outage named a neighbour's allowance

Found by a tester (a model) in a browser, on `fenmark up` with 24 ordinary feeders. Raising that allowance restored nothing there.

**Cause.** The planner's explanation kept the first allowance that it met, for all the segments that switching could join.

**Fix.** Each segment names the allowance of its normal source, if that binds.

**Cost.** A segment that borders no supply from its own source still names a neighbour's, whose own load may take the room first.

**Test.** `TestOutageNamesTheAllowanceOfItsOwnSource` in `console`.
