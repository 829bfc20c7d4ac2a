# Ties in doubt caused measured overloads that did not exist

Found by a tester (a model): 30 to 174 of them after an unproved first election at 25,000 feeders.

**Cause.** A steady feeder checks its source's rating with every switch in doubt closed. Another feeder of that source then reached other sources' feeders through its unverified ties.
The load of a feeder in a loop counts as 0, but its walk ends after 256 segments, so the rest counted at the forecast. It also needs a feeder whose own ties are verified first.

**Fix.** While a feeder of the source is not radial, the check uses the positions that have been read back, and logs no prediction. The run at 25,000 feeders was not repeated.

**Test.** `TestTieInDoubtCausesNoOverload`.
