# A dialog confirmed an effect that no longer held

Found by a tester (a model) in a browser.

| Showed as | Cause | Fix |
| --- | --- | --- |
| The repeat of a lost release said that another tag remained, and released the last one. | A write in doubt was sent again with no dry run. | Every attempt has its own dry run. If that differs, the page bars the key, which also shows whether the first attempt caused the difference. |
| A live-line dialog said "stays LIVE" after a trip. | The text ignored the state, and the dialog ran its check once. | The text follows the state, and the dialog renews it every second. An effect that changed with no input needs a second Confirm. |
| Complete overwrote a newer mark, or could not complete the order after one. | Its default stated a position for each step that was unmarked when it opened, and it offered none for the others. | The default states nothing, so the supervisor refuses it after a contradicting mark. Every manual switch can be stated. The effect warns when it overrides a mark. |

**Not fixed.** The dry run and the write are two requests. A write that the network delays can still commit after a change. The page then shows the warnings that it had not predicted.

**Cost.** One dry run a second for each open dialog.

**Test.** `TestRepeatOfALostReleaseIsCheckedAgain`, `TestOpenDialogFollowsATripAndAsksAgain`, `TestCompletionDialogKeepsANewerMark`, `TestCompletionWarnsThatItOverridesAMark`.
