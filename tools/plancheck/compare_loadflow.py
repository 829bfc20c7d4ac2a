"""Solve the final state of each plan that planbench prints on stdin with power-grid-model."""

import argparse
import math
import sys
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
from power_grid_model import ComponentType, DatasetType, PowerGridModel, initialize_array

from network import Branch, Case, Network, Source, parse_case

MAX_LOSS_ERROR = 0.002
MAX_VOLTAGE_ERROR_PU = 0.0005
# The relative error with which a value is compared with its limit.
LIMIT_TOLERANCE = 1e-4


@dataclass
class Solution:
    loss_kw: float = 0
    min_voltage_pu: float = math.inf
    # Each limited quantity as a fraction of its limit; above 1 it is broken.
    usage: dict[str, float] = field(default_factory=dict)


def build_array(component: ComponentType, rows: list[dict[str, float]]) -> Any:
    array = initialize_array(DatasetType.input, component, len(rows))
    for name in rows[0]:
        array[name] = [row[name] for row in rows]
    return array


def solve_island(network: Network, source: Source, is_closed: Callable[[Branch], bool], solution: Solution) -> None:
    """Add one source's island to solution. Node 0 lies behind the source's impedance."""
    tree = network.trace_tree([source.bus], is_closed)
    node_of = {bus: i + 1 for i, bus in enumerate(tree)}
    count = len(tree) + 1
    lines: list[dict[str, float]] = []
    loads: list[dict[str, float]] = []
    for bus, branch in tree.items():
        impedance = complex(branch.r_ohm, branch.x_ohm) if branch else source.impedance_ohm
        load = network.load_kva[bus] + (0 if branch else source.no_load_kw)
        lines.append({
            "id": count + node_of[bus], "from_node": node_of[branch.get_other_bus(bus)] if branch else 0, "to_node": node_of[bus],
            "from_status": 1, "to_status": 1, "r1": impedance.real, "x1": impedance.imag + 1e-6,
            "c1": (branch.b_us if branch else 0) * 1e-6 / (2 * math.pi * 50), "tan1": 0,
        })
        loads.append({
            "id": 2 * count + node_of[bus], "node": node_of[bus], "status": 1, "type": 0,
            "p_specified": 1000 * load.real, "q_specified": 1000 * load.imag,
        })
    nodes: list[dict[str, float]] = [{"id": i, "u_rated": 1000 * source.kv} for i in range(count)]
    slack = {"id": 3 * count, "node": 0, "status": 1, "u_ref": source.voltage_pu, "sk": 1e15}
    components = {ComponentType.node: nodes, ComponentType.line: lines, ComponentType.sym_load: loads, ComponentType.source: [slack]}
    model = PowerGridModel({component: build_array(component, rows) for component, rows in components.items()})
    output = model.calculate_power_flow(error_tolerance=1e-7, max_iterations=50)

    flows, voltages = output[ComponentType.line], output[ComponentType.node]["u_pu"][1:]
    solution.loss_kw += float(np.sum(flows["p_from"] + flows["p_to"])) / 1000 + source.no_load_kw
    solution.min_voltage_pu = min(solution.min_voltage_pu, float(np.min(voltages)))
    for (bus, branch), flow, voltage in zip(tree.items(), flows, voltages):
        solution.usage[f"bus {bus}"] = network.min_voltage_pu / voltage
        if not branch:
            solution.usage[f"source {source.id}"] = flow["s_from"] / 1000 / source.rating_kva
            continue
        solution.usage[f"{branch.kind} {branch.id}"] = max(flow["i_from"], flow["i_to"]) / branch.rating_a
        if branch.get_other_bus(bus) == source.bus:
            solution.usage[f"feeder of {branch.id}"] = flow["s_from"] / 1000 / network.breaker_rating_kva.get(branch.id, math.inf)


def solve_sources(network: Network, case: Case, is_closed: Callable[[Branch], bool]) -> Solution:
    solution = Solution()
    for source_id in case.final_sources:
        solve_island(network, network.sources[source_id], is_closed, solution)
    return solution


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("network", type=Path)
    network = Network(parser.parse_args().network)
    cases = [parse_case(line) for line in sys.stdin]
    loss_error = voltage_error = 0.0
    broken_count = 0
    for case in cases:
        normal = solve_sources(network, case, lambda branch: branch.is_normally_closed)
        final = solve_sources(network, case, case.is_finally_closed)
        loss_error = max(loss_error, abs(final.loss_kw - case.final_loss_kw) / max(final.loss_kw, 1))
        voltage_error = max(voltage_error, abs(final.min_voltage_pu - case.final_min_voltage_pu))
        for name, usage in final.usage.items():
            if usage > max(1, normal.usage.get(name, 0)) * (1 + LIMIT_TOLERANCE):
                broken_count += 1
                print(f"faults {case.faults}: {name} is at {100 * usage:.2f}% of its limit")
    print(f"{len(cases)} plans, {broken_count} broken limits; largest difference: "
          f"loss {100 * loss_error:.4f}%, lowest voltage {voltage_error:.1e} pu")
    return int(broken_count > 0 or loss_error > MAX_LOSS_ERROR or voltage_error > MAX_VOLTAGE_ERROR_PU)


if __name__ == "__main__":
    sys.exit(main())
