package position

// Set is the set of positions that a switch may have.
type Set uint8

// The sets.
const (
	Open Set = 1 << iota
	Closed
	Unknown = Open | Closed
)
