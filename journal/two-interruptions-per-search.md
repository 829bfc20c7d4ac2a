# A search interrupts the same customers at most twice

The limit now binds only a search that [makes no progress](bugs/third-interruption-refused.md).

## Problem

A [retest](bugs/retests.md) closed one switch dead, tested half of the suspects, and gave its customers their supply back after each test. A search that had cut a row of suspects apart needed a retest for each, and one switch opened up to 11 times.

## Design

A passed test ends an interruption, and a failed one does not. So a retest closes every switch that it needs dead, in parallel, and reaches as many suspects as it may. After a failure, the farthest suspect is cut off, and the tester closes again.
The first pass locates the fault. A second retest restores the branches that were cut off on the way. The log counts the interruptions of each segment for each incident, and a third is refused until a repair report.

`spec/dead.pml` checks two dead closes in a row: admission counts each that is in doubt as closed, and the tester waits for all of them.

## Measurements

Generated networks of 12 feeders and 130 switches, with line tests only at breakers and reclosers. The two largest feeders each get two to four faults within 0.5 s. Each cell counts the runs, of seeds 1 to 150, that broke a promise.

| each row adds to the one above | runs |
| --- | --- |
| before, with no limit | 7 |
| the design above | 16 |
| no [early cut](early-cuts.md) during a search | 7 of those 16 |
| the retest goes around a segment that it may not test | 6 |
| no retest starts while the same suspects are being tested from another side | 3 |
| the suspects of one failed test are planned as one area | 1 |

Each loss was an interruption that achieved little. Further fixes followed from seeds 1001 to 1150, where 5 runs failed against 4 before: no cut during a running retest, and a retest outlasts 1.5 s of silence.

| 200 new seeds from 2001 | runs that broke a promise | runs with over two retests by one switch | most | customer-minutes | longest interruption |
| --- | --- | --- | --- | --- | --- |
| before | 2 | 75 | 11 | 161,919 | 16.8 s |
| after | 1 | 0 | 2 | 156,702 | 11.9 s |

With sectionalizers of 4 s, at the fifth row of the first table, 10 of 150 runs broke a promise against 16 before, and 2 stranded load against none.

## The order of nested testers

`fenmark bench sparse --mode simulate --runs 1 --seed 424203` stranded f267-b58 and f267-b62 (100.9 kW, promise 6),
which the release bf84d1c9 restores. The suspects lay behind three switches with no line test, all on f267:

| time | tester | closed dead | interruptions of b47 |
| --- | --- | --- | --- |
| 57.9 s | s15 | s13 | 1 |
| 81.0 s | s7 | s16, s26 | 2 |
| never | s4, upstream of s7 | s18 | a third, refused |

Testers were tried by ascending number of customers. So s7 used the last interruption, although s4 reaches all three
switches in one. A limit of three passed the seed, which confirmed the cause; I rejected it as a fix.

Now the testers that would use a segment's last interruption come after the others, the farthest upstream first. Each
is still the nearest tester of some suspect. In that seed, s4 opens once, and the run has no violation.
A failed test then keeps more customers without supply during its search. The downstream tester does not wait for an
upstream one that is busy or needs opens first, so the same stranding remains possible there.

All figures are simulated. p99 is pooled, unrestored load is the mean, and violations are the sum over the runs.

| 8 new seeds from 525301 | build | p99 (s) | unrestored kW | stranded kW | violations |
| --- | --- | --- | --- | --- | --- |
| `sparse` | bf84d1c9 | 3.57 | 72,250 | 0 | 0 |
| | 4b7f7f7d, with the limit | 3.62 | 72,793 | 0 | 0 |
| | with this order | 3.61 | 72,798 | 0 | 0 |
| `protective-line-tests` | bf84d1c9 | 4.07 | 31,034 | 0 | 2 |
| | 4b7f7f7d | 4.36 | 31,763 | 0 | 0 |
| | with this order | 4.44 | 31,763 | 0 | 0 |

The release's violations are restorations after 74 and 80 s, in seeds 525302 and 525305.
On seeds 424201 to 424204, p99 before this order was 4.77 s for `sparse` and 4.22 s for `protective-line-tests`,
against the release's 4.04 and 3.76 s. So p99 and, on the new seeds, unrestored load are above the release's in each
comparison. I did not trace why, and these are fewer than the 24 runs that a pooled figure needs.
The first 1,020 fuzz seeds from 626400001 pass with and without this order.

## Cost

- An interruption with failed tests is longer. In six `protective-line-tests` storms on the second row, the longest was 19 s against 3.6 s.
- **The limit can conflict with promise 6.** With hidden faults on two branches, the first pass locates one, and the second the other. A healthy branch that was cut off in both rounds then needs a third interruption, and stays dead until a repair report.
  Testing every subtree in order of size would avoid that, but their number is the product of the branches' lengths.
- If a silent controller leaves the extent of a failed retest unknown, the division can cut off customers that the retest itself interrupted. They have their own incident, so they may be restored by a third interruption.

**Tests.** `TestSearchInterruptsTheSameCustomersAtMostTwice`, `TestLastInterruptionUsesTheUpstreamTester`,
and the regression cases `retests-for-a-row-of-suspects`, `seed-320018814`, `seed-400055203`, `seed-400170841` and `seed-770007967`.
