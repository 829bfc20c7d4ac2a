package importer

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"fenmark.example/fenmark/internal/importer/matlab"
)

// Zero-based columns of the MATPOWER case format, version 2.
const (
	busNumber, busType, busPD, busQD, busGS, busBS, busVM, busBaseKV = 0, 1, 2, 3, 4, 5, 7, 9
	busVA, busVMin, branchShift                                      = 8, 12, 9
	genBus, genPG, genQG, genVG, genStatus                           = 0, 1, 2, 5, 7
	genPMax, genPMin                                                 = 8, 9
	branchFrom, branchTo, branchR, branchX, branchB                  = 0, 1, 2, 3, 4
	branchRateA, branchTap, branchStatus                             = 5, 8, 10
	dcLineStatus                                                     = 2

	voltageControlledBus, slackBus, isolatedBus = 2, 3, 4
)

// matpowerLibrary holds the results of MATPOWER's index functions, in their order.
var matpowerLibrary = matlab.Library{
	"idx_bus": parseConstants("PQ=1 PV REF NONE BUS_I=1 BUS_TYPE PD QD GS BS BUS_AREA VM VA BASE_KV ZONE VMAX VMIN LAM_P LAM_Q MU_VMAX MU_VMIN"),
	"idx_brch": parseConstants("F_BUS=1 T_BUS BR_R BR_X BR_B RATE_A RATE_B RATE_C TAP SHIFT BR_STATUS PF=14 QF PT QT MU_SF MU_ST " +
		"ANGMIN=12 ANGMAX MU_ANGMIN=20 MU_ANGMAX"),
	"idx_gen": parseConstants("GEN_BUS=1 PG QG QMAX QMIN VG MBASE GEN_STATUS PMAX PMIN MU_PMAX=22 MU_PMIN MU_QMAX MU_QMIN " +
		"PC1=11 PC2 QC1MIN QC1MAX QC2MIN QC2MAX RAMP_AGC RAMP_10 RAMP_30 RAMP_Q APF"),
	"idx_cost": parseConstants("PW_LINEAR=1 POLYNOMIAL MODEL=1 STARTUP SHUTDOWN NCOST COST"),
}

// parseConstants numbers names as a C enum does.
func parseConstants(list string) []matlab.Constant {
	var constants []matlab.Constant
	value := 0
	for entry := range strings.FieldsSeq(list) {
		name, number, hasNumber := strings.Cut(entry, "=")
		if value++; hasNumber {
			value, _ = strconv.Atoi(number)
		}
		constants = append(constants, matlab.Constant{Name: name, Value: float64(value)})
	}
	return constants
}

type matpowerReader struct {
	*circuit
	// fields holds the fields of the case struct that are not read yet, by lower-case name.
	fields map[string]matlab.Matrix
	// phaseCount converts the file's powers to three-phase totals.
	phaseCount float64
}

func (c *circuit) readMatpower(text string, perPhase *bool) {
	script, err := matlab.Evaluate(text, matpowerLibrary)
	if err != nil {
		c.problems.Addf("not valid as a MATPOWER case: %v", err)
		return
	}
	r := &matpowerReader{circuit: c, fields: map[string]matlab.Matrix{}, phaseCount: 1}
	structName := cmp.Or(cmp.Or(script.Outputs...), "mpc")
	for _, name := range slices.Sorted(maps.Keys(script.Variables)) {
		// A version 1 case returns plain variables instead of a struct.
		field, isField := strings.CutPrefix(name, structName+".")
		if isField || len(script.Outputs) > 1 && slices.Contains([]string{"baseMVA", "bus", "gen", "branch"}, name) {
			r.fields[strings.ToLower(field)] = script.Variables[name]
		}
	}
	base, buses := r.takeTable("baseMVA", 1), r.takeTable("bus", busBaseKV+1)
	generators, branches := r.takeTable("gen", genStatus+1), r.takeTable("branch", branchStatus+1)
	if len(base) > 0 && !(base[0][0] > 0) {
		c.problems.Addf("mpc.baseMVA is %g, expected a positive value", base[0][0])
	}
	if c.problems.Err() != nil {
		return
	}
	for links, index := r.fields["dcline"], 0; index < links.RowCount; index++ {
		if row := links.Row(index); len(row) > dcLineStatus && row[dcLineStatus] != 0 {
			c.problems.Addf("mpc.dcline row %d: a DC link is not supported; replace it with a load and a generator", index+1)
		}
	}
	delete(r.fields, "version")
	for _, name := range slices.Sorted(maps.Keys(r.fields)) {
		c.addNote("dropped: other fields of the case", name)
	}
	c.addNote("dropped: upper voltage limits, areas and short-term ratings")
	if perPhase == nil && isLineToNeutral(buses[0][busBaseKV]) || perPhase != nil && *perPhase {
		r.phaseCount = 3
		c.addNote("assumed: powers are per phase and voltages line to neutral, so they are multiplied by 3 and sqrt(3); override with --per-phase")
	}
	r.readBuses(buses)
	r.readGenerators(generators, buses)
	r.readBranches(branches, base[0][0]*r.phaseCount)
}

// takeTable returns the rows of a required field, of which columnCount columns are used.
func (r *matpowerReader) takeTable(name string, columnCount int) [][]float64 {
	table := r.fields[strings.ToLower(name)]
	delete(r.fields, strings.ToLower(name))
	if table.ColumnCount < columnCount || table.RowCount == 0 {
		r.problems.Addf("mpc.%s is missing or has %d columns, expected at least %d", name, table.ColumnCount, columnCount)
		return nil
	}
	rows := make([][]float64, table.RowCount)
	for index := range rows {
		rows[index] = table.Row(index)
		if column := slices.IndexFunc(rows[index][:columnCount], math.IsNaN); column >= 0 {
			r.problems.Addf("mpc.%s row %d, column %d is NaN", name, index+1, column+1)
		}
	}
	return rows
}

// isLineToNeutral recognizes a round line-to-line voltage divided by sqrt(3).
func isLineToNeutral(kv float64) bool {
	isRound := func(value, scale, tolerance float64) bool {
		return math.Abs(value-math.Round(value*scale)/scale) < tolerance
	}
	return !isRound(kv, 1000, 1e-9) && isRound(kv*math.Sqrt(3), 100, 2e-4)
}

func formatNumber(number float64) string { return strconv.FormatFloat(number, 'f', -1, 64) }

func (r *matpowerReader) convertPower(mw, mvar float64) complex128 {
	return complex(1000*r.phaseCount*mw, 1000*r.phaseCount*mvar)
}

func (r *matpowerReader) readBuses(rows [][]float64) {
	for index, row := range rows {
		r.addBus(bus{id: formatNumber(row[busNumber]), kv: row[busBaseKV] * math.Sqrt(r.phaseCount), inService: row[busType] != isolatedBus})
		if len(row) > busVMin {
			r.buses[index].minVoltagePU = row[busVMin]
		}
		r.addDemand(index, r.convertPower(row[busPD], row[busQD]))
		r.addShunt(index, r.convertPower(row[busGS], -row[busBS]))
	}
}

func isDispatchableLoad(row []float64) bool {
	return len(row) > genPMin && row[genPMin] < 0 && row[genPMax] == 0
}

func (r *matpowerReader) readGenerators(rows, buses [][]float64) {
	setpoints := map[int]float64{}
	for rowIndex, row := range rows {
		element := fmt.Sprintf("mpc.gen row %d", rowIndex+1)
		switch index, exists := r.findBus(element, formatNumber(row[genBus])); {
		case !exists || row[genStatus] <= 0:
			r.addNote("dropped: elements out of service", element)
		case buses[index][busType] == slackBus && !isDispatchableLoad(row):
			setpoints[index] = row[genVG]
		default:
			r.addGeneration(index, r.convertPower(row[genPG], row[genQG]))
			if buses[index][busType] == voltageControlledBus {
				r.addVoltageControl(index, row[genVG])
			}
		}
	}
	for index, row := range buses {
		// As in MATPOWER's bustypes, a slack bus without a generator in service is a load bus.
		if setpoint, hasGenerator := setpoints[index]; hasGenerator {
			r.slacks = append(r.slacks, slack{bus: index, voltagePU: cmp.Or(setpoint, row[busVM]), angleDegrees: row[busVA]})
		} else if row[busType] == slackBus {
			r.addNote("assumed: slack buses with no generator in service supply nothing", r.buses[index].id)
		}
	}
}

func (r *matpowerReader) readBranches(rows [][]float64, baseMVA float64) {
	for index, row := range rows {
		b := &branch{
			id: fmt.Sprintf("branch%d", index+1), inService: row[branchStatus] != 0, ratio: 1 / cmp.Or(row[branchTap], 1),
			impedance: complex(row[branchR]/baseMVA, row[branchX]/baseMVA), susceptance: row[branchB] * baseMVA,
			ratingKVA: 1000 * r.phaseCount * row[branchRateA], shiftDegrees: row[branchShift],
		}
		if math.IsInf(b.ratingKVA, 1) {
			b.ratingKVA = 0
		}
		isAdded := r.addBranch(b, formatNumber(row[branchFrom]), formatNumber(row[branchTo]))
		if isAdded && (b.ratio != 1 || r.buses[b.ends[0]].kv != r.buses[b.ends[1]].kv) {
			b.kind = transformerBranch
			if !b.inService { // Status 0 is the format's only way to write an open switch.
				b.inService, b.switches = true, [2]*fileSwitch{{id: b.id + "-from-switch"}, {id: b.id + "-to-switch"}}
			}
		}
	}
}
