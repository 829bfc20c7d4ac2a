package execute

import "fenmark.example/fenmark/internal/supervisor/execute/observe"

// Fence is observe.Fence.
type Fence = observe.Fence

// ReviewFence is observe.Observer.ReviewFence. It must follow Begin.
func (l *Leader) ReviewFence(fence Fence) { l.observer.ReviewFence(fence) }
