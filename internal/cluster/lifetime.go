package cluster

import (
	"cmp"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
)

// GetCommandLifetime returns the lifetime of a command to a switch of the substation with substationID.
func (s *Settings) GetCommandLifetime(substationID string) time.Duration {
	seconds := cmp.Or(s.SubstationCommandLifetimeS[substationID], s.CommandLifetimeS)
	return max(fieldlink.DefaultCommandLifetime, time.Duration(seconds*float64(time.Second)))
}
