# `history -o` exported nothing of a long history

Suspected by a model, and reproduced with a slow server.

**Cause.** All pages shared one `--timeout`.

**Fix.** Each page has its own.

**Test.** `TestExportTimeoutAppliesToEachPage` in `internal/cli`.
