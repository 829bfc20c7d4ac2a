# An order for a switch with a controller reserved nothing under the utility's allowance

**Found by** a tester (a model), on real processes. Automation took the room of an order's pickup, and the crew's close left 5,000 kW connected under an allowance of 4,500.

**Cause.** The utility's load followed the possible positions, in which an ordered switch with a controller is where it last reported. Ratings and a source's allowance follow every ordered switch.

**Fix.** The sum, and the load that a close adds, follow every ordered switch. The sum remembers which dead segments it counts, so a close of the ordered switch itself adds nothing twice.

The first fix did that only in admission. A second tester showed that the planner then counted a pickup of reserved segments twice, and stranded them, as it had before behind an ordered manual switch. The planner and the auctions now add only what is not reserved.

**Cost.** Such an order now holds its room until its step is marked, as the manual says. One walk for each close under that allowance.

**Tests.** `TestPickupOfLoadThatAnOrderReservesAddsNothingToTheUtility`, `TestOrderOfATieWithAControllerReservesItsLoadOnceInTheUtility`, and `TestAllowanceCountsTheLoadBehindTheSwitchOfAnOrder` with a controller.
