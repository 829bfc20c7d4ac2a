package host

import "sync"

// effectGate guards every write and send of one boot. Once close returns, the
// boot has no further effect, even if its goroutine still waits for the disk.
type effectGate struct {
	mutex    sync.Mutex
	isClosed bool
}

// runEffect calls effect, which must not wait for a sync, unless the gate is closed.
func (g *effectGate) runEffect(effect func() error) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isClosed {
		return nil
	}
	return effect()
}

func (g *effectGate) close() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isClosed = true
}
