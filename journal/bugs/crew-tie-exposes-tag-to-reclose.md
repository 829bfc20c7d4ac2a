# A reclose reaches a tag after a crew's close of a tie

Open. A reviewer (a model) found the case in seed 612000374 of `fuzz --ordinary --practices --with fuses,crews,late-datagrams,batteries`. The guarantees stated this exception, but no test showed it.

**How it shows.** A fault locks out a feeder with a confirmed do-not-energize tag, and a crew closes its tie by hand. A recloser on the new path trips, and tests its shot against the tag 2.5 s after that close.
On a radio with a median delay of 0.6 s, its block arrives 2.3 s too late. 4 of 13 runs fail, as at `d5d803f5`.

**Cause.** Such a tag blocks the reclosers of a path through a tie with a controller only once that tie reports its close.

**Not tried.** Blocking those paths in advance, as for a live-line tag. Their temporary faults would then lock out for as long as the tag stands.

**Test.** The case `crew-tie-exposes-tag-to-reclose`, which is expected to fail.
