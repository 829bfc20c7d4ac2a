# A plant and a radio that behave like real equipment

## Problem

The first plant gave the product three things that real equipment does not: all effects of a trip in one reading, a line
test that needed supply only at its last instant, and a radio on which copies 10 ms apart had independent fates. The product
had come to depend on each. With the new plant (b089bd3, aa9f8c8) and the product unchanged, four simulated storms of 40 faults
on 150 feeders had 72 to 78 violations each, and a pooled p50 of 2.3 s.

## Decisions

| question | chosen | rejected, and why |
| --- | --- | --- |
| Who decides the start of a close? | The feeder, in a transaction of its own. It then latches the first change of either voltage until the travel ends. | The switch, from its reading. That is up to `sense_ms` old, so a close could start with no supply. |
| When is a refusal sensed? | After the voltage changes that are pending. The current waits likewise. | At once. A refusal would then reveal a loss before its sensor does. |
| How does passage precede the loss? | It takes the earliest of its own draw and the losses' draws, and a later loss waits for it. | Delaying the loss, which would no longer be uniform. The cost: passage is early, with a mean of a quarter of `sense_ms` where both sides fail. |
| Which time stamps a reading? | The scheduled time of sensing. | The wake-up time. A loaded host would spread one trip over more than `sense_ms`. Delivery can still be late in `run`. |
| How many random streams? | One for each switch (902e5d3). | One for all, which I built first. A change at a silent switch shifted every other's delays, so no counterexample could be replayed. |
| May a duplicate overtake its original? | Only with `coherence_ms` 0. | Otherwise it would escape the link's delay. |

A link's coherence window starts when a datagram leaves the queues, not when it enters them. A reviewer who did not write
these commits checked them, the generator (b837a4c) and the draws, and found the early passage and one missing draw.
A directory that `up` of 238b796 left with a standing fault resumed with every position and latch unchanged.

## The fuzzer's draws (f999c26, 84302f9)

New features draw `sense_ms` from 0 to 60, travels of 70 to 100%, `coherence_ms`, per-switch times up to 4 s, wrong line-test
flags, switches that free themselves, and a restart with every controller silent. The filter that dropped wrong indicators
where a switch could not test is gone. `--single-fault` varies only the equipment. It first left out switches with no
controller, as if they were failures; the review found that one fault beside one broke promise 1.

## Deleted regression cases (3d85509)

Four cases had been deleted in commits at which they failed. They are back, byte for byte, and every case now runs with and
without late sensing and bursts. At d834c58, with the product of the second baseline:

| case | deleted in | result |
| --- | --- | --- |
| `repair-beyond-unanswered-open` | 1906aaf | fails 7 of 7 seeds under both conditions, and is on the list of open failures |
| `hand-close-after-local-isolation` | 1906aaf | passes |
| `two-stuck-switches` | 1bf9e36 | passes |
| `hidden-faults-behind-manual-recloser` | e59be55 | passes |
