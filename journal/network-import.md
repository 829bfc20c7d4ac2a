# Importing real networks

## Problem

The network format is narrower than pandapower's or MATPOWER's: one voltage level, sources at the top, breakers on every source's bus, a radial
normal state with every bus supplied. Four public networks had to match a reference loss within 0.2%, and other files had to work too.

## Choice

Each reader produces the same per-unit circuit, and one converter finds the sources, places switches and writes the network.
In per unit, a transformer along a feeder is only an impedance, so MV/LV transformers need no code of their own.

## Options and results

| question | tried | result |
| --- | --- | --- |
| Core loss of a substation transformer | `pfe_kw` as a constant | Oberrhein lost 1014.35 kW against 1017.8: 0.34% off, a miss. I had assumed that the voltage dependence was negligible, but the taps raise the core to 1.03 and 1.05 pu. |
| | `pfe_kw` times the square of the no-load voltage | 1018.99 kW: 0.12% off. Kept. The rest would need a voltage-dependent load in the format. |
| Name of the lowest bus | The first one that the sweep reaches | Oberrhein gave the added bus `line32-to`, which a closed switch joins to bus 190. Ties now go to the lowest index, and the file's buses come first. |
| Where a source's loading is measured | Behind its impedance | Chosen by reasoning: the published 104% for CIGRE on gross load fits the high-voltage side, and that is the larger, safer figure. |

Decided without building the alternative:

- **MATPOWER is evaluated, not pattern-matched.** Recognizing the two usual conversion statements would silently skip a third, and a skipped one can make loads
  1,000 times too large. The evaluator is about 500 lines and refuses what it does not know.
- **Low-voltage networks are referred, not summed onto the MV bus.** That keeps bus ids and copper loss. The cost is that `min_voltage_pu` then applies to low-voltage buses too.
- **A meshed file is refused by default.** Any choice of open points changes the load flow, so it needs `--open-loops`.

## Checks

`tools/check_power_flow.py` compared 400 planned final states with power-grid-model 1.9.68: no broken limit, losses within 0.0002%, lowest voltages within 2e-7 pu.
That checks the load flow and the planner on the imported files. The conversion itself is checked only by the four reference figures and by synthetic files:
pandapower could not be installed in the development environment, so its other example networks were not tried.

## Solving the file itself

Thirteen small files then showed one kind of failure. The converter reduced or dropped elements one at a time, and a note stood in for a check: load above the substation gave 1.0034 pu for 0.95566, and a regulator 0.9050 for 0.93884.

| option | result |
| --- | --- |
| Refuse every file with such an element | Rejected. An off-nominal MV/LV ratio alone would refuse most real files. |
| One more reduction rule for each element | Rejected. Meshes, several slacks and voltage control interact, and nothing would catch the next omission. |
| **Solve the whole file with a sparse nodal load flow, derive the sources from it, and compare every bus of the result** | Nine files with references agree within 1e-5 pu, and the eight with a loss within 0.02%. Oberrhein loses 1017.10 kW against 1017.8, where it lost 1018.99. |

The plain Thevenin impedance gave the right voltage but 600.2 kW for 580.5 behind a 60 km double circuit, whose charging supplies part of the reactive current. The excess resistance now becomes the reactance with the same voltage drop.
A line's `ratio` needed no change to either sweep: both refer impedances and ratings to the source's side. Voltage control, extended wards and taps of three-winding transformers have no outside reference; only the two solvers here check each other.
