//go:build !amd64

package prefetch

import "unsafe"

func prefetchRange(unsafe.Pointer, uintptr) {}
