# Field processes: 25,500 small ones, or 120,000 controllers on one machine

All figures are from one 32-core virtual machine (AMD EPYC, ext4) that other jobs shared, and from single
runs. CPU figures vary by a factor of two with that other load.

## Problem

The `process` layout needs each process to be tiny, and `packed` needs one machine to carry 120,000 datagrams a
second and 120,000 state files. Both must use one code path.

## Small processes

- Package `net` links the C library whenever a C compiler is installed, and a plain `go build` does not
  turn cgo off. `internal/util/posix` opens sockets with system calls instead, and all four binaries are static.
- The launcher holds one descriptor and no thread for each child. It sees an exit as the end of the control socket.
- A controller lowers its GC percentage to 5, since the default heap grows to 4 MiB before the first collection.

| `process` layout, `BenchmarkSteadyState` | private MiB after 10 s (1,701 processes) | after 150 s (426 processes) | threads |
| --- | --- | --- | --- |
| controller | 0.88 | 1.15 | 3.8 |
| switch | 0.83 | 0.83 | 3.2 |
| feeder | 1.74 | 1.96 | 3.1 |

A heartbeat costs a single-controller process about 1 ms of CPU here. `strace` shows why: about ten sleeps for each
heartbeat, most of them by the runtime's monitor thread, and a sleep is expensive in this VM. That is 6 cores for
12,000 controllers. A timer slack of 1 ms saved about 18% in packed controllers and 33% in the radio. It was rejected because it
makes every timer late. A `timerfd` with raw system calls should keep the monitor thread asleep, but was not tried.

## 120,000 controllers: three failures

The storm was 400 faults in 60 s on 15,000 feeders, with the leader killed. `simulate` gave `restore_s` p50 0.71 s and p99 1.33 s
for it, which showed that each failure below belonged to the real runtime.

**1. Threads.** Each controller has a goroutine, so that one `fdatasync` delays no other. Saves were limited to 16
at a time, but loads were not. At boot, every blocked `open` took a thread, over 1,100 in one process, until the machine's
`pid_max` was exhausted. Loads now share the limit.

**2. The disk.** One disk serves what would be 120,000 disks:

| write pattern | writes a second |
| --- | --- |
| new file, `fdatasync`, directory sync (64 writers) | 2,500 |
| temporary file, rename, directory sync (16 writers) | 1,400 |
| **overwrite one of two slots, `fdatasync`** (16 writers) | 6,200 |
| the same, 128 writers | 10,200 |

Background witness saves needed about 5,400 a second. Every poll also forced a save, and the leader polls
controllers that are late. The disk ran at 85 MB/s with over 200 threads blocked. Now only a tag's poll forces a save, and a process
spaces its background saves 50 ms apart. That alone brought the disk to 1.5 MB/s, but did not fix the restoration times.

**3. Wake-ups.** Closes still stalled for 20 s at a time. The leader's outbound queue, which holds 2 s of traffic, had overflowed,
and its sender had averaged 48,000 datagrams a second where 63,000 are needed. On loopback, the sender pays to wake
the radio for each datagram. `posix.UDP` now reads a busy socket once a millisecond, and keeps it out of the
runtime's poller, which would wake on every arrival even while the reader sleeps.

| change | `restore_s` p50 / p99 | stranded kW | radio cores | controller cores |
| --- | --- | --- | --- | --- |
| thread limit only | stopped: 62 plans applied after 383 faults | | 3.3 | 12 |
| and fewer saves | 4.92 / 38.4 | 131,768 | 3.6 to 4.5 | 4.0 to 5.7 |
| and batched reads | 0.756 / 1.97 | 0 | 2.7 | 3.8 to 4.5 |

The last row also has newer supervisor code, and the machine's other load differed. A run two minutes before it,
without batched reads, still stalled. In that run a profile showed the sender at only about 0.4 core, so the
explanation is likely, not proved. The replica still has one FIFO for acknowledgements and commands alike.

Shards of 4,000 switches cost 3.5 cores at the reference size, mostly in wake-ups, so the size became 8,000. That change was not measured by itself.

## Result

At the headroom target's fault rate, but for 4 minutes (1,600 faults, leader killed), one run gave `restore_s` p50 0.730 s,
p99 1.58 s and max 3.79 s, with no violation and nothing stranded. The leader used 1.7 cores and 655 MiB.

An earlier attempt at the full 10 minutes never became ready: an election during start-up was unproved, and soon after no
replica led. That build preceded the fix of the supervisor's utility-wide walks after such an election, which is the likely cause.

## What remains

Start-up takes about a minute at 120,000, nearly all of it creating state files, and deleting them takes 30 s. The replicas
share that disk, and hold several elections during it.

## A blackout made trips late

With 15,840 controllers in two shards and 3,200 faults in 2 s, which is the density of `blackout-2s`, the run itself failed. In a
profile of the feeder processes, `gob` was about 60%: substations were dealt to shards by size, so most ties crossed processes, and
each crossing carried whole layouts. Each row adds one change. Other jobs held the 32 cores at a load of 25 to 40.

| change | commit | latest trip | feeder CPU s | controller CPU s |
| --- | --- | --- | --- | --- |
| none | 5dc343d | over 250 ms, twice | run ended early | run ended early |
| a fault or a repair locks only its own feeder | 1d70b00 | under 250 ms | 3.1 | 40 |
| shards and hosts grow along ties | c8b9235 | under 250 ms | 2.1 | 49 |
| a layout crosses each link once | 504f87e | 12 ms | 2.3 | 46 |
| the launcher creates the state files; feeders get two cores | c014cdb | 8 and 7 ms | 3.1, 2.7 | 28, 26 |

The layout cache shows no gain with two shards, which share few ties. It stays for the 126 shards of a million controllers, where
that gain is a guess. Controller CPU at start-up varied from 22 to 57 s between runs without any of these changes, so the last row's gain is likely,
not proved; a directory's spin lock was the top entry of their profile. None of this was run at 120,000 controllers or more.

`generate network` for 1,000,000 switches took 23 s and 3.4 GB, against 2.5 s and 0.49 GB for 120,000. Loading the file and drawing a
storm took 28 s and 3.6 GB, against 3.0 s and 0.52 GB. Fewer copies (064e09d) then cut a load's peak at 120,000 from 395 to 490 MB
to 318 MB, with no change in its time.
