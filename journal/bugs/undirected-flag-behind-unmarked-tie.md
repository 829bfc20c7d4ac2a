# Undirected flags behind an unmarked tie blamed the wrong fuse

Found by `fuzz`, in seed 38400217. A tie that a crew had closed with no mark supplied a feeder whose breaker was open, and a fuse blew there.

**Cause.** An undirected flag takes its direction from the recorded supply, and that feeder had none. So the blown lateral was missing from the outages, and the current seemed to end on the other feeder, whose only fuse got the blame.

**Fix.** A manual tie conducts for that search if one side was live with no recorded source.

**Test.** The case `undirected-flag-behind-unmarked-tie-unlisted`.
