# A takeover removed a survivor that held the newest log

**Found by** a tester (a model), on real processes. An old copy of `cluster/` got a replica's `manifest.json`, as the manual advises. `admin takeover` never asked a replica that the group had gained since, and lost a confirmed tag.

**Cause.** Every `admin` command took its addresses from the administrator's profile, which is rewritten only when a command adopts a manifest.

**Fix.** They take them from the manifest.

**Cost.** An address that was edited into `profiles/admin.json` no longer applies to those commands. Any change of the manifest already overwrote it.

**Test.** `TestTakeoverFromACopyWithAReplacedManifestAsksEverySurvivor`.
