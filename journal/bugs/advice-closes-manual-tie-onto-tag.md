# The next action closed a manual tie onto a tag

Found by a tester, which is a model, on real processes. The advice to close a tie by hand ignored a closed switch between its dead side and a tagged segment.

**Cause.** The advice assumed that a plan would open that switch, but no plan is made for a manual tie. It checked nothing that the close would energize.

**Fix.** `adviseManualClose` names the opens that must come first, and advises the close only after the leader's admission check. A follower passes on the leader's answer for 5 s at most. `mark closed` and its dry run print what the close energizes. The same mistake is gone from the advice to close a silent or held switch by hand, and to open one under a do-not-operate tag.

**Tests.** `TestAdviceToCloseByHandNamesTheOpensThatComeFirst`, `TestAdviceToCloseByHandChecksTheLimits`.
