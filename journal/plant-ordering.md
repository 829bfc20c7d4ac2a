# One exact history from separate feeder processes

## Problem

The auditor trusts the trace as the truth. With one process for each feeder, a tie joins state that two
processes own, and an island can span any number of them. A line test that is decided on a stale view of
the neighbour can close onto a fault that the trace already shows, and the audit then blames the product
for a defect of the simulator. The same holds for an isolating open that races with the return of voltage.
Hosts' clocks differ too, so timestamps alone cannot order the records.

## Options

Only the last was built. The others were rejected by argument, not by measurement.

| option | why not |
| --- | --- |
| Feeders exchange inputs, and each solves the islands that touch it (the design's suggestion) | Every decision is made on a view that is one message old. |
| The feeder that owns the dead side decides the close | The dead side can itself span feeders through closed ties, so the same race reappears one tie further out. |
| One sequencer for the whole utility | Exact, but the sequencer is then the plant, and feeder processes are decoration. |
| **Transactions under ordered locks** | Chosen. |

A transaction is one message that travels through the required feeders in ascending order, and collects
their layouts and states. Ascending order rules out deadlock. The set is discovered by trying: a
transaction that meets a feeder it does not hold releases everything and restarts with the larger set. That
takes one round for each layer of ties. Because the layout travels with the lock, a feeder process never needs
the network file, which takes 0.25 s to load at 1,500 feeders. In one process the same messages go through a
slice, so there is one code path.

The timestamp is the later of the local clock and 1 µs after the last transaction on any locked feeder.

## Evidence

`TestConcurrentTransactionsGiveSerialTrace` submits 4,800 random moves, faults and repairs to feeders that
run as separate machines, with serialized messages in random interleavings and clocks up to 300 ms apart. It then
replays the sorted trace, and checks every line test, interlock and final reading against that replay.

## Smaller decisions

- The load flow builds a throwaway `grid.Network` of one breaker's tree and calls the shared solver, instead of
  adding a second sweep. The cost is that the source impedance does not couple sibling feeders' currents.
- Before time 0, plant time is a large negative number. Setting time 0 then only moves it forward, which the
  logical clocks need.
- A switch stays `Moving` until its feeder answers, so its own move and the new voltages arrive in one reading.
- A close reaches its feeder as two operations, one at its start and one at its end. `command_t` was the arrival of the first, so a
  close looked 0.24 ms shorter than `close_ms` when that operation was the slower one. It is now the earlier of the two dates. The interlock is unchanged.
- A persistent plant resumed every switch as a new cabinet, which lost unlogged trips and the lengths of outages. It now saves the events at a clean
  stop, after the controllers have ended. Saving them with the positions, every 100 ms, was rejected without a trial: after a crash the log could hold
  sequence numbers that the switch would then reuse. A reboot restarts the cabinets' clock, so it still gives new cabinets.
