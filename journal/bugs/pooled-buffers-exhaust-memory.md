# 200 viewers still end a leader that has 2 GiB and 99,000 tags

Found by a tester (a model) on real processes, after the [HTTP/2 buffers](http2-buffers-exhaust-memory.md) were limited.

**Steps.** Run 400 faults on 1,500 feeders. Give each replica 4 cores and `ulimit -d` of 2 GiB, and place 99,000 tags with reasons of 160 bytes.
From 200 viewers, each with its own token, send the leader the largest request of each method for 4 s in turn.

**Seen.** In one of three runs the leader exited with `out of memory`, at 1,865 MiB resident. The others peaked at 1,667 and 1,814 MiB resident, with their data at the limit.
That limit also counts freed address space, so a limit on resident memory was not exceeded. Two earlier runs with 5,000 tags stayed under it.

**Cause.** The codecs had no `MarshalAppend`, so Connect put every encoded answer into its buffer pool, and took none out for it. The collector counts the pool as live.

**Fix.** The codecs encode into a buffer from the pool. In one run on a busy machine, the leader then peaked at 1,464 MiB resident and 1,725 MiB of data.

The small HTTP/2 window had also let the parts of 200 bodies fill the budget, so that every large request was refused. A declared length is now charged at once.

**Tests.** `TestCodecsEncodeIntoAPooledBuffer` and `TestConcurrentBodiesDoNotExhaustTheBudgetWithTheirParts`.
