package controller

import "fenmark.example/fenmark/internal/util/prefetch"

// PrefetchHeartbeat starts to load the memory outside the Controller itself that
// a heartbeat touches. It is optional, and changes no result.
func (c *Controller) PrefetchHeartbeat() {
	prefetch.LoadObject(c.durable.grant)
	prefetch.LoadSlice(c.output.Datagrams[:min(1, cap(c.output.Datagrams))])
}
