package state

import "fenmark.example/fenmark/internal/supervisor/state/statepb"

// UnfencedUntilMS is Switch.UnverifiedUntilMs while a cluster from before a takeover may command the switch.
// No log time reaches it, so no status and no inference ends that doubt.
const UnfencedUntilMS = 1 << 41

// IsUnfenced reports that an earlier cluster may move the switch of record at any time.
func IsUnfenced(record *statepb.Switch) bool { return record.UnverifiedUntilMs >= UnfencedUntilMS }

// MarkUnfenced makes IsUnfenced true.
func MarkUnfenced(record *statepb.Switch) {
	record.Unverified, record.UnverifiedUntilMs = true, UnfencedUntilMS
}
