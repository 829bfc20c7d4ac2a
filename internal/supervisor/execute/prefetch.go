package execute

import (
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/prefetch"
)

// prefetchSwitch starts to load what ingestStatus reads for an unchanged status of sw.
func (l *Leader) prefetchSwitch(sw grid.SwitchIndex) {
	prefetch.LoadObject(&l.contacts[sw])
	prefetch.LoadObject(l.draft.Switch(sw))
	for _, segment := range l.model.Switches[sw].Segments {
		prefetch.LoadObject(&l.model.Segments[segment].Feeder)
		l.draft.PrefetchSegment(segment)
	}
	if feeder := l.model.Switches[sw].Feeder; feeder != grid.None {
		prefetch.LoadObject(&l.draft.Feeder(feeder).GrantVersion)
		prefetch.LoadObject(&l.Committed.Feeder(feeder).GrantVersion)
	}
}
