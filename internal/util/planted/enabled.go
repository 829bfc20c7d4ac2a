//go:build planted

package planted

var active Bug

// Activate enables bug and disables any other. Call it only while no simulation runs.
func Activate(bug Bug) { active = bug }

// IsActive reports whether bug is enabled.
func IsActive(bug Bug) bool { return active == bug }
