# A takeover named no way out if its survivor had missed a new administrator token

**Found by** a tester (a model), on real processes. The survivor refused the takeover and the `admin sync` that it advised.

**Cause.** Each call needs a token of the installed manifest, and only a peer could deliver the later one.

**Fix.** The command and the manual now name the way out, a copy of `manifest.json` into the survivor's directory. The command alone still fails.
Taking a signed manifest with no token was rejected, since anyone could then make a replica parse and verify one.

**Cost.** None.

**Test.** `TestTakeoverNamesTheWayOutForASurvivorThatMissedTheAdministratorsToken` in `deploy`.
