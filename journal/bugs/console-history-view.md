# The history view lost clicks, hid failures and misread filters

Found by a tester (a model) in a browser. A click after typing a filter was lost, or exported the unfiltered log. A failed load left the old list with no mark. The filter `tag 3` also selected tags 128, 130 and 139.
The new integration tests found two more: a failed history store took the whole feeder view down, controls included, and a download with gaps gave no warning.

**Cause.** The input's `change` event replaced the view under the pointer. A load's error was shown only while the view had no data, and the feeder view needed both of its requests to succeed. Each word of a filter matched any substring.

**Fix.** Each control reads the typed filter when it is clicked. A list of events is replaced by its error, and the view shows the time of its data. A download warns of its gaps. Numbers match whole, and a tag's or a plan's id together with its noun.

**Cost.** A filter no longer matches the start of a number.

**Tests.** `TestHistoryView`, `TestFilterMatchesNumbersWhole`, `TestConsoleOperatesWithAFailedHistoryStore` and `TestConsoleOfAPartitionedReplicaIsStaleUntilItRejoins` in `internal/console`.
