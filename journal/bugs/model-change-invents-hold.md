# A model change held a tripped segment

Found by a tester (a model) on real processes. A faulted segment gained a lateral, and stayed dead after its repair because "a person opened its switch". An open tie separated it from a held segment.

**Cause.** The change drops the events around a reshaped segment. The origin of the outage was then judged again, from records in which the tie may have been closed, and the person's open could not be ordered.

**Fix.** Once events of its start are dropped, an explained outage gains a hold only in the step that logs a person's open around it. Each earlier open was judged with those events.

**Cost.** Such a later open still holds the outage if it cannot be ordered.

**Test.** `TestModelChangeHoldsNoTrippedSegment` in `internal/supervisor/execute`.
