# Bypass takes removed controller record (open)

Found by a tester (a model) on real processes. If a change renames a switch as manual and adds its bypass, the unreachable controller is recorded on the bypass, and opens the switch under a confirmed do-not-operate tag (a case that 20309d4 missed).

**Open.** No fix was tried. It has no test yet.
