# The leader in a lost grid

## The question for separate machines

At 5,000 feeders `grid-return` now has no election, and it uses about 22 of one machine's 32 cores. Does it also keep its
leader at 25,000, where it livelocked, and how long do the breakers and the return take there? That needs five replicas with
8 cores each, a client and four machines for the field, as in [the earlier runs](where-the-time-goes.md).
