package term

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// CommandLifetimes holds by how much the `command_lifetime_s` of each substation exceeds the default. It may be nil.
type CommandLifetimes struct {
	// unlisted applies to the substations whose ids bySubstation lacks.
	unlisted, longest time.Duration
	bySubstation      map[string]time.Duration
}

// NewCommandLifetimes converts the settings of a configuration, in seconds. It returns nil if none exceeds the default.
func NewCommandLifetimes(defaultS float64, bySubstationS map[string]float64) *CommandLifetimes {
	convert := func(seconds float64) time.Duration {
		return max(0, time.Duration(seconds*1000)*time.Millisecond-fieldlink.DefaultCommandLifetime)
	}
	l := &CommandLifetimes{convert(defaultS), convert(defaultS), map[string]time.Duration{}}
	for id, seconds := range bySubstationS {
		l.bySubstation[id], l.longest = convert(seconds), max(l.longest, convert(seconds))
	}
	if l.longest == 0 {
		return nil
	}
	return l
}

func (l *CommandLifetimes) getExtension(substationID string) time.Duration {
	if l == nil {
		return 0
	}
	if extension, isListed := l.bySubstation[substationID]; isListed {
		return extension
	}
	return l.unlisted
}

// GetMaxLifetimeExtension returns the longest extension that any replica gives to the lifetime of a command.
func (s *Settings) GetMaxLifetimeExtension() time.Duration {
	if s.CommandLifetimes == nil {
		return s.loggedLifetimeExtension
	}
	return max(s.loggedLifetimeExtension, s.CommandLifetimes.longest)
}

// GetLifetimeExtension returns the extension that this leader gives to the lifetime of a command to sw.
func (t *Term) GetLifetimeExtension(sw grid.SwitchIndex) time.Duration {
	return t.Settings.CommandLifetimes.getExtension(t.Model.Substations[t.Model.Switches[sw].Substation].ID)
}

// NewCommand returns a command to sw for the next log entry. Its stamp is a cabinet time that precedes the proposal.
func (t *Term) NewCommand(sw grid.SwitchIndex) *statepb.Command {
	link := t.Links.Link(sw)
	return &statepb.Command{
		Epoch: t.Draft.Version, Cabinet: link.Status.Cabinet, Boot: link.Status.Boot,
		TimeMs:              uint64(link.GetClockBound(t.Now).Milliseconds()),
		LifetimeExtensionMs: uint32(t.GetLifetimeExtension(sw).Milliseconds()),
	}
}

// GetCloseDelay is the longest time from the release of any close, by any leader, until it is sensed.
func (t *Term) GetCloseDelay() time.Duration { return t.closeDelay }

// GetSettleDelay is the longest time from the release of a command to sw until a move that takes travelTime is sensed.
func (t *Term) GetSettleDelay(sw grid.SwitchIndex, travelTime time.Duration) time.Duration {
	return t.Settings.getSettleDelay(t.GetLifetimeExtension(sw), travelTime)
}

func (s *Settings) getSettleDelay(extension, travelTime time.Duration) time.Duration {
	return fieldlink.GetStartTimeout(extension) + travelTime + s.SenseTime + ExpiryMargin
}
