# Fault current proved a silent switch on its supply side open

Found by `fuzz --ordinary --practices`, in seed 31003341 at `38e36748`. A tie that was closed with no mark kept a feeder live after its breaker tripped, and then its controllers fell silent.

**Cause.** The search for current that only one switch can have cleared crossed silent switches, including the one that had flagged it. It never checked that the current flowed toward that switch.

**Fix.** It does now.

**Test.** The case `breaker-trip-in-unmarked-loop`.
