package planted

// The deliberate defects in the proofs of package evidence.
const (
	// In the proof by balanced counts.
	LoneExitProves    Bug = "lone-exit-proves"
	EqualWindows      Bug = "equal-windows"
	LatestLossMatches Bug = "latest-loss-matches"
	OldOutageProves   Bug = "old-outage-proves"
	SilenceIsEvidence Bug = "silence-is-evidence"
	OuterFlagsProve   Bug = "outer-flags-prove"
	InnerTripIgnored  Bug = "inner-trip-ignored"
	UndirectedIsExit  Bug = "undirected-is-exit"
	LatchIgnored      Bug = "latch-ignored"
	NewCabinetProves  Bug = "new-cabinet-proves"
	// In the proofs by a sag, and by switches beyond the zone.
	MovedSwitchSensesSag   Bug = "moved-switch-senses-sag"
	FuseBeyondIgnored      Bug = "fuse-beyond-ignored"
	WitnessBeforeFuse      Bug = "witness-before-fuse"
	InheritedBalanceProves Bug = "inherited-balance-proves"
	SectionalizerProtects  Bug = "sectionalizer-protects"
	// In the proof by a lasting supply.
	ShortSupplyProves  Bug = "short-supply-proves"
	RemoteSupplyProves Bug = "remote-supply-proves"
	// In the proofs by a passed line test and by a repair report.
	ProofCoversLaterLoss Bug = "proof-covers-later-loss"
)
