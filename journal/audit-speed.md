# Auditing large feeders and blackouts

The audit of six faults on a feeder pair of 530 switches took 82 s. Each evaluation solved a load flow for every prefix of every path,
gave up after 5,000, and counted what it had not reached as blocked. That shortened 155 of 1,296 samples.

| change | what it gains by itself |
| --- | --- |
| Descend only toward segments that have no path yet, solve at the end of a descent, and bisect (8725ddd). The three were measured together. | 82 s to 2.5 s, with no search abandoned |
| Subscribe by segment instead of by feeder, and list the switches in doubt by source (ea48eb8) | 3.1 s to 2.4 s for 2,400 faults in 20 s on 12,000 switches, with the same samples |

Solving only the backup feeder, instead of its whole source, might halve the load flows' 40% share. It was not needed.

The figures below include reading the files. They are from one core of a shared 32-core machine under load.

| trace | time |
| --- | --- |
| 530 switches, one fault; six faults | 0.5 s; 2.5 s |
| 120,000 switches, 24,000 faults in 20 s, made of ten copies of a simulated tenth | 20.6 s |
| 1,008,000 switches, 30,240 faults in 2 min, made of 84 copies of a simulated storm | 77 s and 3.1 GiB |
