# A silent switch counted as open after an order had closed it

Found by `fuzz --ordinary --practices --with crews,undeclared-work,orders`, in seed 880000144. A crew closed a recloser with an empty battery under an order, and completed that order. Automation then probed both of its sides, and so one fault twice.
A test written from that showed a close with no line test onto a located fault.

**Cause.** A completion records only the switches with no controller. One with a controller kept its last reported position, although the order had announced its close, and nothing could report it.

**Fix.** If its last step is a close, such a switch is in doubt from the completion on. Its own report ends that, and so do readings that differ on its two sides. A complete log does not, nor do two live sides, since those rule out only a command.

**Cost.** Load beside it waits while that controller is silent, if the closed position would be unsafe. A cancellation states that nothing has moved, and adds no doubt.

**Tests.** `TestCompletedOrderPutsItsSilentSwitchInDoubt`, `TestLiveSidesDoNotProveOpenASilentTieThatAnOrderHasClosed`, and the case `order-closes-silent-switch-before-probes`, which failed in 9 of 20 runs, and now in none of 40.
