"""The network file and planbench's output, read with no code from the product."""

import json
import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Branch:
    """A line or a switch. A line has kind "line" and is always closed."""

    id: str
    kind: str
    start: str
    end: str
    r_ohm: float
    x_ohm: float
    b_us: float
    rating_a: float
    is_normally_closed: bool
    is_remote: bool

    def get_other_bus(self, bus: str) -> str:
        return self.end if bus == self.start else self.start


@dataclass(frozen=True)
class Source:
    id: str
    bus: str
    kv: float
    voltage_pu: float
    rating_kva: float
    impedance_ohm: complex
    no_load_kw: float


@dataclass(frozen=True)
class Case:
    """One line of planbench's output."""

    faults: list[str]
    move_live_load: bool
    restored_weight: float
    plan_ms: float
    final_positions: dict[str, bool]
    final_sources: list[str]
    final_loss_kw: float
    final_min_voltage_pu: float

    def is_finally_closed(self, branch: Branch) -> bool:
        return branch.kind == "line" or self.final_positions.get(branch.id, branch.is_normally_closed)


def parse_case(line: str) -> Case:
    record = json.loads(line)
    positions = dict.fromkeys(record["tripped"], False)
    positions.update({step["switch"]: step["position"] == "closed" for step in record["steps"]})
    final = record["final"]
    return Case(
        record["faults"], record["move_live_load"], record["restored_weight"], record["plan_ms"],
        positions, final["sources"], final["loss_kw"], final["min_voltage_pu"],
    )


# Each reached bus and the branch that supplies it, parents first.
Tree = dict[str, Branch | None]


class Network:
    def __init__(self, path: Path) -> None:
        file = json.loads(path.read_text(encoding="utf-8-sig"))
        self.min_voltage_pu: float = file.get("min_voltage_pu", 0.92)
        self.load_kva = {bus["id"]: complex(bus.get("kw", 0), bus.get("kvar", 0)) for bus in file["buses"]}
        self.weight: dict[str, float] = {bus["id"]: bus.get("kw", 0) * bus.get("priority", 1) for bus in file["buses"]}
        self.sources = {
            s["id"]: Source(
                s["id"], s["bus"], s["kv"], s.get("voltage_pu", 1), s.get("rating_kva", math.inf),
                complex(s.get("r_ohm", 0), s.get("x_ohm", 0)), s.get("no_load_kw", 0),
            )
            for s in file["sources"]
        }
        self.breaker_rating_kva: dict[str, float] = {f["breaker"]: f.get("rating_kva", math.inf) for f in file["feeders"]}
        self.branches_at: dict[str, list[Branch]] = defaultdict(list)
        for default_kind, records in (("line", file.get("lines") or []), ("sectionalizer", file["switches"])):
            for r in records:
                if r.get("ratio", 1) != 1:
                    raise ValueError(f"line {r['id']}: ratio is {r['ratio']}, expected 1")
                branch = Branch(
                    r["id"], r.get("kind", default_kind), r["from"], r["to"], r.get("r_ohm", 0), r.get("x_ohm", 0),
                    r.get("b_us", 0), r.get("rating_a", math.inf), not r.get("normally_open"), r.get("remote", True),
                )
                self.branches_at[branch.start].append(branch)
                self.branches_at[branch.end].append(branch)

        self.segment_of: dict[str, str] = {}
        for bus in self.load_kva:
            if bus not in self.segment_of:
                self.segment_of.update(dict.fromkeys(self.trace_tree([bus], lambda b: b.kind == "line"), bus))

        # The normal state. A feeder is identified by its breaker.
        self.supply: Tree = {}
        self.source_of: dict[str, Source] = {}
        self.breaker_of: dict[str, Branch] = {}
        self.buses_of: dict[Branch, list[str]] = defaultdict(list)
        for source in self.sources.values():
            for bus, supply in self.trace_tree([source.bus], lambda b: b.is_normally_closed).items():
                self.supply[bus], self.source_of[bus] = supply, source
                if supply:
                    self.breaker_of[bus] = self.breaker_of.get(supply.get_other_bus(bus), supply)
                    self.buses_of[self.breaker_of[bus]].append(bus)

    def trace_tree(self, roots: Iterable[str], is_closed: Callable[[Branch], bool]) -> Tree:
        """Return all that closed branches join to roots. Raise ValueError on a loop."""
        tree: Tree = dict.fromkeys(roots)
        queue = list(tree)
        for bus in queue:
            for branch in self.branches_at[bus]:
                if branch is not tree[bus] and is_closed(branch):
                    other = branch.get_other_bus(bus)
                    if other in tree:
                        raise ValueError(f"{branch.id} closes a loop")
                    tree[other] = branch
                    queue.append(other)
        return tree
