# Recurring faults stalled every leader

Found by a tester (a model). With a fault and a repair each second on 12 feeders, turns of the event loop took up to a second, and each new leader was replaced in turn.

**First cause and fix.** Nothing was compacted until 20 quiet seconds. A switch with over 32 events now keeps its latest 12 and those of a present outage.
That only moved the limit, and a later rise of 18% in the leader's work brought the elections back.

**Second cause.** Gaps in the ties' records join up to 75 segments of several feeders into one section, with about 4,000 events. One turn could estimate it any number of times:
once for each of its feeders, four times for each of 16 compactions, and twice for each dead segment whose clock bounds it checked.
The busy notices, which postpone an election, then used up their budget of a tenth of the time.

**Fix.** The estimator counts its work, in a unit that does not depend on the machine. The table gives the largest turn of the test below, after each change in order.

| Change | Work, in millions |
| --- | --- |
| None | 46.5 |
| Clock checks, ordinary compactions and planning rounds each stop at a budget, and continue in the next turn. All overflowing records are compacted together. | 23.9 |
| A section's supply is derived once, not once for each feeder. | 15.2 |
| A loss that a switch's record no longer covers needs no search for that switch's position. | 6.8 |

Over 200 cycles instead of 50, the largest turn was 12.3 million.
A turn that ends now also refunds the busy time that its counted work explains, since a successor would have the same work. A leader that hangs or is starved of CPU is still replaced.

**Cost.** Under such load, compaction and clock checks lag.

**Limit.** Deriving the supply, and one round of planning, cannot wait. Their work still grows with the number of feeders that fail together, and a single turn of over a second can cause an election.
On a busy machine, two runs with 12 feeders had no election, and longest turns of 110 and 226 ms. One with 36 feeders had one election, and 340 ms.

**Tests.** `TestRecurringFaultsBoundTheWorkOfATurn` and `TestCompactionBoundsTheEventsOfABusySwitch` in `supervisor/execute`, and `TestBusyNoticesCoverRepeatedTurnsOfCountedWork` in `server`.
