// Package importer converts pandapower JSON files and MATPOWER cases to
// networks. A reader turns a file into a per-unit circuit, and one converter
// finds the circuit's sources, solves it, places its switches and emits the
// network. A network whose voltages differ from that solution is refused.
// Package opendss does the same for OpenDSS scripts, by phase.
package importer

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/importer/sharing"
	"fenmark.example/fenmark/internal/util/input"
)

// RemoteMode selects the switches that get a controller. Feeder breakers always do.
type RemoteMode int

// The remote modes.
const (
	// RemoteAll also adds a sectionalizer to each line that has no switch.
	RemoteAll RemoteMode = iota
	// RemoteFile selects the file's own switches and ties.
	RemoteFile
	// RemoteList selects Options.RemoteSwitches.
	RemoteList
)

// LineTestMode selects the switches that can test a line, which no imported format records.
type LineTestMode int

// The line test modes.
const (
	LineTestNone LineTestMode = iota
	// LineTestProtective selects breakers and reclosers.
	LineTestProtective
	LineTestAll
)

// Options control an import. The zero value is the default.
type Options struct {
	Remote RemoteMode
	// RemoteSwitches holds ids as an import with RemoteAll gives them.
	RemoteSwitches []string
	LineTest       LineTestMode
	// MinVoltagePU overrides the limit that the file gives.
	MinVoltagePU *float64
	// PerPhase says whether a MATPOWER case lists one phase's powers and
	// line-to-neutral voltages. If nil, the base voltages decide.
	PerPhase *bool
	// OpensLoops opens a branch in each loop instead of refusing a meshed file.
	OpensLoops bool
}

// Result is a valid network, and one line for each thing dropped or assumed.
type Result struct {
	Network *grid.Network
	Model   *grid.Model
	Notes   []string
}

// Import converts the contents of the file called name. The error is an *input.Error.
func Import(name string, data []byte, options Options) (*Result, error) {
	if format := DetectUnsupportedFormat(name, data); format != "" {
		return nil, input.Errorf(
			name,
			"this is %s, which cannot be imported; "+
				"expected pandapower JSON, a MATPOWER .m case or an OpenDSS .dss script",
			format,
		)
	}
	c := &circuit{problems: &input.Error{File: name}, busByID: map[string]int{}}
	text, err := input.DecodeText(name, data)
	if err != nil {
		return nil, err
	}
	if len(bytes.TrimSpace(text)) == 0 {
		return nil, input.Errorf(name, "file is empty")
	}
	convertFile := c.convertBalanced
	if IsOpenDSS(name, text) {
		convertFile = c.convertOpenDSS
	}
	network := convertFile(name, text, options)
	if err := c.problems.Err(); err != nil {
		return nil, err
	}
	network.Name = strings.TrimSuffix(filepath.Base(name), filepath.Ext(name))
	model := c.buildModel(network)
	if model == nil {
		return nil, c.problems
	}
	c.noteNormalExcesses(model)
	return &Result{Network: network, Model: model, Notes: c.formatNotes()}, nil
}

// convertBalanced converts a pandapower file or a MATPOWER case.
func (c *circuit) convertBalanced(name string, text []byte, options Options) (network *grid.Network) {
	if strings.EqualFold(filepath.Ext(name), ".json") || bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) {
		c.readPandapower(text)
	} else {
		c.readMatpower(string(text), options.PerPhase)
	}
	for _, runStage := range []func(){
		c.findSources,
		c.mergeParallelBranches,
		func() { c.traceSupply(options.OpensLoops) },
		c.removeNegativeStarImpedances,
		c.solveCircuit,
		c.divideCouplerRatings,
		func() { network = c.emitNetwork(options) },
		func() { c.checkNetwork(network) },
		func() { c.applyPhases(network) },
	} {
		if c.problems.Err() == nil {
			runStage()
		}
	}
	return network
}

// note is one kind of loss or assumption, with the elements that it affects.
type note struct {
	text     string
	elements []string
}

// addNote adds elements to the note with text.
func (c *circuit) addNote(text string, elements ...string) {
	index := slices.IndexFunc(c.notes, func(n note) bool { return n.text == text })
	if index < 0 {
		index, c.notes = len(c.notes), append(c.notes, note{text: text})
	}
	c.notes[index].elements = append(c.notes[index].elements, elements...)
}

func (c *circuit) formatNotes() []string {
	const maxListedElements = 8
	var lines []string
	for _, n := range c.notes {
		line := n.text
		if count := len(n.elements); count > maxListedElements && n.text != sharing.Note {
			line += fmt.Sprintf(
				": %s and %d more",
				strings.Join(n.elements[:maxListedElements], ", "),
				count-maxListedElements,
			)
		} else if count > 0 {
			line += ": " + strings.Join(n.elements, ", ")
		}
		lines = append(lines, line)
	}
	return lines
}
