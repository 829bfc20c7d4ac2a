package state

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
)

// A keyFilter of this size falsely matches about 1 key in a million when it holds 100,000, and 1 in 55 when it holds a million.
const (
	keyFilterBytes     = 1 << 20
	keyFilterHashCount = 5
)

// keyFilter is a Bloom filter. It is nil while empty.
type keyFilter []byte

// listBits yields the byte index and the mask of each bit of key.
func (f keyFilter) listBits(key receiptKey) iter.Seq2[int, byte] {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %s%s", len(key.caller), key.caller, key.key))
	return func(yield func(int, byte) bool) {
		for i := range keyFilterHashCount {
			if bit := binary.BigEndian.Uint32(digest[4*i:]); !yield(int(bit/8)%len(f), 1<<(bit%8)) {
				return
			}
		}
	}
}

func (f *keyFilter) addKey(key receiptKey) {
	if len(*f) == 0 {
		*f = make(keyFilter, keyFilterBytes)
	}
	for index, mask := range f.listBits(key) {
		(*f)[index] |= mask
	}
}

// MayHaveExpiredReceipt holds for each write whose receipt is no longer kept, and rarely for another.
func (s *State) MayHaveExpiredReceipt(caller, idempotencyKey string) bool {
	if len(s.expiredKeys) == 0 {
		return false
	}
	for index, mask := range s.expiredKeys.listBits(receiptKey{caller, idempotencyKey}) {
		if s.expiredKeys[index]&mask == 0 {
			return false
		}
	}
	return true
}
