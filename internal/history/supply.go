package history

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/report"
	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/wording"
)

const restoredPrefix = "has supply again after "

// isCorrection reports a restoration that adds a whole outage, with no earlier event of its loss. One that only has a
// stated or a late end has RestoredUnixMs too.
func isCorrection(restored *fenmarkv1.Event) bool {
	return restored.RestoredUnixMs != 0 && !strings.HasPrefix(restored.Text, restored.Element+" "+restoredPrefix)
}

// addSupplyEvent adds the event "SEGMENT predicate (N customers)".
func (d *derivation) addSupplyEvent(kind fenmarkv1.Event_Kind, index grid.SegmentIndex, incident uint64, predicate string) *fenmarkv1.Event {
	at, segment := d.locateSegment(index), &d.model.Segments[index]
	at.incident = incident
	event := d.addEvent(kind, at, "%s %s (%s)", at.element, predicate, wording.FormatQuantity(segment.Customers, "customer"))
	event.Customers, event.Kw = int32(segment.Customers), segment.KW
	return event
}

// addOutageEnd adds an event that describes the outage of the dead segment's record up to the entry.
func (d *derivation) addOutageEnd(kind fenmarkv1.Event_Kind, dead *statepb.Segment, predicate string) *fenmarkv1.Event {
	event := d.addSupplyEvent(kind, grid.SegmentIndex(dead.Index), state.GetIncident(dead), predicate)
	event.DeadSinceUnixMs, event.HeldFault = state.GetOutageStartMS(dead), state.HasHeldFault(dead)
	return event
}

func (d *derivation) compareSupply(previous, record *statepb.Segment) {
	switch {
	case record.Dead == previous.Dead:
	case record.Dead:
		// A later record of the entry has the origin, which tells a transfer from an incident.
		index := grid.SegmentIndex(record.Index)
		d.addSupplyEvent(fenmarkv1.Event_KIND_SUPPLY_LOST, index, d.getIncident(index), "lost supply")
	default:
		startMS, statedMS := state.GetOutageStartMS(previous), d.statedEnds[record.Index]
		duration := formatSeconds(max(cmp.Or(statedMS, d.entry.WallMs)-startMS, 0))
		d.addOutageEnd(fenmarkv1.Event_KIND_SUPPLY_RESTORED, previous, restoredPrefix+duration).RestoredUnixMs = statedMS
	}
}

// compareIncident adds an event to both timelines if an outage that an earlier entry began moves to another incident.
func (d *derivation) compareIncident(previous, record *statepb.Segment) {
	index, earlier, later := grid.SegmentIndex(record.Index), state.GetIncident(previous), state.GetIncident(record)
	if before := d.before.Segment(index); !before.Dead || !previous.Dead || !record.Dead ||
		earlier == later || earlier == 0 {
		return
	}
	if later == 0 { // Its loss was reported before the open that caused it.
		d.addSupplyEvent(fenmarkv1.Event_KIND_CONDITION, index, earlier, "is out for a transfer, which is no incident")
		return
	}
	d.addSupplyEvent(fenmarkv1.Event_KIND_CONDITION, index, earlier, fmt.Sprint("now belongs to incident ", later))
	d.addSupplyEvent(fenmarkv1.Event_KIND_CONDITION, index, later,
		fmt.Sprint("has no supply, first listed under incident ", earlier))
}

// addCorrections adds the first of corrections that follow recordCount segment records, and returns the others.
func (d *derivation) addCorrections(corrections []*statepb.OutageCorrection, recordCount int) []*statepb.OutageCorrection {
	for ; len(corrections) > 0 && int(corrections[0].RecordCount) <= recordCount; corrections = corrections[1:] {
		correction, index := corrections[0], grid.SegmentIndex(corrections[0].Segment)
		if correction.Refutes {
			d.addSupplyEvent(fenmarkv1.Event_KIND_OUTAGE_REFUTED, index, d.locateSegment(index).incident, "did not have its last outage as listed, by its controllers' records")
			continue
		}
		evidence := "its controllers' records"
		if d.before.GetLateralIncident(correction.Incident) != nil {
			evidence = "the crew's report"
		}
		text := fmt.Sprintf("had no supply for %s until %s ago, by %s",
			formatSeconds(correction.EndWallMs-correction.StartWallMs),
			formatSeconds(d.entry.WallMs-correction.EndWallMs), evidence)
		event := d.addSupplyEvent(fenmarkv1.Event_KIND_SUPPLY_RESTORED, index, correction.Incident, text)
		event.DeadSinceUnixMs, event.RestoredUnixMs = correction.StartWallMs, correction.EndWallMs
		event.HeldFault = state.HasHeldFault(d.before.Segment(index))
	}
	return corrections
}

func formatSeconds(milliseconds int64) string {
	return strconv.FormatFloat(float64(milliseconds)/1000, 'f', 1, 64) + " s"
}

// listOpenOutages describes the outage of each dead segment so far.
func listOpenOutages(current *state.State) []*fenmarkv1.Event {
	d := newDerivation(current, 0, &statepb.Entry{})
	for _, record := range listDeadRecords(current) {
		d.addOutageEnd(fenmarkv1.Event_KIND_UNSPECIFIED, record, "has no supply")
	}
	return d.events
}

// deriveModelEvents returns the events of the entry that replaces the state before with after, which has a new model.
func deriveModelEvents(before, after *state.State, version uint64, entry *statepb.Entry) []*fenmarkv1.Event {
	d, servedCount := newDerivation(before, version, &statepb.Entry{WallMs: entry.WallMs}), report.CountCustomers(before.Model)
	for _, receipt := range entry.Receipts {
		if receipt.Version == version {
			d.compareReceipt(receipt).EarlierCustomersServed = new(int64(servedCount))
		}
	}
	isSame := func(a, b *fenmarkv1.Event) bool { return proto.Equal(a, b) }
	if servedCount == report.CountCustomers(after.Model) && slices.EqualFunc(listOpenOutages(before), listOpenOutages(after), isSame) {
		return d.events
	}
	for _, record := range listDeadRecords(before) {
		index := grid.SegmentIndex(record.Index)
		successor, predicate := findDeadSuccessor(before.Model, after, index), "still has no supply at the change of the model"
		if successor == "" {
			predicate = "was removed from the model while it had no supply"
		}
		d.addOutageEnd(fenmarkv1.Event_KIND_OUTAGE_REVISED, record, predicate).Successor = successor
	}
	return d.events
}

// findDeadSuccessor returns the id of a dead segment of after that has a bus of segment, or "".
func findDeadSuccessor(model *grid.Model, after *state.State, segment grid.SegmentIndex) string {
	for _, bus := range model.Segments[segment].Buses {
		if next, exists := after.Model.BusByID[model.Buses[bus].ID]; exists &&
			after.LacksVoltage(after.Model.Buses[next].Segment) {
			return after.Model.SegmentID(after.Model.Buses[next].Segment)
		}
	}
	return ""
}
