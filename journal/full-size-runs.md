# Full-size runs before and after the work on the leader

## The questions for separate machines

One replica of the full fleet holds over 6 GB and needs 8 cores of its own, and the field needs about 15 GB and 32 cores. So one 32-core machine cannot answer these.
The smallest set that can is ten machines of 8 cores for each run: five replicas, a client, and four for the field.

1. Where does the time of `hurricane-full` go in the release, `ec8eac45`? It last ran at `0218cacd`.
2. What did the safety fixes up to `8cbb2449` cost at that size, and what are the leader's profiles in `hurricane-full` and `grid-return` there?
3. After the changes: which targets are met, what is the next bottleneck, and does the auditor find a broken promise?
4. `grid-return` opened far fewer breakers at `8cbb2449` than in its last run. Is that the machines, or the code? The release then runs on the same ten.
