# A verdict falls after a new cabinet behind a silent switch (open)

Found by `fuzz`, with seed 300105987. A repaired segment lies beside a silent switch. A minute later, the cabinet of a tie behind that switch is replaced.
The segment then needs a line test, and later with no new report needs none. It holds no fault in this case.

**Open.** The cause is not traced, and no fix was tried. The regression case of this name is expected to fail.
