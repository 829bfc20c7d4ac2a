# After a close by hand during a fault, the estimate excludes an open under a grant (open)

Found by `fuzz`, with seed 210012638. A crew closes a tie 43 ms after a fault begins, before the trip. A switch then opens under its grant, and the estimate counts it as closed.

**Open.** The cause is not traced, and no fix was tried. The regression case of this name is expected to fail.
