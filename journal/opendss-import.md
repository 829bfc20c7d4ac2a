# Importing OpenDSS

## The problem

North American utilities hold their feeders in OpenDSS scripts, which were refused. A script can connect any winding to any node, and it includes the
secondaries, where the network format has only radial primaries.

## Options

- **Convert element by element.** Each connection of a service transformer would need its own rule for dividing its load among the primary phases, and its losses would be lost. Nothing would notice a connection that was converted wrongly.
- **Solve the script's own circuit first.** This was built. The nodal solution handles every connection, and meshes above the substations and on secondaries. A service transformer becomes the power that it draws in that solution.
  A substation becomes its Thevenin impedance, behind the voltages that give its bus the solved ones. The network's sweep is then compared with the nodal solution, so an unsupported connection is refused instead of misread.

An ungrounded source has a nearly infinite zero-sequence impedance, on which a sweep cannot converge. It gets the positive-sequence impedance instead, and its neutral shift stays in its voltages.

The controls move as in a static OpenDSS solution: 70% of the needed tap change in each round, and the controls with the shortest delay first. That reproduces the reference taps, and not merely their bands.

## Results

The references are solutions of DSS C-API 0.14.5 at constant power, with the taps solved, and again with them fixed. The table has the worse of the two.

| feeder | voltage error, pu | current error | source kW, reference and Fenmark | import time |
| --- | --- | --- | --- | --- |
| IEEE 13 | 0.00001 | 0.03% | 3579.78, 3579.97 | 0.04 s |
| IEEE 123, also reconfigured | 0.00001 | 0.01% | 3584.34, 3584.34 | 0.06 s |
| IEEE 8500 | 0.00001 | 0.25% | 12038.79, 12038.79 | 0.25 to 0.53 s |

The OpenDSS engine itself was not available. So geometries, cables, open deltas, generators, inverters and storage follow its documentation and source, and were checked only by the tests' own equations and by the comparison of the two solvers.

Shortened forms of the IEEE 34 and 37-node feeders, with their regulators, open delta and step-down transformer, and the whole 4-node delta-wye case import and pass the
comparison of the two solvers. Lines that are given by `spacing` and `wires`, as in one export of the 9500-node feeder, are refused by name.

With a device table, three generated storms of four faults on each of IEEE 123 and 8500 passed `run` at `9cb67f62`, with no stranded load, at a load average near 80 on 32 cores.

## Decisions that a first attempt got wrong or left open

- Three of the 8500-node feeder's five ties end on a phase that their bus lacks. They were first dropped with the dead conductors. They are real open points, so the format now accepts them, and no close may use them.
- A device's terminal was ignored, and its switch placed at the supply end. That put a live span inside a segment that counted as dead. A model that tested the import found it, with the lost reclosing settings and fuse ratings.
- The IEEE 123-node master ends its ties on dummy buses such as `300_open`. The dummy bus stays, and the switch becomes a tie from it to bus `300`. That keeps both the file's voltages and its meaning.
- A line without `normamps` has 400 A in OpenDSS. Taking it as unlimited, as for other formats, would restore more load, but could overload a small conductor. The default stays, with a warning where the normal state exceeds it.
- A sectionalizer on each line, the default for other formats, would put 2,500 controllers on one feeder. OpenDSS lists its switches, so none is added.
