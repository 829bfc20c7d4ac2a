package importer

import (
	"fmt"
	"math"
	"strconv"

	"fenmark.example/fenmark/internal/grid"
)

// placeholderRatingA is above any real conductor; files use such values for "unlimited".
const placeholderRatingA = 20000

// emitter writes a traced circuit as a network.
type emitter struct {
	*circuit
	options Options
	network *grid.Network
	// isListed maps each id of Options.RemoteSwitches to whether a switch has it.
	isListed map[string]bool
}

func (c *circuit) emitNetwork(options Options) *grid.Network {
	e := &emitter{circuit: c, options: options, isListed: map[string]bool{}, network: &grid.Network{Format: grid.Format, MinVoltagePU: options.MinVoltagePU}}
	if options.MinVoltagePU == nil {
		e.emitVoltageLimit()
	}
	for _, id := range options.RemoteSwitches {
		e.isListed[id] = false
	}
	for _, s := range c.sources {
		e.emitSource(s)
	}
	for index := range c.buses {
		e.emitBus(index)
	}
	for _, b := range c.branches {
		e.emitBranch(b)
	}
	c.checkRemoteList(options, e.isListed)
	c.addNote("assumed: feeders have no rating of their own, and every bus has priority 1 and 0 customers")
	c.noteLineTests(options)
	return e.network
}

const noLineTestNote = "assumed: no switch can test a line; select those that can with --line-test"

var defaultVoltageNote = fmt.Sprintf(
	"assumed: min_voltage_pu is %g, since the file has no limit; set it with --min-voltage", grid.DefaultMinVoltagePU)

// emitVoltageLimit selects the highest of the limits of the buses on feeders, since a network has only one.
func (e *emitter) emitVoltageLimit() {
	lowest, highest := math.Inf(1), 0.0
	for index, b := range e.buses {
		switch {
		case b.source == nil || e.isSourceBus(index) || !(b.minVoltagePU > 0):
		case b.setpointPU != 0 && b.minVoltagePU >= min(b.setpointPU, 1):
			e.addNote("dropped: lower voltage limits that only hold a generator near its setpoint, at buses", fmt.Sprintf("%s (%g pu)", b.id, b.minVoltagePU))
		default:
			lowest, highest = min(lowest, b.minVoltagePU), max(highest, b.minVoltagePU)
		}
	}
	if highest == 0 {
		e.addNote(defaultVoltageNote)
		return
	}
	if e.network.MinVoltagePU = &highest; lowest < highest {
		e.addNote(fmt.Sprintf("assumed: min_voltage_pu is %g, the highest of the file's limits, which start at %g; override with --min-voltage", highest, lowest))
	}
}

// roundSignificant removes the noise of unit conversions.
func roundSignificant(value float64) float64 {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value, 'g', 10, 64), 64)
	return rounded + 0 // turns -0 into 0
}

func (e *emitter) emitSource(s *source) {
	kv := e.buses[s.bus].kv
	if s.ratingKVA == 0 {
		e.addNote("assumed: sources without a rating are unlimited", s.id)
	}
	e.network.Sources = append(e.network.Sources, grid.SourceRecord{
		ID: s.id, Bus: e.buses[s.bus].id, KV: roundSignificant(kv), VoltagePU: roundSignificant(s.voltagePU),
		RatingKVA: roundSignificant(s.ratingKVA), NoLoadKW: roundSignificant(s.noLoadKW),
		ROhm: roundSignificant(real(s.impedance) * kv * kv), XOhm: roundSignificant(imag(s.impedance) * kv * kv),
	})
}

func (e *emitter) emitBus(index int) {
	b := &e.buses[index]
	if b.source == nil {
		label := b.id
		if b.load != 0 || b.generation != 0 {
			label += fmt.Sprintf(" (%.1f kW of load, %.1f kW of generation)", real(b.load), real(b.generation))
		}
		if b.isUpstream {
			e.addNote("assumed: buses above the substation transformers keep their normal power, and are part of each source's voltage and impedance", label)
		} else if b.inService && !b.isFused {
			e.addNote("dropped: buses that no source supplies in the normal state", label)
		}
		return
	}
	load := b.load
	if b.capacitorKVAR > 0 && e.isSourceBus(index) {
		load -= complex(0, b.capacitorKVAR*b.voltagePU*b.voltagePU)
		e.addNote(voltageDependenceNote, b.id)
	}
	record := e.makeBusRecord(b.id, index)
	record.KW, record.KVAR = roundSignificant(real(load)), roundSignificant(imag(load))
	record.GenKW, record.GenKVAR = roundSignificant(real(b.generation)), roundSignificant(imag(b.generation))
	e.network.Buses = append(e.network.Buses, record)
	if b.capacitorKVAR > 0 && !e.isSourceBus(index) {
		id := b.id + "-capacitor"
		e.addNote("assumed: each capacitor is the charging of an added line without impedance, at buses", b.id)
		e.network.Buses = append(e.network.Buses, e.makeBusRecord(id, index))
		e.network.Lines = append(e.network.Lines, grid.LineRecord{
			ID: id, From: b.id, To: id, BMicroS: roundSignificant(1000 * b.capacitorKVAR / math.Pow(e.getSourceKV(index), 2)),
		})
	}
}

// makeBusRecord returns a bus without load, at the position of buses[index].
func (e *emitter) makeBusRecord(id string, index int) grid.BusRecord {
	record := grid.BusRecord{ID: id}
	if position := e.buses[index].position; position != nil {
		record.X, record.Y = new(roundSignificant(position[0])), new(roundSignificant(position[1]))
	}
	return record
}

func (e *emitter) isSourceBus(index int) bool { return e.buses[index].source.bus == index }

// getSourceKV returns the voltage to which everything at this bus is referred.
func (e *emitter) getSourceKV(index int) float64 { return e.buses[e.buses[index].source.bus].kv }

// isBelowFeeder reports whether a transformer on the feeder steps down to this bus.
func (e *emitter) isBelowFeeder(index int) bool {
	return e.buses[index].kv <= maxLowVoltageKV && e.getSourceKV(index) > maxLowVoltageKV
}

func (e *emitter) emitBranch(b *branch) {
	from, to := &e.buses[b.ends[0]], &e.buses[b.ends[1]]
	isSecondary := from.source != nil && to.source != nil &&
		(b.kind == transformerBranch || e.isBelowFeeder(b.ends[0]) || e.isBelowFeeder(b.ends[1]))
	switch {
	case e.isUpstreamBranch(b) && !b.isClosed():
		e.addNote("dropped: branches above the sources that are open or out of service", b.id)
	case e.isUpstreamBranch(b) || from == to && b.kind == couplerBranch:
	case from.source == nil || to.source == nil:
		e.addNote("dropped: branches to buses that were dropped", b.id)
	case from == to:
		e.addNote("dropped: branches with both ends on one bus", b.id)
	case e.getSourceKV(b.ends[0]) != e.getSourceKV(b.ends[1]):
		e.addNote("dropped: ties between sources of different voltages", b.id)
	case isSecondary && !b.isClosed():
		e.addNote("dropped: open transformers and open low-voltage branches", b.id)
	case b.kind == couplerBranch && !isSecondary && b.impedance == 0:
		s := b.switches[0]
		e.emitSwitch(placement{device: s, isOpen: !b.isClosed(), isInFile: true}, b.ends[0], to.id, e.isSourceBus(b.ends[1]))
	default:
		e.emitLine(b, e.placeSwitches(b, isSecondary))
	}
}

// emitLine puts an added bus between the line and each of its switches.
func (e *emitter) emitLine(b *branch, placements [2]placement) {
	kv := e.getSourceKV(b.ends[0])
	record := grid.LineRecord{
		ID: b.id, ROhm: roundSignificant(real(b.impedance) * kv * kv), XOhm: roundSignificant(imag(b.impedance) * kv * kv),
		BMicroS: roundSignificant(1e6 * b.susceptance / (kv * kv)), RatingA: roundSignificant(b.ratingKVA / (math.Sqrt(3) * kv)),
	}
	if b.kind != couplerBranch && (record.RatingA == 0 || record.RatingA >= placeholderRatingA) {
		record.RatingA = 0
		e.addNote("assumed: lines with no rating or a placeholder (20 kA or more) are unlimited", b.id)
	}
	if b.kind == transformerBranch {
		e.addNote("assumed: transformers on feeders are lines, all below them is referred to the source's kV, and their no-load loss counts at the source", b.id)
		if ratio := roundSignificant(b.ratio); ratio != 1 {
			record.Ratio = ratio
		}
	}
	isDeadInFile := !b.inService || b.switches[0] != nil && !b.switches[0].isClosed && b.switches[1] != nil && !b.switches[1].isClosed
	if isDeadInFile && record.BMicroS != 0 {
		record.BMicroS = 0
		e.addNote("dropped: the charging of ties that are dead in the file", b.id)
	}
	for side, terminal := range []*string{&record.From, &record.To} {
		*terminal = e.buses[b.ends[side]].id
		if placements[side].device != nil {
			*terminal = b.id + sideSuffixes[side]
			e.network.Buses = append(e.network.Buses, e.makeBusRecord(*terminal, b.ends[side]))
			e.emitSwitch(placements[side], b.ends[side], *terminal, false)
		}
	}
	e.network.Lines = append(e.network.Lines, record)
}
