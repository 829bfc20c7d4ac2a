# Simultaneous orders lost or shared a switch

Found by `fuzz --ordinary --practices`, in five seeds in which admission counted a closed switch as open.

**Cause.** There were three. The auditor matched an order to its event by the time of the answer, so two orders of one commit each got the switches of both.
An entry that ended one order and began another dropped their shared switch from the index. And a completion skipped a switch whose step was marked, so a delayed open mark outlasted it.

**Fix.** The auditor gives each order only its own switches, the index keeps the new order's, and a completion must name the position of a switch whose mark contradicts its step.

**Tests.** `TestCompletedOrderMarksNoSwitchOfASimultaneousOrder`, `TestEntryThatReplacesAnOrderKeepsTheNewOrdersSwitch`, `TestCompletionMustNameASwitchWhoseMarkContradictsItsStep`, and the case `late-mark-contradicts-order-step`.
