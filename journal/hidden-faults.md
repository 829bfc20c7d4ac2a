# Finding hidden faults

## Problem

The first full-size storm had `restore_s` p50 0.70 s and p99 3.35 s. Nearly every slow sample was behind a
failed line test: 66 of its 400 faults fell on a dead section, and others were masked. The search opened the
middle switch of the failed set and closed onto one half, at about 0.72 s a halving.

## Options

`simulate` of 400 faults in 2 minutes on 1,500 feeders, with radio outages; samples pooled over 8 storms
(first five rows) or 12. Each row includes the ones above it unless it says otherwise. Differences in p99
under about 0.2 s are noise.

| Change | p50 | p99 | Over 1.5 s | Operations | Failed tests |
| --- | --- | --- | --- | --- | --- |
| Halving, one close at a time (d8ceaf7) | 0.710 | 3.24 | 4.58% | 1,781 | 69 |
| Overlapped closes, still 2 sections | 0.705 | 2.94 | 3.89% | 1,764 | 64 |
| 6 sections | 0.705 | 2.40 | 3.90% | 1,809 | 50 |
| Opens and closes never overlap in a section (a safety fix) | 0.705 | 2.45 | 4.14% | 1,796 | 57 |
| 12 sections | 0.708 | 2.36 | 4.47% | 1,862 | 53 |
| 8 sections, on 12 storms | 0.704 | 2.27 | 4.26% | 1,834 | 53 |
| Poll backoff, 400 ms silence timeout | 0.707 | 2.38 | 4.45% | 1,831 | 54 |
| One transfer at a time | 0.705 | 2.43 | 4.50% | 1,837 | 53 |
| One reply to the copies of a command | 0.707 | 2.26 | 4.18% | 1,837 | 53 |
| From there, alone: later reports of voltage return (not kept) | 0.707 | 2.27 | 4.37% | 1,833 | 54 |
| From there, alone: 16 sections | 0.708 | 2.22 | 4.22% | 1,890 | 47 |
| From there, alone: copies 10 ms apart, 6 ms stagger | 0.687 | 2.18 | 3.50% | 1,838 | 53 |

The choice is 12 sections, copies 10 ms apart, and a 10 ms stagger, which leaves room for scheduling jitter.
I expected the collector's queue to matter; the three changes aimed at it moved nothing beyond noise.

## How the closes overlap

All closes of a chain are released together. Two consecutive switches saw their shared section lose voltage
at the same instant, so each one's "dead for" time relates their clocks to a millisecond, and the leader can
stagger their starts. A switch that ends its travel with both sides dead stays open. So timing affects only
speed, and each switch tests exactly its own section.

## Why p99 stays near 2 s

A sample behind a hidden fault cannot beat the failed close (0.65 s), the opens (0.2 s) and one more close
(0.55 s): 1.4 s. Sections beyond the fault need another close, at about 2.1 s. The generator puts 3 to 4% of
samples there, so 1.5 s is out of reach on its storms. Cutting every large pickup into sections before the
first close would remove a round, at about three times the operations; it was not built.

## The rule against repeating a test

Every repeat that the auditor found came from not knowing which segments a test had reached.

| Cause | Change |
| --- | --- |
| An open landed while the close was in its mechanism | An open and a close never overlap in one dead section. |
| A silent switch had carried out an open, or a silent recloser had tripped | The log keeps the certainly tested set apart from the possibly tested one. |
| A later cascaded close was counted as closed during the test | Only closes with an earlier epoch count. |
| A waiting cascaded close was supplied from its load side | The other close waits. |
| A repair during the close erased the failure (my own fix for a stranded segment; 16 of 6,000 seeds) | Only a repair logged after the test could have run does. |
