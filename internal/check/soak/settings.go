package soak

import (
	"cmp"
	"maps"
	"slices"
)

// checkSettings checks that each answer to GetSettings is the result of the writes up to its version. With
// checkVersions, that makes the order of versions a linearization of all modes and stops of closing.
func (r *Report) checkSettings(writes, calls []*Call) {
	byScope := map[Scope][]*Call{}
	for _, write := range writes {
		if write.Setting.Value != "" {
			byScope[write.Setting.Scope] = append(byScope[write.Setting.Scope], write)
		}
		if write.Outcome == Accepted && write.Method == SetMode {
			r.ModeChanges++
		} else if write.Outcome == Accepted && write.Setting.Value == valueStopped {
			r.ClosingStops++
		}
	}
	for _, read := range calls {
		if read.Method != GetSettings || read.Outcome != Accepted {
			continue
		}
		r.SettingsReads++
		actual := map[Scope]string{}
		for _, setting := range read.Settings {
			actual[setting.Scope] = setting.Value
		}
		for _, scope := range slices.AppendSeq(slices.Collect(maps.Keys(actual)), maps.Keys(byScope)) {
			if value, expected := cmp.Or(actual[scope], valueAutomatic), listPossibleValues(byScope[scope], read); !slices.Contains(expected, value) {
				r.addViolation(SettingsWrong, read.Returned, "replica %d shows %+v as %q at version %d, expected one of %q",
					read.Replica, scope, value, read.Version, expected)
				break
			}
		}
	}
}

// listPossibleValues returns what read may show after writes of one setting. Writes that
// share a version have no known order, and one with an unknown outcome may be the latest.
func listPossibleValues(writes []*Call, read *Call) (values []string) {
	latestVersion, latestValues := uint64(0), []string{valueAutomatic}
	for _, write := range writes {
		switch {
		case write.Sent > read.Returned, write.Version > read.Version:
		case write.Outcome == Unknown:
			values = append(values, write.Setting.Value)
		case write.Version > latestVersion:
			latestVersion, latestValues = write.Version, append(latestValues[:0], write.Setting.Value)
		case write.Version == latestVersion:
			latestValues = append(latestValues, write.Setting.Value)
		}
	}
	return append(values, latestValues...)
}
