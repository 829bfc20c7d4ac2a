package replica

import (
	"bytes"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/replication"
)

// routeThroughFollower, if set at link time, makes a leader with an impaired link keep
// leading and send through the best follower, which the controllers then answer.
var routeThroughFollower string

// fieldRoute is the follower through which the leader sends. Its endpoint is nil while the leader sends directly.
type fieldRoute struct {
	follower int
	endpoint *fieldlink.ReplicaEndpoint
}

func (c *fieldCheck) updateRoute(isImpaired bool, best int) {
	usable := c.relay.getReachableMask() &^ c.health.impairedLinks
	switch {
	case usable&(1<<c.config.Index) != 0:
		c.route = fieldRoute{}
	case isImpaired && (c.route.endpoint == nil || usable&(1<<c.route.follower) == 0):
		c.route = fieldRoute{best, fieldlink.NewReplicaEndpoint(fieldlink.ReplicaAddress(best), c.config.Keys)}
		c.supervisor.Counters["field_route_changed"]++
		c.supervisor.Leader.Contacts.ForgetSilence()
	}
}

func (g *gateway) sendThroughFollower(to fieldlink.Address, message *fieldlink.Downlink) {
	route := &g.fieldCheck.route
	g.output.Messages = append(g.output.Messages, replication.Message{To: route.follower, Data: append(route.endpoint.Seal(to, message).Data, kindDownlink)})
}

func (g *gateway) forwardDownlink(data []byte) {
	if _, to, ok := fieldlink.ParseHeader(data); ok {
		g.output.Datagrams, g.inputsPending = append(g.output.Datagrams, fieldlink.Datagram{To: to, Data: bytes.Clone(data)}), true
	}
}
