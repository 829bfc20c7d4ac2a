package host

import "sync"

// effectGate guards every write and send of one boot. Once close returns, the
// boot has no further effect, even if its goroutine still waits for the disk.
type effectGate struct {
	mutex    sync.RWMutex // Effects share it, so that a hung write delays no send.
	isClosed bool
}

// runEffect calls effect, which must not wait for a sync, unless the gate is closed.
func (g *effectGate) runEffect(effect func() error) error {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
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
