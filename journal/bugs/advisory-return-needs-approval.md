# In advisory mode, a return waited for another approval

Found by a tester (a model). The repaired segment stayed dead, although the manual says that the request is the approval. This is also the console's
bug W12.

**Cause.** A restoration plan energizes the repaired segment, and only transfers had the return's authority.

**Fix.** A proposed plan is approved when a pending return covers every step that waits.

**Tests.** `TestReturnNeedsNoApprovalInAdvisoryMode` in `internal/supervisor/execute`.
