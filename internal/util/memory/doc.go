// Package memory manages the tables of a large network: it asks the kernel for huge pages, and reuses large slices.
package memory
