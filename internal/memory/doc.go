// Package memory asks the kernel for huge pages, which reduce the TLB misses that a large network causes.
package memory
