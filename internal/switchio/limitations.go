package switchio

import "strings"

// Limitations has a bit for each way in which a device differs from the network format's default switch, and
// on which safety depends. A device that reports none is taken to be as the model says.
type Limitations uint8

// The limitations. A device with LacksIndicator has LacksDirection too.
const (
	LacksDirection Limitations = 1 << iota
	LacksIndicator
	LatchesFlags
	CompletesMoves // it has a start interlock
	Trips
	Recloses

	// LimitationBits is the number of limitations.
	LimitationBits = iota
)

// HidesReclosing is no device's report. It marks one that shows no reclosing, although the model gives it some.
const HidesReclosing Limitations = 1 << LimitationBits

var limitationFields = [LimitationBits]string{
	`"indicator": "undirected"`, `"indicator": "none"`, `"latched_flags": true`, `"interlock": "start"`,
	`"kind": "recloser"`, `"reclose_s"`,
}

// If returns l if condition holds, and otherwise no limitation.
func (l Limitations) If(condition bool) Limitations {
	if condition {
		return l
	}
	return 0
}

// DescribeMismatch tells what the model or the point map of the named switches lacks, if l is undeclared.
func (l Limitations) DescribeMismatch(switchNames string) string {
	if l&HidesReclosing != 0 {
		return `point map lacks the inputs of reclosing for ` + switchNames + `, where the model has "reclose_s"`
	}
	return "model lacks " + l.String() + " for " + switchNames
}

// String lists the fields of a network file that declare l.
func (l Limitations) String() string {
	l &^= LacksDirection.If(l&LacksIndicator != 0)
	var fields []string
	for bit, field := range limitationFields {
		if l&(1<<bit) != 0 {
			fields = append(fields, field)
		}
	}
	return strings.Join(fields, ", ")
}
