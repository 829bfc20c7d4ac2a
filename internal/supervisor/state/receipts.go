package state

import (
	"slices"

	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

// maxSearchedReceipts bounds the time of FindLastReceipt, which runs on the event loop.
const maxSearchedReceipts = 1000

// FindLastReceipt returns the newest of the recent receipts for which matches holds, or nil.
// Only a write with an idempotency key leaves one.
func (s *State) FindLastReceipt(matches func(*statepb.Receipt) bool) *statepb.Receipt {
	for _, receipt := range slices.Backward(s.receipts[max(0, len(s.receipts)-maxSearchedReceipts):]) {
		if matches(receipt) {
			return receipt
		}
	}
	return nil
}
