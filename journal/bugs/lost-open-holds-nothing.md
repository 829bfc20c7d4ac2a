# An operator's lost open of a dead switch held nothing

Known since [the fix for lost opens](lost-open-reclosed.md). After most disks were lost and closing was resumed, automation closed a dead switch that an operator had opened.

**Cause.** Only the log knew who had asked. Holding every lost open of a dead switch strands the load of each lost plan, so none was held.

**Fix.** The command already differs: a plan's isolating open has `OnlyIfDead`, and an operator's has not. The controller now saves and reports that bit for the last command that found the switch closed.
The leader holds the switch if it is set, or if the controller has forgotten the command's epoch.

**Cost.** The controller's state has format 5. A report with a command's result has up to three more bytes after such an open. A controller of an earlier release reports no such bit, and keeps the flaw.

**Test.** `TestOpenOfADeadSwitchHoldsItAfterAStartOnAnOldDisk`, which was expected to fail. The case `lost-open-awaits-events` shows that a plan's open still holds nothing.
