"""Compare the plans that planbench prints on stdin with the optimum from HiGHS."""

import argparse
import functools
import statistics
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from milp import RestorationModel
from network import Case, Network, parse_case

WEIGHT_TOLERANCE = 0.01

load_network = functools.cache(Network)


def solve_case(arguments: argparse.Namespace, case: Case) -> tuple[float | None, float]:
    """Return the optimum, or None after the timeout, and the time spent in HiGHS."""
    model = RestorationModel(load_network(arguments.network), case, arguments.hops)
    return model.find_optimum(arguments.timeout_s), model.solver_s


def check_supported(network: Network) -> None:
    has_impedance = any(s.impedance_ohm or s.no_load_kw for s in network.sources.values())
    has_charging = any(b.b_us for branches in network.branches_at.values() for b in branches)
    if has_impedance or has_charging or any(load.real < 0 or load.imag < 0 for load in network.load_kva.values()):
        sys.exit("the model has no source impedance, line charging or negative load; use a generated network")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("network", type=Path)
    parser.add_argument("--hops", type=int, default=2, help="with transfers, model the feeders within this many ties")
    parser.add_argument("--timeout-s", type=float, default=30, help="for each case")
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    check_supported(load_network(arguments.network))
    cases = [parse_case(line) for line in sys.stdin]
    with ProcessPoolExecutor(arguments.jobs) as pool:
        results = list(pool.map(functools.partial(solve_case, arguments), cases))

    solved = [(case, optimum) for case, (optimum, _) in zip(cases, results) if optimum is not None]
    above = [case for case, optimum in solved if case.restored_weight > optimum + WEIGHT_TOLERANCE]
    reached_count = sum(case.restored_weight >= optimum - WEIGHT_TOLERANCE for case, optimum in solved)
    share = sum(min(case.restored_weight, optimum) for case, optimum in solved) / sum(optimum for _, optimum in solved)
    planner_s, solver_s = [case.plan_ms / 1000 for case in cases], [seconds for _, seconds in results]
    print(f"{len(solved)} of {len(cases)} cases solved by HiGHS")
    print(f"optimum reached in {reached_count} ({100 * reached_count / len(solved):.1f}%), {100 * share:.3f}% of its weight")
    print(f"{len(above)} plans are above the model's optimum")
    print(f"time: planner {sum(planner_s):.2f} s, HiGHS {sum(solver_s):.1f} s, ratio {sum(solver_s) / sum(planner_s):.0f}, "
          f"median ratio {statistics.median(s / p for s, p in zip(solver_s, planner_s)):.0f}")
    # With transfers a plan may use feeders beyond --hops. Without them, a higher weight is an error.
    return int(any(not case.move_live_load for case in above))


if __name__ == "__main__":
    sys.exit(main())
