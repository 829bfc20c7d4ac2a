package virtual

import (
	"crypto/sha256"
	"fmt"

	"fenmark.example/fenmark/internal/fieldlink"
)

// digestStatus adds a datagram for a replica, and its time of arrival, to Result.StatusDigest.
func (s *simulation) digestStatus(data []byte) {
	if _, to, _ := fieldlink.ParseHeader(data); to.IsReplica() {
		s.statusDigest = sha256.Sum256(fmt.Appendf(nil, "%x %d %x", s.statusDigest, s.now, data))
	}
}
