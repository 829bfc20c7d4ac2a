#!/usr/bin/env python3
"""Compares `fenmark import` with the OpenDSS engine, on generated scripts that vary the settings and their order.

    tools/compare_opendss.py libdss_capi.so bin/fenmark [--seed 1] [--count 2000]
    tools/compare_opendss.py libdss_capi.so --record internal/importer/testdata/opendss/engine

--record writes expected.json, with the engine's solution of base.dss followed by each case of cases.txt.
The engine's loads and generators are held at their nominal power at every voltage, as the importer's are.
"""
import argparse
import collections
import ctypes
import json
import math
import pathlib
import random
import subprocess
import sys
import tempfile
from typing import Any

MAX_VOLTAGE_ERROR_PU = 0.002
MAX_CURRENT_ERROR = 0.01
MIN_CURRENT_ERROR_A = 0.05
CASE_DIRECTORY = pathlib.Path(__file__).parent.parent / "internal/importer/testdata/opendss/engine"
BUS_NAMES = ["n1", "n2", "n3", "n4"]
LINE_NAMES = ["head", "span", "far"]

Solution = dict[str, dict[str, list[float]]]


class EngineError(Exception):
    pass


class Engine:
    def __init__(self, library_path: str) -> None:
        self.library = ctypes.CDLL(library_path, mode=1)  # RTLD_LAZY
        self.library.DSS_Start(0)
        self.library.DSS_Set_AllowForms(0)
        self.library.DSS_Set_AllowEditor(0)
        self.library.Error_Get_Description.restype = ctypes.c_char_p

    def run_command(self, text: str) -> None:
        self.library.Text_Set_Command(text.encode())
        if self.library.Error_Get_Number():
            raise EngineError(f"{text}: {self.library.Error_Get_Description().decode()}")

    def get_array(self, function_name: str, element_type: Any = ctypes.c_double) -> Any:
        pointer, sizes = ctypes.POINTER(element_type)(), (ctypes.c_int32 * 4)()
        getattr(self.library, function_name)(ctypes.byref(pointer), sizes)
        return pointer[: sizes[0]]

    def solve_script(self, script: str) -> Solution:
        """Returns the volts of BUS_NAMES and the amperes of LINE_NAMES, by phase."""
        for line in ["clear", *script.splitlines()]:
            if line.lower().startswith("solve"):
                self.solve_circuit()
            else:
                self.run_command(line)
                if line.startswith("New Circuit"):
                    # The engine keeps the earth model across `clear`.
                    self.run_command("set earthmodel=deri tolerance=1e-7 maxiterations=300 maxcontroliter=90")
        self.solve_circuit()
        names = [name.decode() for name in self.get_array("Circuit_Get_AllNodeNames", ctypes.c_char_p)]
        volts = dict(zip(names, self.get_array("Circuit_Get_AllBusVmag")))
        bus_volts = {bus: [round(volts.get(f"{bus}.{phase}", 0), 2) for phase in (1, 2, 3)] for bus in BUS_NAMES}
        solution: Solution = {"volts": bus_volts, "amps": {}}
        for name in LINE_NAMES:
            self.library.Circuit_SetActiveElement(f"line.{name}".encode())
            amps = self.get_array("CktElement_Get_CurrentsMagAng")[::2]
            solution["amps"][name] = [round(max(ends), 3) for ends in zip(amps[:3], amps[3:])]
        if not all(map(math.isfinite, volts.values())):
            raise EngineError("the voltages are not finite")
        return solution

    def solve_circuit(self) -> None:
        for class_name in ("load", "generator", "pvsystem", "storage"):
            self.run_command(f"batchedit {class_name}..* vminpu=0.5 vmaxpu=9")
        self.run_command("solve")
        if not self.library.Solution_Get_Converged() & 0xFFFF:
            raise EngineError("no convergence")


INVERTER = """pf=0.9|-0.92|1 kvar=150|-220|700 kva=450|600|900 %cutin=10|45 %cutout=5|40 effcurve=efficiency
    varfollowinverter=y|n wattpriority=y|n pfpriority=y|n %pminnovars=30 %pminkvarmax=90 kvarmax=120 kvarmaxabs=90
    conn=delta %r=10 %x=30 limitcurrent=n daily=relative"""
# Each element has a probability, its fixed properties, and the values of those that are drawn.
ELEMENTS = [
    (0.6, "Edit Vsource.source", """pu=1.02|0.99 angle=20 mvasc3=420|600 mvasc1=400|450 x1r1=6 x0r0=2 r1=0.2 x1=0.7
        r0=0.3 x0=1.1 z1=[0.2,0.6] z0=[0.4,1] puz1=[0.1,0.3] puz0=[0.2,0.5] basemva=60 isc3=21000 scantype=zero"""),
    (0.3, "Edit LineCode.trunk", "r1=0.2 x0=1.1 c1=12 b1=4 units=mi|kft basefreq=50 rg=0.03 xg=0.2 rho=50 neutral=0"),
    (0.6, "Edit Line.span", """linecode=trunk|cable length=2|0.7 units=km|kft|mi r1=0.25 x1=0.4 r0=0.6 c1=9 b0=3
        geometry=pole rho=300 earthmodel=carson|deri normamps=250 faultrate=2"""),
    (0.9, "New Load.x bus1=n3 kv=12.47", """kw=700|300 kvar=250|-100 pf=0.95|0.8|-0.9 kva=800 xfkva=900|0 kwh=90000
        allocationfactor=0.7 conn=delta|wye status=fixed|exempt daily=metered|relative yearly=metered class=2"""),
    (0.3, "New Load.y like=town bus1=n2", "kw=200 kvar=50 pf=0.97 kva=300 enabled=no"),
    (0.4, "New Load.z phases=1 kv=7.2 bus1=n2.2", "kw=200 kvar=50 pf=0.97 kva=300 bus1=n3.1|n3.3.1 rneut=-1"),
    (0.4, "New Generator.g bus1=n3 kv=12.47 kw=600", """kw=400 pf=0.9|-0.95|1 kvar=200|-150 status=fixed conn=delta
        dispmode=loadlevel|price dispvalue=0.9|2|30 forceon=y daily=metered|relative kva=900 xd=1.2"""),
    (0.5, "New PVSystem.p bus1=n3 kv=12.47",
     INVERTER + " pmpp=400|700 irradiance=0.15|0.8 %pmpp=70 temperature=60 p-tcurve=derating"),
    (0.5, "New Storage.s bus1=n2 kv=12.47 kwrated=500", INVERTER + """ kw=300|-200 state=discharging|charging|idling
        %stored=60|10 kwhrated=900 %discharge=70 %charge=40 %kwrated=30 %idlingkw=3 %reserve=5
        dispmode=external|price|loadlevel dischargetrigger=0.8|30 chargetrigger=0.7|28"""),
    # The engine counts the steps of a delta bank several times, so only a wye bank has steps.
    (0.3, "New Capacitor.c bus1=n3 kv=12.47", "kvar=600|900 numsteps=3 kv=13.2 normamps=90"),
    (0.3, "New Capacitor.d bus1=n3 kv=12.47", "kvar=600|900 conn=delta kv=13.2"),
    (0.3, "New Capacitor.bank bus1=n3 kv=12.47 kvar=1500 numsteps=3 states=[0,0,0]\n"
     "New CapControl.k capacitor=bank element=Line.span type=kvar onsetting=350 offsetting=-400",
     "onsetting=600 offsetting=-250 delay=5 terminal=1 voltoverride=y ptratio=60 vmin=110 vmax=128 enabled=no"),
    (0.3, "New SwtControl.w switchedobj=Line.spur",
     "state=open|closed action=open|close normal=open|closed delay=0|15|20 lock=yes|no"),
    # Scripts with a Fuse corrupt the engine's heap, so none is drawn.
    (0.2, "New Recloser.k monitoredobj=Line.spur phasetrip=900 groundtrip=900",
     "state=open|closed action=open|close normal=open|closed shots=2"),
    (0.2, "New Reactor.r bus1=n2 kv=12.47", "kvar=300 r=20 x=900 z=[10,700] lmh=2500 conn=delta"),
    (0.5, "Edit Transformer.step", """wdg=1|2 tap=0.975|1.025 %r=0.8 kva=2500 xhl=4 %loadloss=1.4 %noloadloss=0.3
        %imag=1 xfmrcode=unit taps=[1,1.05] conns=[delta,wye]|[wye,wye] leadlag=lead maxtap=1.15 numtaps=16"""),
    (0.4, "New RegControl.r transformer=regulator winding=2 vreg=122 band=2", """vreg=124|119 band=3 r=2 x=4 ctprim=200
        ptphase=2 tapnum=3|-4 maxtapchange=0|2 enabled=no vlimit=125 delay=30 tapdelay=1"""),
    (0.3, "New Transformer.service buses=[n2,house] kvs=[12.47,0.48] kvas=[750,750] xhl=4\n"
     "New Load.house bus1=house.1 phases=1 kv=0.277 kw=90\n"
     "New PVSystem.roof bus1=house.2 phases=1 kv=0.277 pmpp=80 kva=90",
     "bus1=house.1|house.3 pf=0.95 irradiance=0.5"),
]
COMMANDS = [
    "Solve", "Solve", "Set loadmult=0.6", "Set loadmult=1.3", "Set genmult=0.5", "Set controlmode=off",
    "Set pricesignal=40", "Set allocationfactors=0.9", "Set earthmodel=carson", "Set %normal=70",
    "BatchEdit RegControl..* enabled=no", "Set algorithm=normal", "Set object=Load.town\n~ kw=900",
    "Load.town.kvar=100", "Disable Load.village", "CalcVoltageBases", "Set markercode=3",
    "Open Line.spur 1", "Close Line.spur 1",
]
SPUR = "New Line.spur bus1=n2 bus2=spur switch=yes\nNew Reactor.spur bus1=spur kv=12.47 kvar=400"


def generate_script(generator: random.Random) -> str:
    def draw_properties(choices: str) -> list[str]:
        words = generator.sample(choices.split(), generator.randint(1, min(5, len(choices.split()))))
        return [f"{word.split('=')[0]}={generator.choice(word.split('=')[1].split('|'))}" for word in words]

    lines, edits = [SPUR], generator.sample(COMMANDS, generator.randint(0, 4))
    for probability, definition, choices in ELEMENTS:
        if generator.random() < probability:
            separators = [" ", " ", " ", "\n~ "]
            lines.append(definition + "".join(generator.choice(separators) + p for p in draw_properties(choices)))
            if generator.random() < 0.3:
                edits.append(f"Edit {definition.splitlines()[-1].split()[1]} " + " ".join(draw_properties(choices)))
    generator.shuffle(edits)
    return "\n".join(lines + edits) + "\n"


def compare_import(fenmark_path: str, script: str, expected: Solution, directory: pathlib.Path) -> tuple[str, str]:
    """Returns an outcome and its details."""
    (directory / "case.dss").write_text(script)
    network_path = directory / "network.json"
    imported = subprocess.run([fenmark_path, "import", directory / "case.dss", "-o", network_path],
                              capture_output=True, text=True)
    if imported.returncode:
        return "refused", imported.stderr
    mismatch = "warns of other taps" if "settle at other taps" in imported.stdout + imported.stderr else "differs"
    actual = json.loads(subprocess.check_output(
        [fenmark_path, "powerflow", "--network", network_path, "--json", "--detail"]))
    network = json.loads(network_path.read_text())
    for bus in network["buses"]:
        base_volts = 1000 * bus.get("kv", network["sources"][0]["kv"]) / math.sqrt(3)
        for volts, voltage_pu in zip(expected["volts"].get(bus["id"], []), actual["buses"][bus["id"]]):
            if abs(volts / base_volts - voltage_pu) > MAX_VOLTAGE_ERROR_PU:
                return mismatch, f"bus {bus['id']} is at {voltage_pu:.4f} pu, expected {volts / base_volts:.4f}"
    for name, currents in expected["amps"].items():
        for expected_a, actual_a in zip(currents, actual["lines"][name]):
            if abs(actual_a - expected_a) > max(MAX_CURRENT_ERROR * expected_a, MIN_CURRENT_ERROR_A):
                return mismatch, f"line {name} carries {actual_a:.2f} A, expected {expected_a:.2f}"
    return "matches", ""


def record_cases(engine: Engine, directory: pathlib.Path) -> None:
    base, rows = (directory / "base.dss").read_text(), []
    for case in (directory / "cases.txt").read_text().split("\n\n"):
        name = case.splitlines()[0].removeprefix("! ")
        rows.append(f"{json.dumps(name)}: {json.dumps(engine.solve_script(base + case), separators=(',', ':'))}")
    (directory / "expected.json").write_text("{\n" + ",\n".join(rows) + "\n}\n")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("library")
    parser.add_argument("fenmark", nargs="?")
    parser.add_argument("--record", type=pathlib.Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=2000)
    arguments = parser.parse_args()
    engine = Engine(arguments.library)
    if arguments.record:
        record_cases(engine, arguments.record)
        return 0
    base = (CASE_DIRECTORY / "base.dss").read_text()
    counts: collections.Counter[str] = collections.Counter()
    with tempfile.TemporaryDirectory() as directory:
        for seed in range(arguments.seed, arguments.seed + arguments.count):
            script = generate_script(random.Random(seed))
            try:
                expected = engine.solve_script(base + script)
                outcome, details = compare_import(arguments.fenmark, base + script, expected, pathlib.Path(directory))
            except EngineError as error:
                outcome, details = "engine fails", str(error)
            counts[outcome] += 1
            if outcome != "matches":
                print(f"! seed {seed} {outcome}: {details.strip()}\n{script}", flush=True)
    print(dict(counts))
    return 1 if counts["differs"] else 0


if __name__ == "__main__":
    sys.exit(main())
