package term

// Thresholds overrides the sizes from which the leader takes the paths for a large load. A field that is 0 keeps its
// default. The fuzzer lowers them, since its networks are too small to reach the defaults.
type Thresholds struct {
	// MinPlansPerWave is the number of due plans from which workers check their closes.
	MinPlansPerWave int
	// VerifiesCloseChecks has the leader repeat each such check when it uses it, and panic if the results differ.
	VerifiesCloseChecks bool
}
