# K28: the search for one hidden fault interrupted the same customers three times

Found by `fenmark fuzz`, seed 81220685.

**Cause.** After a failed line test, the leader polls the switches whose position in the test is unknown. It planned before their answers, when only three of eight segments had certainly been reached.
To avoid a repeat, it closed onto one segment. No other switch could test, so each later step of the search was a retest.

**Fix.** Suspects beside a switch with no line test wait for those answers, or for the controller's silence. The next close then tests all but one of them. In the case, nobody is interrupted.

**Cost.** One round trip after such a failed test.

**Test.** `TestRegressions/seed-81220685` in `internal/check/fuzz`.

## A second cause

In `failed-test-after-untested-pickup`, a tie with no line test tripped its backup, whose breaker then failed a test. The search took six more failed tests through the healthy backup, and five retests to restore it.
It now first cuts off the segments whose brief supply preceded that trip. A lasting supply also ends a suspect if only a long chain of clocks orders it after the test, which saves a needless cut and retest.
