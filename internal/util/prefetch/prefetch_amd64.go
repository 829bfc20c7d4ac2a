package prefetch

import "unsafe"

//go:noescape
func prefetchRange(start unsafe.Pointer, byteCount uintptr)
