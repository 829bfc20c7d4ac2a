# A search interrupts the same customers at most twice

## Problem

A [retest](retests.md) closed one switch dead, tested half of the suspects, and gave its customers their supply back after each test. A search that had cut a row of suspects apart needed a retest for each, and one switch opened up to 11 times.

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

## Cost

- An interruption with failed tests is longer. In six `protective-line-tests` storms on the second row, the longest was 19 s against 3.6 s.
- **The limit can conflict with promise 6.** With hidden faults on two branches, the first pass locates one, and the second the other. A healthy branch that was cut off in both rounds then needs a third interruption, and stays dead until a repair report.
  Testing every subtree in order of size would avoid that, but their number is the product of the branches' lengths.
- If a silent controller leaves the extent of a failed retest unknown, the division can cut off customers that the retest itself interrupted. They have their own incident, so they may be restored by a third interruption.

**Tests.** `TestSearchInterruptsTheSameCustomersAtMostTwice`, and the regression cases `retests-for-a-row-of-suspects`, `seed-320018814`, `seed-400055203`, `seed-400170841` and `seed-770007967`. `third-interruption-refused` is expected to fail.
