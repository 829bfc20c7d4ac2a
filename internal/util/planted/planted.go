// Package planted names deliberate defects that the randomized simulation must
// detect. They exist only in builds with the `planted` tag; in every other build
// IsActive is constant false and the compiler removes the defective branches.
package planted

// Bug identifies one deliberate defect.
type Bug string

// The deliberate defects.
const (
	NoFencing        Bug = "no-fencing"
	NoExpiry         Bug = "no-expiry"
	InDoubtAsOpen    Bug = "in-doubt-as-open"
	NoReservation    Bug = "no-reservation"
	ActBeforeCommit  Bug = "act-before-commit"
	NoFsync          Bug = "no-fsync"
	VoteOnEmptyDisk  Bug = "vote-on-empty-disk"
	EventDropped     Bug = "event-dropped"
	OrderGuessed     Bug = "order-guessed"
	GapIgnored       Bug = "gap-ignored"
	StaleRead        Bug = "stale-read"
	AckBeforeSecured Bug = "ack-before-secured"
	SilenceForgotten Bug = "silence-forgotten"
)
