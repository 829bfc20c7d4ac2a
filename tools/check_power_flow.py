#!/usr/bin/env python3
"""Check Fenmark's load flow and plans against power-grid-model.

For each network: compare the normal state, then plan random faults and check
each plan's final state on gross load. Exits 1 on any disagreement or broken limit.
"""

import argparse
import collections
import json
import math
import random
import subprocess
import sys
import tempfile
from typing import Any

from power_grid_model import ComponentType, DatasetType, PowerGridModel, initialize_array

JsonObject = dict[str, Any]
Supply = dict[str, tuple[JsonObject, Any, Any]]

FREQUENCY_HZ = 50
# power-grid-model needs a nonzero impedance in every branch and source.
MIN_IMPEDANCE_OHM = 1e-7
LOSS_TOLERANCE = 1e-4
VOLTAGE_TOLERANCE_PU = 1e-5
LIMIT_TOLERANCE = 1e-4


def run_fenmark(binary: str, *arguments: str) -> Any:
    return json.loads(subprocess.run([binary, *arguments, "--json"], check=True, stdout=subprocess.PIPE).stdout)


def trace_supply(network: JsonObject, closed_ids: set[str]) -> Supply:
    """Map each supplied bus to (source, branch toward the source, parent bus)."""
    neighbors = collections.defaultdict(list)
    for branch in network["lines"] + [s for s in network["switches"] if s["id"] in closed_ids]:
        neighbors[branch["from"]].append((branch, branch["to"]))
        neighbors[branch["to"]].append((branch, branch["from"]))
    supply: Supply = {source["bus"]: (source, None, None) for source in network["sources"]}
    queue = list(supply)
    for bus in queue:
        for branch, other in neighbors[bus]:
            if branch is supply[bus][1]:
                continue
            if other in supply:
                raise ValueError(f"branch {branch['id']} closes a loop or joins two sources")
            supply[other] = (supply[bus][0], branch, bus)
            queue.append(other)
    return supply


def extract_state(network: JsonObject, closed_ids: set[str]) -> JsonObject:
    """Return the supplied part of network, without generation, as a normal state."""
    supply = trace_supply(network, closed_ids)
    switches = [dict(s, normally_open=False) for s in network["switches"] if s["id"] in closed_ids and s["from"] in supply]
    switch_ids = {s["id"] for s in switches}
    return dict(
        network,
        buses=[dict(bus, gen_kw=0, gen_kvar=0) for bus in network["buses"] if bus["id"] in supply],
        lines=[line for line in network["lines"] if line["from"] in supply],
        switches=switches,
        feeders=[feeder for feeder in network["feeders"] if feeder["breaker"] in switch_ids],
    )


def list_normally_closed(network: JsonObject) -> set[str]:
    return {s["id"] for s in network["switches"] if not s.get("normally_open")}


def solve_reference(network: JsonObject) -> tuple[float, dict[str, float], dict[str, float]]:
    """Return loss in kW, voltage by bus, and loading (value over rating) by element."""
    supply = trace_supply(network, list_normally_closed(network))
    rows: dict[ComponentType, list[JsonObject]] = collections.defaultdict(list)

    def add_row(component: str, **attributes: float) -> int:
        row_id = sum(len(table) for table in rows.values())
        rows[ComponentType(component)].append(dict(attributes, id=row_id))
        return row_id

    def add_line(from_node: int, to_node: int, element: JsonObject) -> None:
        if element.get("ratio", 1) != 1:
            raise ValueError(f"line {element['id']}: ratio is {element['ratio']}, expected 1")
        add_row("line", from_node=from_node, to_node=to_node, from_status=1, to_status=1, tan1=0,
                r1=element.get("r_ohm", 0), x1=max(element.get("x_ohm", 0), MIN_IMPEDANCE_OHM),
                c1=element.get("b_us", 0) * 1e-6 / (2 * math.pi * FREQUENCY_HZ))

    def add_load(node: int, kw: float, kvar: float) -> None:
        add_row("sym_load", node=node, status=1, type=0, p_specified=1000 * kw, q_specified=1000 * kvar)

    nodes = {bus: add_row("node", u_rated=1000 * source["kv"]) for bus, (source, _, _) in supply.items()}
    branches = [(branch, parent, bus) for bus, (_, branch, parent) in supply.items() if branch]
    for branch, parent, bus in branches:
        add_line(nodes[parent], nodes[bus], branch)
    for source in network["sources"]:
        internal_node = add_row("node", u_rated=1000 * source["kv"])
        add_row("source", node=internal_node, status=1, u_ref=source.get("voltage_pu", 1), sk=1e20)
        add_line(internal_node, nodes[source["bus"]], source)
        add_load(nodes[source["bus"]], source.get("no_load_kw", 0), 0)
    for bus in network["buses"]:
        add_load(nodes[bus["id"]], bus.get("kw", 0) - bus.get("gen_kw", 0), bus.get("kvar", 0) - bus.get("gen_kvar", 0))
    dataset = {component: initialize_array(DatasetType.input, component, len(table)) for component, table in rows.items()}
    for component, table in rows.items():
        for attribute in table[0]:
            dataset[component][attribute] = [row[attribute] for row in table]
    result = PowerGridModel(dataset, system_frequency=FREQUENCY_HZ).calculate_power_flow(error_tolerance=1e-7, max_iterations=100)

    feeders = {feeder["breaker"]: feeder for feeder in network["feeders"]}
    loadings = {}
    for (branch, _, _), flow in zip(branches, result[ComponentType.line]):
        loadings["branch " + branch["id"]] = max(flow["i_from"], flow["i_to"]) / branch.get("rating_a", math.inf)
        if feeder := feeders.get(branch["id"]):
            loadings["feeder " + feeder["id"]] = flow["s_from"] / 1000 / feeder.get("rating_kva", math.inf)
    for source, flow in zip(network["sources"], result[ComponentType.line][len(branches):]):
        loadings["source " + source["id"]] = flow["s_from"] / 1000 / source.get("rating_kva", math.inf)
    loss_kw = (result[ComponentType.line]["p_from"] + result[ComponentType.line]["p_to"]).sum() / 1000
    loss_kw += sum(source.get("no_load_kw", 0) for source in network["sources"])
    return loss_kw, dict(zip(nodes, result[ComponentType.node]["u_pu"])), loadings


def apply_plan(network: JsonObject, normal_supply: Supply, fault_buses: list[str], steps: list[JsonObject]) -> tuple[set[str], set[str]]:
    """Return the closed switches after protection has tripped, and after the steps."""
    tripped_ids = list_normally_closed(network)
    for bus in fault_buses:
        while normal_supply[bus][1].get("kind") not in ("breaker", "recloser"):
            bus = normal_supply[bus][2]
        tripped_ids.discard(normal_supply[bus][1]["id"])
    final_ids = set(tripped_ids)
    for step in steps:
        (final_ids.add if step["position"] == "closed" else final_ids.discard)(step["switch"])
    return tripped_ids, final_ids


class NetworkCheck:
    """Collects the problems and the largest differences of one network."""

    def __init__(self, binary: str, path: str) -> None:
        self.binary, self.path = binary, path
        with open(path, encoding="utf-8-sig") as file:
            self.network = json.load(file)
        self.problems: list[str] = []
        self.loss_error, self.voltage_error_pu = 0.0, 0.0
        self.normal_supply = trace_supply(self.network, list_normally_closed(self.network))
        self.compare_solvers("normal state", self.network)
        gross_network = extract_state(self.network, list_normally_closed(self.network))
        _, self.normal_voltages, self.normal_loadings = solve_reference(gross_network)

    def compare_solvers(self, label: str, network: JsonObject) -> tuple[dict[str, float], dict[str, float]]:
        loss_kw, voltages, loadings = solve_reference(network)
        with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
            json.dump(network, file)
            file.flush()
            summary = run_fenmark(self.binary, "powerflow", "--network", file.name)
        loss_error = abs(summary["loss_kw"] - loss_kw) / max(loss_kw, 1)
        voltage_error_pu = abs(summary["min_voltage_pu"] - min(voltages.values()))
        self.loss_error, self.voltage_error_pu = max(self.loss_error, loss_error), max(self.voltage_error_pu, voltage_error_pu)
        if loss_error > LOSS_TOLERANCE or voltage_error_pu > VOLTAGE_TOLERANCE_PU:
            self.problems.append(f"{label}: fenmark gives {summary}, expected loss {loss_kw} kW and {min(voltages.values())} pu")
        return voltages, loadings

    def check_plan(self, fault_buses: list[str]) -> None:
        label = "faults " + " ".join(fault_buses)
        plan = run_fenmark(self.binary, "plan", "--network", self.path, *[f"--fault={bus}" for bus in fault_buses])
        tripped_ids, final_ids = apply_plan(self.network, self.normal_supply, fault_buses, plan["steps"])
        final_network = extract_state(self.network, final_ids)
        voltages, loadings = self.compare_solvers(label, final_network)
        self.problems += [f"{label}: bus {bus} is energized" for bus in fault_buses if bus in voltages]
        for bus, voltage in voltages.items():
            if voltage < min(self.network.get("min_voltage_pu", 0.92), self.normal_voltages[bus]) - VOLTAGE_TOLERANCE_PU:
                self.problems.append(f"{label}: bus {bus} is at {voltage:.5f} pu")
        for element, loading in loadings.items():
            if loading > max(1, self.normal_loadings.get(element, 0)) + LIMIT_TOLERANCE:
                self.problems.append(f"{label}: {element} is at {100 * loading:.2f}% of its rating")
        tripped_supply = trace_supply(self.network, tripped_ids)
        restored_kw = sum(bus.get("kw", 0) for bus in final_network["buses"] if bus["id"] not in tripped_supply)
        if abs(restored_kw - plan["restored_kw"]) > 0.1:
            self.problems.append(f"{label}: restored_kw is {plan['restored_kw']}, expected {restored_kw}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("networks", nargs="+")
    parser.add_argument("--fenmark", default="bin/fenmark")
    parser.add_argument("--cases", type=int, default=100, help="plans for each network, of one to three faults")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    generator, problem_count = random.Random(options.seed), 0
    for path in options.networks:
        check = NetworkCheck(options.fenmark, path)
        buses = [bus for bus, (_, branch, _) in check.normal_supply.items() if branch]
        for _ in range(options.cases):
            check.check_plan(generator.sample(buses, generator.randint(1, 3)))
        print(f"{path}: {options.cases} plans, {len(check.problems)} problems; largest difference: "
              f"loss {100 * check.loss_error:.1e}%, lowest voltage {check.voltage_error_pu:.1e} pu", *check.problems[:20], sep="\n  ")
        problem_count += len(check.problems)
    return 1 if problem_count else 0


if __name__ == "__main__":
    sys.exit(main())
