# Clients kept trusting a retired authority

Found by a tester (a model) on real processes. After a documented rotation, a client sent its token to replicas with certificates from the retired authority.

**Cause.** The procedure lacked a step. Clients got the profile that trusts both authorities, and never the final one.

**Fix.** `authority retire` and the manual now give that step. No replica can change a client's profile.

**Test.** `TestAuthorityRotatesWithoutARestart` in `deploy`.
