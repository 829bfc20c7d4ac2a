"""The largest restorable weight of one case, as a mixed-integer model in HiGHS.

The model is an outer approximation of the branch flow equations, so its optimum is an upper
bound. Each solution is checked by an AC load flow. One that breaks a limit adds tangent cuts
and is excluded, and the first that keeps every limit is the exact optimum.
"""

import math
import time
from collections import defaultdict

import highspy
import numpy as np

from loadflow import FeederFlow, solve_feeder
from network import Branch, Case, Network, Source

MAX_TRANSFER_COUNT = 4
# An upper bound of any branch's flow, in MW and Mvar.
MAX_FLOW = 50.0

# A linear expression: pairs of a column index and its coefficient.
Terms = list[tuple[int, float]]


def find_dead_buses(network: Network, faults: list[str]) -> set[str]:
    dead: set[str] = set()
    for bus in faults:
        while (supply := network.supply[bus]) and supply.kind in ("line", "sectionalizer"):
            bus = supply.get_other_bus(bus)
        dead.update(network.trace_tree([bus], lambda b: b.is_normally_closed and b is not supply))
    return dead


def select_breakers(network: Network, dead: set[str], hop_count: int) -> list[Branch]:
    """Return the feeders that are at most hop_count ties away from a dead bus."""
    breakers = {network.breaker_of[bus] for bus in dead}
    buses = dead
    for _ in range(hop_count):
        neighbors = {branch.get_other_bus(bus) for bus in buses for branch in network.branches_at[bus]}
        breakers |= {network.breaker_of[bus] for bus in neighbors if bus in network.breaker_of}
        buses = {bus for breaker in breakers for bus in network.buses_of[breaker]}
    return sorted(breakers, key=lambda breaker: breaker.id)


class RestorationModel:
    def __init__(self, network: Network, case: Case, hop_count: int) -> None:
        self.network = network
        self.solver = highspy.Highs()  # type: ignore[no-untyped-call]
        for name, value in (("output_flag", False), ("threads", 1), ("mip_rel_gap", 0.0), ("mip_abs_gap", 1e-3)):
            self.solver.setOptionValue(name, value)
        self.solver.changeObjectiveSense(highspy.ObjSense.kMaximize)
        self.solver_s = 0.0

        self.dead = find_dead_buses(network, case.faults)
        self.breakers_of: dict[Source, list[Branch]] = defaultdict(list)
        self.buses: list[str] = []
        for breaker in select_breakers(network, self.dead, hop_count if case.move_live_load else 1):
            self.breakers_of[network.source_of[breaker.start]].append(breaker)
            self.buses += network.buses_of[breaker]
        self.add_buses({network.segment_of[bus] for bus in case.faults})
        self.add_branches(case.move_live_load)
        self.add_balances()

        # What each source supplies outside the model, in MVA.
        self.other_demand: dict[Source, complex] = {}
        for source, breakers in self.breakers_of.items():
            others = [b for b in network.branches_at[source.bus] if b not in breakers]
            self.other_demand[source] = network.load_kva[source.bus] / 1000 + sum(
                solve_feeder(network, source, breaker).demand_mva for breaker in others
            )
            self.add_cuts(source, {breaker: solve_feeder(network, source, breaker) for breaker in breakers})

    def add_column(self, lower: float, upper: float, cost: float = 0, is_integer: bool = False) -> int:
        column: int = self.solver.getNumCol()
        self.solver.addVar(lower, upper)
        self.solver.changeColCost(column, cost)
        if is_integer:
            self.solver.changeColIntegrality(column, highspy.HighsVarType.kInteger)
        return column

    def add_row(self, terms: Terms, lower: float = -math.inf, upper: float = math.inf) -> None:
        columns = np.array([column for column, _ in terms], dtype=np.int32)
        self.solver.addRow(lower, upper, len(terms), columns, np.array([value for _, value in terms], dtype=np.float64))

    def add_buses(self, faulted: set[str]) -> None:
        """Add each segment's supply status and each bus's squared voltage."""
        network = self.network
        weights: dict[str, float] = defaultdict(float)
        for bus in self.buses:
            weights[network.segment_of[bus]] += network.weight[bus]
        self.supplied = {
            segment: self.add_column(0, segment not in faulted, weight, True) if segment in self.dead else self.add_column(1, 1)
            for segment, weight in weights.items()
        }
        self.max_voltage2 = max((source.kv * source.voltage_pu) ** 2 for source in self.breakers_of)
        self.min_voltage2 = min((source.kv * network.min_voltage_pu) ** 2 for source in self.breakers_of)
        self.voltage2 = {bus: self.add_column(self.min_voltage2, self.max_voltage2) for bus in self.buses}
        for source in self.breakers_of:
            fixed = (source.kv * source.voltage_pu) ** 2
            self.voltage2[source.bus] = self.add_column(fixed, fixed)

    def add_branches(self, move_live_load: bool) -> None:
        """Add each branch's P and Q at its start and its |S|²/V², and the constraints of a radial state."""
        self.flow: dict[Branch, tuple[int, int, int]] = {}
        self.closed: dict[Branch, Terms] = {}
        self.incoming: dict[str, Terms] = defaultdict(list)
        live_switches: Terms = []
        for branch in dict.fromkeys(b for bus in self.buses for b in self.network.branches_at[bus]):
            if branch.start not in self.voltage2 or branch.end not in self.voltage2:
                continue
            p, q = self.add_column(-MAX_FLOW, MAX_FLOW), self.add_column(-MAX_FLOW, MAX_FLOW)
            current2 = self.add_column(0, 3 * (branch.rating_a / 1000) ** 2)
            self.flow[branch] = (p, q, current2)
            drop = [(self.voltage2[branch.start], 1.0), (self.voltage2[branch.end], -1.0)]
            if branch.kind == "line":
                r, x = branch.r_ohm, branch.x_ohm
                self.add_row([*drop, (p, -2 * r), (q, -2 * x), (current2, r * r + x * x)], 0, 0)
                continue
            closed = self.add_switch(branch, drop)
            if branch.is_normally_closed and not {branch.start, branch.end} & self.dead:
                live_switches.append(closed[0] if self.network.supply[branch.end] is branch else closed[1])
                live_switches.append(closed[1] if self.network.supply[branch.end] is branch else closed[0])
                if not (move_live_load and branch.is_remote):
                    self.add_row(live_switches[-2:-1], 1, 1)
        self.add_row(live_switches, lower=len(live_switches) / 2 - MAX_TRANSFER_COUNT)
        for segment, supplied in self.supplied.items():
            self.add_row([*self.incoming[segment], (supplied, -1)], 0, 0)

    def add_switch(self, switch: Branch, drop: Terms) -> Terms:
        """Add one binary for each direction of supply, and return their sum."""
        closed: Terms = []
        for upstream, downstream in ((switch.start, switch.end), (switch.end, switch.start)):
            is_possible = self.network.segment_of[downstream] in self.supplied and (switch.is_remote or switch.is_normally_closed)
            direction = self.add_column(0, is_possible, is_integer=True)
            closed.append((direction, 1))
            self.incoming[self.network.segment_of[downstream]].append((direction, 1))
            if (supplied := self.supplied.get(self.network.segment_of[upstream])) is not None:
                self.add_row([(direction, 1), (supplied, -1)], upper=0)
        self.add_row(closed, upper=1)
        for bus in (switch.start, switch.end):
            if not switch.is_remote and switch.is_normally_closed and bus in self.dead:
                self.add_row([*closed, (self.supplied[self.network.segment_of[bus]], -1)], 0, 0)
        span = self.max_voltage2 - self.min_voltage2
        for sign, (direction, _) in zip((1, -1), closed):
            self.add_row([(c, sign * value) for c, value in drop] + [(c, span) for c, _ in closed], upper=span)
            for column in self.flow[switch][:2]:
                self.add_row([(column, sign), (direction, -MAX_FLOW)], upper=0)
        self.closed[switch] = closed
        return closed

    def add_balances(self) -> None:
        for bus in self.buses:
            load, supplied = self.network.load_kva[bus] / 1000, self.supplied[self.network.segment_of[bus]]
            for part, own in enumerate((load.real, load.imag)):
                terms = [(supplied, -own)]
                for branch in filter(self.flow.__contains__, self.network.branches_at[bus]):
                    terms.append((self.flow[branch][part], 1 if bus == branch.end else -1))
                    if bus == branch.end and branch.kind == "line":
                        terms.append((self.flow[branch][2], -(branch.r_ohm, branch.x_ohm)[part]))
                self.add_row(terms, 0, 0)

    def add_cuts(self, source: Source, flows: dict[Branch, FeederFlow]) -> None:
        """Add the tangents, at a solved state, of the convex losses and ratings."""
        for breaker, flow in flows.items():
            self.add_rating_cut(source, [breaker], 0, flow.demand_mva, self.network.breaker_rating_kva[breaker.id])
            for bus, branch in flow.tree.items():
                if branch:
                    voltage = flow.voltage[branch.start]
                    slope = voltage * flow.current[bus].conjugate() * (1 if bus == branch.end else -1) / abs(voltage) ** 2
                    p, q, current2 = self.flow[branch]
                    voltage2 = self.voltage2[branch.start]
                    self.add_row([(p, 2 * slope.real), (q, 2 * slope.imag), (voltage2, -abs(slope) ** 2), (current2, -1)], upper=0)
        other = self.other_demand[source]
        total = other + sum(flow.demand_mva for flow in flows.values())
        self.add_rating_cut(source, self.breakers_of[source], other, total, source.rating_kva)

    def add_rating_cut(self, source: Source, breakers: list[Branch], other: complex, demand: complex, rating_kva: float) -> None:
        if demand:
            unit = demand / abs(demand)
            terms: Terms = []
            for breaker in breakers:
                sign = 1 if breaker.start == source.bus else -1
                terms += [(self.flow[breaker][0], sign * unit.real), (self.flow[breaker][1], sign * unit.imag)]
            self.add_row(terms, upper=rating_kva / 1000 - (other * unit.conjugate()).real)

    def exclude_flows(self, flows: list[FeederFlow]) -> None:
        """Forbid every state that supplies all the buses of flows through the same switches."""
        terms = [
            self.closed[branch][0 if bus == branch.end else 1]
            for flow in flows for bus, branch in flow.tree.items() if branch in self.closed
        ]
        self.add_row(terms, upper=len(terms) - 1)

    def find_optimum(self, timeout_s: float) -> float | None:
        """Return the largest restorable weight, or None if HiGHS does not prove it within timeout_s."""
        while self.solver_s < timeout_s:
            self.solver.setOptionValue("time_limit", timeout_s - self.solver_s)
            start = time.perf_counter()
            self.solver.run()
            self.solver_s += time.perf_counter() - start
            if self.solver.getModelStatus() != highspy.HighsModelStatus.kOptimal:
                return None
            values = self.solver.getSolution().col_value
            closed = {switch for switch, terms in self.closed.items() if sum(values[c] for c, _ in terms) > 0.5}
            is_feasible, weight = True, 0.0
            for source, breakers in self.breakers_of.items():
                flows = {b: solve_feeder(self.network, source, b, closed) for b in breakers if b in closed}
                weight += sum(self.network.weight[bus] for flow in flows.values() for bus in flow.tree if bus in self.dead)
                broken = [[flow] for flow in flows.values() if not flow.is_within_limits]
                if 1000 * abs(self.other_demand[source] + sum(flow.demand_mva for flow in flows.values())) > source.rating_kva:
                    broken.append(list(flows.values()))
                for group in broken:
                    self.exclude_flows(group)
                self.add_cuts(source, flows)
                is_feasible = is_feasible and not broken
            if is_feasible:
                return weight
        return None
