# A closed mark on a tie hid an unreported trip

Found by `fenmark fuzz`, as `wrong_estimate`. A recloser tripped, and its breaker tripped 0.6 s later for a second fault. A manual tie behind both was marked closed before the recloser's report arrived. Until the next report, **any switch could energize the first fault**.

**Cause.** The supply path through the recloser was followed into a loss that was only possible, and ended at a sectionalizer, which cannot cut a supply. The whole path was discarded. With no path a segment stays suspect, but the mark added one, and that one had carried no current.

**Fix.** Such a path is shortened to its first switch that may have opened unreported. This only adds possible supplies.

**Test.** The regression case `seed-200109378`.
