# The repair queue omitted customers, and gave no reason for a low figure

With an advisory backup, the queue listed 1,637 of 2,024 customers. Its projection restored the others by a transfer
that the mode forbids, so no repair got them. After a rejected plan, or behind a silent switch, a repair restored
0 customers with no reason, and ranked last.

The first fix planned twice, with approvals or with transfers among automatic feeders, and took the better plan. The
total was right, and 387 customers went to the wrong repair: the return to normal after a repair moves load in advisory
mode too, and that frees the backup. One search now forbids only the transfers on a restricted feeder that are no return.

A hold, a mode or a radio outage can end long before a crew has finished. So the order comes from a projection without
them, and the figures from a second one with them, which runs only if there is such an obstacle. Each segment that no
repair restores goes to the nearest fault, with what it waits for, so a disagreement between the projection and the
leader hides no customer.
