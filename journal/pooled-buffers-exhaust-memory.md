# 200 viewers still end a leader that has 2 GiB and 99,000 tags

Found by a tester (a model) on real processes, after the [HTTP/2 buffers](http2-buffers-exhaust-memory.md) were limited.

**Steps.** Run 400 faults on 1,500 feeders. Give each replica 4 cores and `ulimit -d` of 2 GiB, and place 99,000 tags with reasons of 160 bytes.
From 200 viewers, each with its own token, send the leader the largest request of each method for 4 s in turn.

**Seen.** In one of three runs the leader exited with `out of memory`, at 1,865 MiB resident. The others peaked at 1,667 and 1,814 MiB resident, with their data at the limit.
That limit also counts freed address space, so a limit on resident memory was not exceeded. Two earlier runs with 5,000 tags stayed under it.

**Likely cause.** Heap profiles had up to 365 MB in `bytes.growSlice`, against a budget of 64 MiB for bodies, and 187 MB in `bytes.Clone` while overviews were read.
Connect's buffer pool probably retains bodies and encodings after their budgets are released. No memory limit is set, so the collector lets the heap double.

**Open.** It has no test yet.
