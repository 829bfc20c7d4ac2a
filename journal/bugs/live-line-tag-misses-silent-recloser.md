# A live-line tag was confirmed while a silent recloser was not blocked

Found by the fuzzer. Two faults tripped a breaker and a recloser with a silent controller.

**Cause.** The recorded positions gave the tag no supply, so it needed no block. No path was taken for proof that there
was none.

**Fix.** A tag with no supply waits until each recloser around its section has reported since the last change there, or
its sequence must have ended.

**Cost.** At most one sequence time.

**Failed attempt.** A reviewer (a model) tested for silence instead of the time of the status, which left 3 of 20 runs
failing.

**Test.** The regression case `live-line-tag-misses-silent-recloser`.
