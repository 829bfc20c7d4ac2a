# Lost sources and load allowances

A substation that lost its supply stayed dead, although its ties could carry most of the load. No sag or trip explained the outage, so it was held as a possible open by hand. Its breakers counted as live on one side, so no plan opened them.

## Decisions

**The loss is a logged fact, and the source stays a source.** Setting `dead` on the source's segment would have given the dead-switch test, the history and the alarms for free. It was rejected on paper, since much code takes a dead segment to have a feeder. The loss has its own field instead, and every walk still ends at the source. Admission therefore needed one new refusal, of a supply from a lost source. A close onto its bus was already a join of two supplies. The planner takes a feeder with a closed breaker as supplied and leaves it alone. Once the open is decided, the feeder is an ordinary dead area, so the pickup, the staged return and the return to normal needed no planner code.

**Readings are ordered, and not counted.** The first rule was "lost if any breaker's last event says so". A breaker whose battery empties during the loss would then keep its source lost for ever. Now a silent breaker's reading ends with any reading that provably follows it. A breaker in contact keeps the source lost, so a failed voltage sensor cannot make the state flap. The first version polled only a sensor whose status had a date. After a stop of the leader's clock none has, and 2 of 600 fuzz seeds stranded load behind a source that had returned.

**The same proof fixes the tag race.** A tag on a segment that is joined to a source waits for a reading that follows its placing. That costs a round trip, on tags that protect nobody yet anyway. While all of a source's controllers are silent, such a tag stays unconfirmed.

**Behind a breaker that cannot open, the next switches open at once.** Opening them only for a pickup would save operations. But they also confirm tags, and they keep most of the feeder's cold load off the returning source.

**An outage that began before the loss stays held.** The first attribution took every segment whose loss "may be simultaneous" with the breaker's. It restored the load behind a silent switch that a person had opened 2 s earlier.

**An allowance is in kW of customers' load, without losses.** As a lower rating it would have needed no planner code. But a rating yields to the normal state, which an allowance must not, and a limit for the utility would need a load flow of every source. Sums of load are exact and additive. The planner keeps them for each feeder as it moves switches. In 1,000 random cases with allowances, its plan equalled that of an exhaustive search. Trimming a finished plan was rejected on paper: it never moves load to another source that has room.

**The utility's load is summed anew in each turn that admits a close.** An incremental total would need a hook at every change of a segment, a switch or the forecast, and one missed hook would break the allowance. Planning accepts a sum that is 2 s old. The cost grows with the utility, and has not been measured beyond 200 feeders.

**The order of a round's decisions follows priority.** Competing areas are planned together only up to 256 segments, which six fused feeders reach. With 8 feeders of 41 segments and room for one, the feeder of the highest priority stayed dead.

**A reported loss withdraws the closes that its source was to supply.** With a `ramp_s` of 0, a loss of 0.26 s gave a backup its full cold load between the admission and the start of a close. The controller [refuses a close after an unreported loss](bugs/unreported-source-loss-adds-cold-load.md). A loss just after the close overloads the feeder all the same.

## Measured

| run, with the audit | result |
| --- | --- |
| `grid-loss`, seed 3, 200 reference feeders | No violation or stranded load. `restore_s` p50 4.4 s, p99 18.1 s. |
| The same on the ordinary fleet | No stranded load. p50 9.7 s, p99 35.6 s. One plan was shown as applied 2 s late, on a fleet with narrowband radios. |
| 24 of 30 sources lost for 10 minutes, with three steps of allowances and a leader kill at the resume | No violation or stranded load. |
| `fuzz --with source-losses,allowances`, 900 seeds | 3 failed: the withdrawn close above, and two outages that stayed unexplained. |
| The same on 1,500 new seeds, after origins had moved to the timeline | 3 stranded load, one of them with no lost source. None was unsafe. |
| With fuses, reclosing, batteries and slow radios, 700 seeds | 7 failed. In 3, a closed breaker with an empty battery tripped unseen at the return, and its fault was then tested again or cleared. |

## What remains

- A loss that no breaker can report looks like an open by hand, and is held.
- A loss that begins and ends between two reports of its breakers is no incident of its own.
- The ranking of repairs ignores allowances.
- Nothing sheds load, and nothing requests the return to normal by itself.
