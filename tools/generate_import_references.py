#!/usr/bin/env python3
"""Write the importer's reference files, and solve them with power-grid-model.

The solver gets each file's own quantities, with its native transformer model,
so no conversion is shared with the importer. Usage: generate_import_references.py DIR
"""

import collections
import json
import math
import pathlib
import random
import sys
from typing import Any

from power_grid_model import ComponentType, DatasetType, PowerGridModel, initialize_array

Row = dict[str, Any]

FREQUENCY_HZ = 50


class Solver:
    """A power-grid-model dataset whose nodes are addressed by bus number."""

    def __init__(self) -> None:
        self.tables: dict[ComponentType, list[Row]] = collections.defaultdict(list)
        self.nodes: dict[int, int] = {}

    def add_row(self, component: str, **attributes: float) -> int:
        row_id = sum(len(table) for table in self.tables.values())
        self.tables[ComponentType(component)].append(dict(attributes, id=row_id))
        return row_id

    def add_bus(self, bus: int, kv: float) -> None:
        self.nodes[bus] = self.add_row("node", u_rated=1000 * kv)

    def add_slack(self, bus: int, voltage_pu: float) -> None:
        self.add_row("source", node=self.nodes[bus], status=1, u_ref=voltage_pu, sk=1e20)

    def add_load(self, bus: int, mw: float, mvar: float) -> None:
        self.add_row("sym_load", node=self.nodes[bus], status=1, type=0, p_specified=1e6 * mw, q_specified=1e6 * mvar)

    def add_branch(self, component: str, from_bus: int, to_bus: int, is_closed: bool = True, **attributes: float) -> None:
        """An open branch is open at to_bus only."""
        self.add_row(component, from_node=self.nodes[from_bus], to_node=self.nodes[to_bus], from_status=1, to_status=is_closed, **attributes)

    def solve_summary(self) -> Row:
        """Return the fields that `fenmark powerflow --json` prints too."""
        dataset = {component: initialize_array(DatasetType.input, component, len(table)) for component, table in self.tables.items()}
        for component, table in self.tables.items():
            for attribute in table[0]:
                dataset[component][attribute] = [row[attribute] for row in table]
        result = PowerGridModel(dataset, system_frequency=FREQUENCY_HZ).calculate_power_flow(error_tolerance=1e-7, max_iterations=100)
        voltage_pu, bus = min(zip(result[ComponentType.node]["u_pu"], self.nodes))
        branches = [result[component] for component in (ComponentType.line, ComponentType.transformer) if component in result]
        loss_w = sum((table["p_from"] + table["p_to"]).sum() for table in branches)
        return {"loss_kw": round(loss_w / 1000, 3), "min_voltage_pu": round(voltage_pu, 5), "min_voltage_bus": str(bus)}


def draw_feeder(generator: random.Random, head: int, buses: range) -> list[tuple[int, int]]:
    """Return the (parent, child) pairs of a tree below head that is mostly a chain."""
    return [(generator.choice(buses[max(0, index - 3):index] or [head]), bus) for index, bus in enumerate(buses)]


def encode_data_frame(rows: dict[int, Row]) -> Row:
    table = {"columns": list(next(iter(rows.values()))), "index": list(rows), "data": [list(row.values()) for row in rows.values()]}
    return {"_module": "pandas.core.frame", "_class": "DataFrame", "orient": "split", "_object": json.dumps(table, separators=(",", ":"))}


def build_pandapower(generator: random.Random, solver: Solver) -> str:
    """Two tapped substations, charged cables, scaled load and generation, gaps in the indexes, and two ties."""
    tables: dict[str, dict[int, Row]] = collections.defaultdict(dict)

    def add_element(table: str, **row: Any) -> int:
        index = 3 * len(tables[table])
        tables[table][index] = row
        return index

    def add_bus(bus: int, kv: float) -> None:
        tables["bus"][bus] = {"vn_kv": kv, "in_service": True}
        solver.add_bus(bus, kv)

    def add_cable(from_bus: int, to_bus: int, is_closed: bool) -> None:
        km, parallel = round(generator.uniform(0.4, 2.5), 2), generator.choice([1, 1, 1, 2])
        line = add_element("line", from_bus=from_bus, to_bus=to_bus, length_km=km, r_ohm_per_km=0.161, x_ohm_per_km=0.117,
                           c_nf_per_km=273, max_i_ka=0.362, parallel=parallel)
        add_element("switch", bus=to_bus, element=line, et="l", type="LBS", closed=is_closed)
        solver.add_branch("line", from_bus, to_bus, is_closed, r1=0.161 * km / parallel, x1=0.117 * km / parallel, c1=273e-9 * km * parallel, tan1=0)

    for slack, tap_side, tap_position in ((100, "hv", -2), (200, "lv", 1)):
        add_bus(slack, 110)
        add_bus(slack + 1, 20)
        add_element("ext_grid", bus=slack, vm_pu=1.01)
        solver.add_slack(slack, 1.01)
        add_element("trafo", hv_bus=slack, lv_bus=slack + 1, sn_mva=25, vn_hv_kv=110, vn_lv_kv=20, vk_percent=11.2, vkr_percent=0.282, pfe_kw=0,
                    tap_side=tap_side, tap_neutral=0, tap_pos=tap_position, tap_step_percent=1.5)
        solver.add_branch("transformer", slack, slack + 1, u1=110e3, u2=20e3, sn=25e6, uk=0.112, pk=0.00282 * 25e6, i0=0, p0=0,
                          winding_from=1, winding_to=1, clock=0, tap_side=int(tap_side == "lv"), tap_pos=tap_position, tap_min=-9, tap_max=9,
                          tap_nom=0, tap_size=0.015 * (110e3 if tap_side == "hv" else 20e3))
        for first_bus in (slack + 10, slack + 50):
            for parent, bus in draw_feeder(generator, slack + 1, range(first_bus, first_bus + 24, 2)):
                add_bus(bus, 20)
                add_cable(parent, bus, True)
                mw = round(generator.uniform(0.3, 1.4), 3)
                add_element("load", bus=bus, p_mw=mw, q_mvar=round(mw / 4, 3), scaling=0.6)
                solver.add_load(bus, 0.6 * mw, 0.6 * round(mw / 4, 3))
                if generator.random() < 0.2:
                    add_element("sgen", bus=bus, p_mw=0.5, q_mvar=0.1, scaling=0.8)
                    solver.add_load(bus, -0.4, -0.08)
    add_cable(132, 232, False)
    add_cable(272, 172, False)
    members = {"f_hz": FREQUENCY_HZ} | {name: encode_data_frame(rows) for name, rows in tables.items()}
    return json.dumps({"_module": "pandapower.auxiliary", "_class": "pandapowerNet", "_object": members}, indent=1) + "\n"


def build_matpower(generator: random.Random, solver: Solver) -> str:
    """Per-phase powers, expressions in cells, line charging, a capacitor, negative loads, and a tie."""
    kv, base_mva = 12, 50
    base_ohm = kv**2 / base_mva
    solver.add_bus(1, kv)
    solver.add_slack(1, 1.02)
    buses, branches = ["1 3 0 0 0 0 1 1 0 12/sqrt(3) 1 1.1 0.9"], []
    for parent, bus in draw_feeder(generator, 1, range(2, 22)) + draw_feeder(generator, 1, range(30, 50)):
        mw, capacitor_mvar = round(generator.uniform(-0.02, 0.12), 4), 0.2 * (bus == 15)
        r_pu, x_pu, b_pu = (round(generator.uniform(0.3, 1) * scale, 5) for scale in (0.15, 0.1, 0.0004))
        buses.append(f"{bus} 1 {mw} {mw}/3 0 {capacitor_mvar:g} 1 1 0 12/sqrt(3) 1 1.1 0.9")
        branches.append(f"{parent} {bus} {r_pu} {x_pu} {b_pu} 3 0 0 0 0 1 -360 360")
        solver.add_bus(bus, kv)
        solver.add_load(bus, 3 * mw, mw)
        solver.add_row("shunt", node=solver.nodes[bus], status=1, g1=0, b1=3 * capacitor_mvar / kv**2)
        solver.add_branch("line", parent, bus, r1=r_pu * base_ohm, x1=x_pu * base_ohm, c1=b_pu / base_ohm / (2 * math.pi * FREQUENCY_HZ), tan1=0)
    branches.append("21 49 0.1 0.1 0.001 3 0 0 0 0 0 -360 360")
    tables = {"bus": buses, "gen": ["1 0 0 10 -10 1.02 100 1 10 0"], "branch": branches}
    return f"function mpc = per_phase\nmpc.version = '2';\nmpc.baseMVA = {base_mva}/3;\n" + "".join(
        f"mpc.{name} = [\n" + "".join(f"\t{row};\n" for row in rows) + "];\n" for name, rows in tables.items())


def main() -> None:
    directory, summaries = pathlib.Path(sys.argv[1]), {}
    for name, build_file in (("two_substations.json", build_pandapower), ("per_phase.m", build_matpower)):
        solver = Solver()
        (directory / name).write_text(build_file(random.Random(1), solver))
        summaries[name] = solver.solve_summary()
    (directory / "expected.json").write_text(json.dumps(summaries, indent=1) + "\n")


if __name__ == "__main__":
    main()
