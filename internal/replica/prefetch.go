package replica

import (
	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/prefetch"
)

// PrefetchSender starts to load the state that HandleDatagram will need for data.
// It is optional, and changes no result.
func (r *Replica) PrefetchSender(data []byte) {
	if from, _, ok := fieldlink.ParseHeader(data); ok {
		r.gateway.endpoint.PrefetchKey(from)
		r.prefetchSwitch(from.Index())
	}
}

// prefetchSwitch starts to load what takeStatus reads.
func (r *Replica) prefetchSwitch(address int) {
	if sw := r.Model().FindSwitchAt(address); sw != grid.None {
		prefetch.LoadObject(&r.Model().Switches[sw])
		prefetch.LoadObject(r.supervisor.Links.Link(sw))
	}
}
