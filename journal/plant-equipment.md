# Reclosing, lost sources and batteries in the plant

The plant had to gain reclosing, fuses, lost sources and batteries under three constraints. The trace must stay a serial history across processes. Protection must work with no controller, mechanism or battery. And a scenario that uses none of it must give the same trace, byte for byte.

## Where the state lives

Reclosing and batteries belong to the feeder's transaction, and not to the switch process. A switch senses late, so a reclose decided there could close on a stale voltage, and its records would not be ordered with the trips. The switch learns the state with its contacts, in one reading.

A lost source's bus becomes an ordinary segment, owned by the feeder of its first switch. Two simpler designs were rejected before they were built:

- A flag in each feeder would leave the bus dead when a tie backfeeds it through a closed breaker. That is the hazard that the audit must see, and a move by hand can cause it legitimately.
- Asking the owner on every transaction would take one more lock. Each lock advances a feeder's clock by 1 µs, so old traces would change. Each breaker therefore holds a copy of the flag, and the owner is locked only while the source is lost.

An empty battery stops its controller through the driver, as one more hold of `controller_kill`. Overlaps with real kills, and both layouts, then needed no new code. On real processes the kill comes a few milliseconds after the record. The switch keeps sending true readings in that gap, since a controller cut off from its switch would report an old state as fresh.

## Choices where the format is silent

- A block that arrives in a dead time locks out at once. Otherwise a tag could be confirmed with a shot still to come.
- A supply of under 10 s pauses a battery's drain, and does not refill it.
- A `start` interlock applies to a reclose too.
- The crew waits for a tag on the fuse's load side even while the supply side is dead, since the open fuse may be what protects that tag.

## What was measured

- 300 stored scenarios, drawn from 686, gave identical traces before and after the change.
- In 24 s of a grid loss and a hurricane on 30 ordinary feeders, the plant took 0.6% of the CPU, and the supervisor's `InferPosition` 49%. That got through only 41 s of the grid loss.
- The first storm crashed the leader: a failed reclose test has no epoch, and the supervisor took the epoch 0 for that of a command that did not exist.

## What a deployment refuses

`fuzz --ordinary` failed 250 of 500 seeds against a supervisor that knows none of this equipment, 105 of them on promise 1. So `internal/supervisor/unsupported` lists the fields that `init` and a model change refuse. The first guess was that fuses and batteries were safe, as a recloser with no controller and a new cabinet are. Both guesses were wrong:

- With fuses and temporary faults added, 1 of 600 seeds energized the zone of a tag behind a blown fuse that nobody had attested.
- In 3,000 seeds, a fifth of them with batteries, one had admission count a closed switch as open. It passes without the batteries.

## Time 0 on slow radios

1,500 ordinary feeders never became ready. All 12,000 controllers held their grants within 40 s, but 3 to 20 on narrowband links were silent at every sample for five minutes, and a silent controller did not count as holding its grant. On a link with a round trip of 500 ms or more, the last report now counts for 30 s.
