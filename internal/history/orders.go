package history

import (
	"fmt"
	"strings"
	"time"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
	"fenmark.example/fenmark/internal/util/enumname"
)

// workArguments has the fields of the writes that declare or report a crew's work.
type workArguments struct {
	Steps, Positions []struct{ Switch, Position string }
	Buses            []string
	Finding, Extent  string
	OccurredUnixMS   int64 `json:"occurred_unix_ms,string"`
}

// locateOrder files the write of receipt under the first element of its order.
func (d *derivation) locateOrder(arguments writeArguments) (at location, isOrder bool) {
	if order := d.before.GetOrder(arguments.ID); len(order.GetSegments()) > 0 {
		return d.locateSegment(grid.SegmentIndex(order.Segments[0])), true
	}
	if len(arguments.Steps) > 0 {
		return d.locateSwitch(d.model.SwitchByID[arguments.Steps[0].Switch]), true
	}
	if len(arguments.Buses) > 0 {
		return d.locateSegment(d.model.GetSegmentOfBus(arguments.Buses[0])), true
	}
	return location{}, false
}

// describeOrderWrite is describeWrite for the writes of orders. It returns "" for any other.
func describeOrderWrite(receipt *statepb.Receipt, arguments writeArguments) string {
	var details []string
	var text string
	switch receipt.Action {
	case "OpenOrder":
		text = fmt.Sprint("opened switching order ", receipt.Id)
		for _, step := range arguments.Steps {
			details = append(details, positionVerbs[step.Position]+" "+step.Switch)
		}
		for _, bus := range arguments.Buses {
			details = append(details, "the zone of "+bus)
		}
	case "CompleteOrder":
		text = fmt.Sprint("completed switching order ", arguments.ID)
		for _, final := range arguments.Positions {
			details = append(details, final.Switch+" left "+enumname.FormatKeyword(final.Position))
		}
	case "CancelOrder":
		text = fmt.Sprint("cancelled switching order ", arguments.ID)
	}
	if len(details) > 0 {
		text += " (" + strings.Join(details, ", ") + ")"
	}
	return text
}

var workClauses = map[string]string{
	"FINDING_FOUND": "; the crew found a fault", "FINDING_NOTHING_FOUND": "; the crew found no fault",
	"EXTENT_TO_FUSES": "; it covers the zone up to its fuses", "EXTENT_ZONE": "; it covers the zone with its laterals",
}

// describeWork returns the clauses that say what a crew found, and when.
func (a workArguments) describeWork() string {
	text := workClauses[a.Finding] + workClauses[a.Extent]
	if a.OccurredUnixMS != 0 {
		text += "; the work was done at " + time.UnixMilli(a.OccurredUnixMS).UTC().Format(time.RFC3339)
	}
	return text
}
