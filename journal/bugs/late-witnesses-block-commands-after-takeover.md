# Witnesses that reported after a takeover's resume took no command

**Found by** a tester (a model), on real processes, before any release had it. With three survivors of seven, and one of them down, no write was acknowledged.

**Cause.** The [same fix for a restore](restore-on-majority-never-serves.md) accepted a loss only if the stored log lacked its skip. A takeover stores that skip.

**Fix.** A loss counts as accepted if the manifest's skips exclude it. It still stops closing.

**Cost.** None seen.

**Test.** `TestWitnessesThatReportAfterATakeoversResumeSecureAWrite`.
