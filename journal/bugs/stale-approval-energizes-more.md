# An approval at an old version energized a segment that nobody reviewed

Found by a tester (a model). A mark joined a second segment to a proposed pickup, and the plan kept its version.

**Cause.** A plan was logged again only when its steps changed. The load that it restores was derived at each query.

**Fix.** A plan that needs an approval logs its pickups, and lists those. An approval copies them. Admission refuses an approved close that energizes
anything else, and a plan whose pickups outgrow the approval is proposed again.

**Cost.** More approvals must be repeated, including one that is unfinished at the upgrade.

**Tests.** `TestApprovalIsRefusedOnceThePickupsHaveGrown` and `TestApprovalDoesNotCoverLaterPickups` in `internal/supervisor/execute`.
