# A returned source had no alarm while ties carried its load

Found by a tester (a model) in a browser, on `fenmark up` with 24 ordinary feeders. A return that an allowance blocked showed no reason either.

**Cause.** Only open breakers counted, so a partial pickup raised none. The request ended the alarm, whatever then blocked the return.

**Fix.** Any open switch counts that has a side which the loss interrupted last. After the request, the alarm says what the return waits for, and names the allowances.

**Cost.** The alarm lasts until the transfers are done.

**Test.** `TestReturnedSourceHasAnAlarmWhileTiesCarryItsLoad` in `console`.
