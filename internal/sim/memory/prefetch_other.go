//go:build !amd64

package memory

import "unsafe"

func prefetchRange(unsafe.Pointer, uintptr) {}
