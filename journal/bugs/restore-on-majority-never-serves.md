# A restored majority served nothing while a replica was down

**Found by** a tester (a model), on real processes, before any release had it. After `admin restore` with two of three replicas started, every call but the status was refused.

**Cause.** The fix for [a copied directory](copied-replica-directory.md) keeps each witness that shows a lost entry. After a restore they all do, so the leader secured nothing and did not serve.
The intended way out was a resume of closing, but a leader that does not serve accepts no token.

**Fix.** A restore or a takeover logs `loss_accepted`, which lasts until the resume. Its leader then replaces the witnesses, as the release does.
The tester then showed the same with witnesses that first report after the resume. So a loss that follows the backup counts as accepted whenever it shows.

**Cost.** Between a restore and its resume, a running copy of a directory has only the release's protection.

**Tests.** `TestRestoredMajorityServesWhileAReplicaIsDown` and `TestWitnessesThatReportAfterTheResumeSecureAWrite`.
