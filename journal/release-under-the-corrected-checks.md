# The release under the corrected checks

A corrected check can lower the count of failed seeds with no change to the product. To tell the two apart, the product of
`ec8eac45` was built with the later auditor, fuzzer, driver and radio. The draws are the same in every row.

`fenmark fuzz --ordinary --practices --seed 90000001 --seeds 2000`, once for each row. Each seed counts under its most
severe failure.

| product | checks | failed | stranded | time limit | untested suspect | promise 4 | promise 3 | wrong estimate |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `ec8eac45` | `ec8eac45` | 78 | | | | | | |
| `ec8eac45` | with unproved positions and a reclose's cold load | 61 | 33 | 21 | 2 | 2 | 1 | 2 |
| `ec8eac45` | all corrections up to `e3632fb1` | 60 | 33 | 18 | 4 | 2 | 1 | 2 |
| shortly before `e3632fb1` | those, and the added checks of positions and of lowered verdicts | 46 | 24 | 17 | 2 | 2 | 0 | 1 |

- **The checks account for 18 of the 32.** The cold load of a reclose removed 17, and the blocks of loops 3. The tester
  that a transfer provides added 2, which the later product passes.
- **The product accounts for 14:** 22 seeds pass that failed, and 8 fail that passed. The narrower reserve for a
  reclose cured 13 of the 22. The 8 are 90000533, 90000888, 90001105, 90001508, 90001522, 90001733, 90001803 and 90001898.
- No seed of any row had a wait that an unproved position excused, so that correction changed no count here. The
  release never waited for a mark. The slow link's delay changed none either.
- The release's one overload and two wrong estimates still fail under the corrected checks.

The release's row lacks the checks that were added to the truth monitor since, and the later rules for holds in a dead time.
