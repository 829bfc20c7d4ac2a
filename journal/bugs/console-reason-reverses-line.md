# A tag's reason could reverse the rest of an audit line

Found by a tester (a model) in a browser. A reason with U+202E reversed the segment, "by override" and the administrator's reason.

**Cause.** The reason was put into sentences as typed.

**Fix.** Sentences quote it with its control characters escaped. The console escapes bidirectional controls in all text, which covers events that are already stored. The commands' tables already did.

**Cost.** A zero-width joiner within a quoted reason is shown as an escape.

**Tests.** `TestHistoryView` in `internal/console`.
