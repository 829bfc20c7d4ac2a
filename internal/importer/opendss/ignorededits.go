package opendss

import (
	"slices"
	"strings"

	"fenmark.example/fenmark/internal/importer/dss"
)

// OpenDSS caches each element's admittance when it builds its matrix, and accepts some later edits without updating
// that cache. Its solution then contradicts the script, so those edits are refused.

// cacheRuleByClass lists the properties that change an admittance: those that keep the cache, and those that clear it.
var cacheRuleByClass = map[string]struct{ keeping, clearing []string }{
	"line": {
		strings.Fields("b1 b0"),
		strings.Fields(`linecode length units phases r1 x1 r0 x0 c1 c0 rmatrix xmatrix cmatrix rg xg geometry spacing
			wires cncables tscables`),
	},
	"transformer": {
		strings.Fields("leadlag"),
		strings.Fields(`tap taps conn kv kva %r rneut xneut buses conns kvs kvas %loadloss %noloadloss %imag
			ppm_antifloat %rs xhl xht xlt x12 x13 x23 xscarray xfmrcode`),
	},
}

// followsBuild reports that OpenDSS builds its matrix, with v's object, between command and v.
func (v value) followsBuild(command int) bool {
	builds := v.circuit.script.MatrixBuilds
	index, _ := slices.BinarySearch(builds, max(command, v.object.Command))
	return index < len(builds) && builds[index] < v.Command
}

// refuseIgnoredEdits reports the edits of object that the last solution of OpenDSS leaves out.
func (c *circuit) refuseIgnoredEdits(object *dss.Object) {
	rule, hasRule := cacheRuleByClass[object.Class]
	if !hasRule || c.isReplay() {
		return
	}
	var ignored *value
	values, clearingCommand := c.listValues(object), object.Command
	for _, v := range values {
		if slices.Contains(rule.clearing, v.Name) {
			clearingCommand, ignored = v.Command, nil
		} else if slices.Contains(rule.keeping, v.Name) && v.followsBuild(clearingCommand) {
			ignored = new(v)
		}
	}
	if ignored == nil && object.Class == "line" {
		ignored = findIgnoredLayoutEdit(values)
	}
	if ignored != nil {
		ignored.reportProblem("is %.80q, which OpenDSS ignores after a Solve or CalcVoltageBases; set it before those",
			ignored.Value)
	}
}

// findIgnoredLayoutEdit returns the last edit of a line that misses the cached impedance of its geometry or spacing,
// or nil. Only a `geometry`, or another kind of impedance, clears that cache.
func findIgnoredLayoutEdit(values []value) (ignored *value) {
	var layout *value
	textByName := map[string]string{}
	for _, v := range values {
		switch v.Name {
		case "geometry", "spacing", "length", "units", "rho", "earthmodel", "wires", "cncables", "tscables":
			if v.Name == "geometry" || v.Name == "spacing" && (layout == nil || layout.Name != v.Name) {
				layout, ignored = new(v), nil
			} else if layout != nil && v.followsBuild(layout.Command) && !strings.EqualFold(textByName[v.Name], v.Value) {
				ignored = new(v)
			}
			textByName[v.Name] = v.Value
		case "linecode", "r1", "x1", "r0", "x0", "c1", "c0", "b1", "b0", "rmatrix", "xmatrix", "cmatrix", "switch":
			if v.Name != "switch" || v.parseBool() {
				layout, ignored = nil, nil
			}
		}
	}
	return ignored
}

// refuseLateEdit reports an edit of the shared object that follows v, its use, and that OpenDSS still applies.
// It copies a code and a rating at their use, but reads a geometry only when it builds its matrix, and a curve always.
func (v value) refuseLateEdit(object *dss.Object) {
	if object.Class == "linecode" || object.Class == "xfmrcode" || repeatsDefinition(object, v.Command) {
		return
	}
	for _, p := range slices.Backward(object.Properties) {
		edit := value{p, object, v.circuit}
		switch {
		case p.Command <= v.Command || v.circuit.hasLateEdit[object]:
			return
		case slices.Contains([]string{"normamps", "emergamps", "seasons", "ratings", "linetype"}, p.Name):
		case object.Class == "xycurve" || !edit.followsBuild(v.Command):
			v.circuit.hasLateEdit[object] = true
			edit.reportProblem("is set after %v uses it, which is not supported; set it before %v", v.object, v.Location)
		}
	}
}

// repeatsDefinition reports that the properties of object, up to command and after it, are whole copies of one
// definition. A library file that is included twice has that effect.
func repeatsDefinition(object *dss.Object, command int) bool {
	properties := object.Properties
	period := slices.IndexFunc(properties, func(p dss.Property) bool { return p.Command > command })
	if period <= 0 {
		return false
	}
	for remainder := len(properties); remainder > 0; { // The period divides both counts.
		period, remainder = remainder, period%remainder
	}
	return slices.EqualFunc(properties[period:], properties[:len(properties)-period], func(a, b dss.Property) bool {
		return a.Name == b.Name && strings.EqualFold(a.Value, b.Value)
	})
}
