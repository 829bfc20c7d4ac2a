# The auditor took the block of a loop for one that outlasts its tag

- **Found by** the fuzzer, in 3 of 2,000 `--ordinary --practices` seeds, and traced by a developer (a model).
- **Showed as** "reclosing was still blocked 10 s after the last release", after a crew closed a tie.
- **Cause.** A reclose on a loop breaks promise 1, so the supervisor blocks it until the loop ends. The auditor's limit
  knew only blocks for tags and moves.
- **Fix.** The limit runs from the end of a real, marked or ordered loop through the device.
- **Failed attempt.** The first version ignored the device's own position, so an open recloser between two supplies could
  keep a block for ever. A reviewer (a model) rejected it.
- **Test.** `TestBlockMayOutlastItsTagOnlyOnAPossibleLoop`.
