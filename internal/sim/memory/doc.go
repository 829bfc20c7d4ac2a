// Package memory asks the kernel for huge pages, which reduce the TLB misses of a large simulation.
package memory
