# A reclose reaches a tag after a crew's close of a tie

A reviewer (a model) found the case in seed 612000374 of `fuzz --ordinary --practices --with fuses,crews,late-datagrams,batteries`.

**How it showed.** A fault locked out a feeder with a confirmed do-not-energize tag, and a crew closed its tie by hand. A recloser on the new path tripped, and tested its shot against the tag 2.5 s after that close.
On a radio with a median delay of 0.6 s, its block arrived 2.3 s too late.

**Cause.** Such a tag blocked the reclosers of a path through a tie with a controller only once that tie had reported its close. It also gave up those beyond a manual tie at a trip, which is when a crew closes one.

**Fix.** A do-not-energize tag with supply blocks beyond every tie, as a live-line tag does. After a trip it keeps each of those blocks while the tie borders the dead segments that are joined to it.
A tester (a model) showed that the opens which isolate that fault ended the blocks, so they now count as the trip does.
The case failed with 6 of 40 seeds before, and with none after.

**Cost.** The neighbours of such a tag lock out on a temporary fault until people isolate it. A tag behind an open mark that its holder has not attested counts as supplied.
The table has 300 seeds from 82000001 of `fuzz --ordinary --practices --with tags,reclosing,crews,source-losses,tight-sources`.

| blocks beyond a tie | block commands | failed seeds |
| --- | --- | --- |
| Before | 1,169 | 14 |
| For a tag with supply, and after its trip (the fix) | 1,864 | 15 |
| For every tag | 2,273 | 15 |

**Open: `hand-close-onto-dead-tag-is-reclosed`.** A tag that people have isolated, or was placed with no supply, holds no block beyond its open switches. If a crew closes one of those by hand with no order, that close itself energizes the tag,
and a shot can follow before the block. The last row is the attempt, and it passes that test. It was not kept: every repair would disable the reclosing of the live feeders around it for hours,
a silent recloser beyond a manual switch would keep a dead segment's tag unconfirmed, and the crew's own close would still energize the tag.

**Tests.** The case `crew-tie-exposes-tag-to-reclose`, `TestBlocksBeyondATieOutlastATripOfTheTag`, `TestBlocksBeyondATieOutlastTheIsolationOfAFault` and `TestBlocksBeyondATieEndOnceTheTagIsIsolated`. `TestNoRecloseRepeatsACloseByHandOntoAnIsolatedTag` is expected to fail.
