# A model change recorded an open, held switch as closed

Found by a tester (a model) on real processes. After a restart of a bare majority, a model took the controller from a silent, open switch. The dead segment behind it lost its hold, and counted as supplied.

**Cause.** The conversion took `unverified` to mean that the controller had never reported. An unproved election or a restore also sets it on every open switch.

**Fix.** That of [gained-controller-erases-mark](gained-controller-erases-mark.md): a controller that has reported cannot be removed while its switch is unverified.

**Cost.** The removal waits until the position is known and normal.

**Test.** `TestUnverifiedOpenSwitchKeepsItsController` in `internal/supervisor/execute`.
