# Two stuck ties starved a working one

- **Found by** a tester (a model), on real processes.
- **Symptom.** Restoration retried two stuck ties in turn, and never used the third.
- **Cause.** A failed switch was left out for 2 s, which had passed by the end of the other's attempt.
- **Fix.** The planner first runs without the stuck switches. Only if that restores nothing does it admit them, the longest-waiting first. Retries go on, since promise 6 counts a freed switch as operable and nothing reports that. The alarm now says so, and asks for a do-not-operate tag before a crew works on the switch.
- **Cost.** With several stuck ties, each is retried less often.
- **Test.** `TestStuckTiesStarveNoWorkingTie` and `TestEveryStuckTieIsRetried` in `internal/supervisor/execute/stuck_test.go`.
