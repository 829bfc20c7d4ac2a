# A busy leader sent no notice

**Found by** a model, from the needless elections at 200,000 controllers: 19 in `grid-return` and 2 in `hurricane-full`. Later runs at `8cbb2449` had 9 in four minutes, and 1.

**How it showed.** In about half of those elections, the deposed leader was in a turn of under 0.7 s, which [busy notices](runtime-stalls.md) should have covered. The others came in turns of 1 to 5 s, some of them [first turns](../first-turn.md#the-second-attempt). One `readbench` run on a loaded machine had the same: an election 0.23 s into a turn of 0.32 s.

**Causes.** Both were found by reading, and the logs of those runs cannot tell them apart.

1. The notices' goroutine waited on a timer of the Go runtime. A timer belongs to one processor, and another fires it only when it is idle. A dedicated worker of the garbage collector holds its processor for the whole mark phase, which took 0.5 to 0.9 s.
   The planners and the consoles kept the others busy. `go test ./internal/util/posix -bench Sleep -cpu 8` showed it in one run of five: the longest sleep of 10 ms took 608 ms with a timer, and 60 ms in the kernel.
   In the other four, three of them on an idle 32-core machine, it took 39 to 58 ms with a timer, and 59 to 67 ms in the kernel. So that is one observation, and the mechanism is inferred from how the runtime schedules.
2. Notices began 80 to 120 ms into a turn, and each turn started that count again. Two shorter turns with no heartbeat in their output could add up to the election timeout. The wait for a commit, a fifth of the last turn, counted as no turn.

**Fix.** The goroutine sleeps in a system call. A leader also sends notices from 70 ms after its last heartbeat on. The limits are unchanged, and count from that heartbeat.
A follower now logs the silence after which it campaigns, and each replica logs a gap of over 120 ms in that goroutine.

**A mistake.** The first version counted only the present turn toward the limits, so a leader that spun between two turns would have stayed for good. That was found by reading too.

**Not built.** A follower could yield its processor before it campaigns, in case the leader's messages wait for a goroutine. An election needs a majority of followers that have heard nothing for 130 ms, so the leader's side is the likelier cause.

**Cost.** One wake of a thread in 40 ms, and up to 25 one-byte messages a second to each peer from a leader whose heartbeats are late. Fencing does not depend on any of this.

**Tests.** `TestBusyNoticesCoverShortTurnsBetweenTwoHeartbeats` and `TestBusyNoticesEndForALeaderThatSpinsBetweenTurns`. The first cause has only the benchmark, since a test of it would assert a time.

## At full size, and what is still open

At `dc681f36`, on machines that lost 10 to 60% of their CPU time to other tenants, `grid-return` had one needless election in 600 s, against 9 in the first four minutes before, and `hurricane-full` none in its first 370 s. Each is one run.

**That one election is not explained.** It came 0.4 s into a turn of 0.86 s. Two followers had heard nothing for 240 ms, yet the leader logged no gap in the notices' goroutine, and had its budget.
So the notices waited either in the goroutines that write to the peers, or in the network, where one retransmission takes 200 ms. A sender now logs a wait of over 100 ms, which tells those apart.
No test shows it, since neither cause can be produced on demand.
