//go:build !linux

package memory

// ReserveHugePages has no effect outside Linux.
func ReserveHugePages(int) {}
