"""An AC load flow of one feeder, by current summation."""

import math
from dataclasses import dataclass

from network import Branch, Network, Source, Tree


@dataclass(frozen=True)
class FeederFlow:
    """Voltages are line to line in kV, and currents are scaled so that V * conj(I) is in MVA."""

    tree: Tree
    voltage: dict[str, complex]
    current: dict[str, complex]  # into each bus from its parent
    demand_mva: complex
    is_within_limits: bool


def solve_feeder(network: Network, source: Source, breaker: Branch, closed: set[Branch] | None = None) -> FeederFlow:
    """Solve the feeder behind breaker with the closed switches, or in the normal state."""

    def is_closed(branch: Branch) -> bool:
        if branch is breaker:
            return False
        return branch.is_normally_closed if closed is None else branch.kind == "line" or branch in closed

    head = breaker.get_other_bus(source.bus)
    tree = network.trace_tree([head], is_closed)
    tree[head] = breaker
    edges = [(bus, branch.get_other_bus(bus), branch) for bus, branch in tree.items() if branch]
    voltage = dict.fromkeys([source.bus, *tree], complex(source.kv * source.voltage_pu))
    current: dict[str, complex] = {}
    for _ in range(40):
        current = {bus: (network.load_kva[bus] / 1000 / voltage[bus]).conjugate() for bus in tree}
        for bus, parent, _branch in reversed(edges[1:]):
            current[parent] += current[bus]
        for bus, parent, branch in edges:
            voltage[bus] = voltage[parent] - complex(branch.r_ohm, branch.x_ohm) * current[bus]
    demand = voltage[source.bus] * current[head].conjugate()
    is_within_limits = abs(demand) * 1000 <= network.breaker_rating_kva[breaker.id] and all(
        abs(voltage[bus]) >= network.min_voltage_pu * source.kv and abs(current[bus]) * 1000 / math.sqrt(3) <= branch.rating_a
        for bus, _parent, branch in edges
    )
    return FeederFlow(tree, voltage, current, demand, is_within_limits)
