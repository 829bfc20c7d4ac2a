package replica

import (
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/util/prefetch"
)

// PrefetchSender starts to load the state that HandleDatagram will need for data.
// It is optional, and changes no result.
func (r *Replica) PrefetchSender(data []byte) {
	if from, _, ok := fieldlink.ParseHeader(data); ok {
		r.gateway.endpoint.PrefetchKey(from)
		if sw := r.Model().FindSwitchAt(from.Index()); sw != grid.None {
			r.prefetchSwitch(sw)
		}
	}
}

// prefetchSwitch starts to load what takeReport reads.
func (r *Replica) prefetchSwitch(sw grid.SwitchIndex) {
	prefetch.LoadObject(&r.Model().Switches[sw])
	prefetch.LoadObject(r.supervisor.Links.Link(sw))
	if leader := r.supervisor.Leader; leader != nil {
		leader.Contacts.PrefetchContact(sw)
	}
}
