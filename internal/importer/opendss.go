package importer

import (
	"cmp"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/importer/opendss"
)

const allRemoteNote = "assumed: every switch but a fuse has a controller; --devices sets each one"

var openDSSPattern = regexp.MustCompile(`(?im)^\s*new\s+"?(object\s*=\s*)?circuit\.`)

// IsOpenDSS reports whether the file called name is an OpenDSS script.
func IsOpenDSS(name string, text []byte) bool {
	return strings.EqualFold(filepath.Ext(name), ".dss") ||
		openDSSPattern.Match(text[:min(len(text), inspectedByteCount)])
}

// convertOpenDSS returns nil after a problem. It adds no switch but the feeders' breakers.
func (c *circuit) convertOpenDSS(path string, text []byte, options Options) *grid.Network {
	network := opendss.Convert(path, text, c.problems, c.addNote)
	if c.problems.Err() != nil {
		return nil
	}
	if network.MinVoltagePU = cmp.Or(options.MinVoltagePU, network.MinVoltagePU); network.MinVoltagePU == nil {
		c.addNote(defaultVoltageNote)
	}
	if options.Remote != RemoteList {
		c.addNote(allRemoteNote)
	}
	c.noteLineTests(options)
	isFound := map[string]bool{}
	for index := range network.Switches {
		s := &network.Switches[index]
		isFound[s.ID] = true
		isFeederBreaker := slices.ContainsFunc(
			network.Feeders,
			func(f grid.FeederRecord) bool { return f.Breaker == s.ID },
		)
		if options.Remote == RemoteList && !isFeederBreaker && s.Kind != grid.Fuse.String() {
			if s.Remote = new(false); slices.Contains(options.RemoteSwitches, s.ID) {
				s.Remote = nil
			} else if s.RecloseS != nil {
				s.RecloseS, s.ResetS = nil, 0
				c.addNote("dropped: the reclosing of switches with no controller", s.ID)
			}
		}
		options.applyLineTest(s)
	}
	c.checkRemoteList(options, isFound)
	return network
}
