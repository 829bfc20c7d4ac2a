package fieldlink

import "time"

// The range of `command_lifetime_s`.
const (
	DefaultCommandLifetime = 2 * time.Second
	MaxCommandLifetime     = 10 * time.Second
)

// GetStartTimeout returns the longest time from the controller timestamp in a command to the start of the
// mechanism: its lifetime, which is DefaultCommandLifetime plus extension, less an allowance for drift.
func GetStartTimeout(extension time.Duration) time.Duration {
	const allowanceDivisor = 40
	lifetime := DefaultCommandLifetime + extension
	return lifetime - lifetime/allowanceDivisor
}
