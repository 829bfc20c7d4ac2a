package fieldnet

import (
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/util/udpbatch"
)

// A controller that was added after a backup keeps its grant when that backup is restored. Its key no longer
// speaks for any switch, so no mode or tag reaches it, and the model does not say which gateway it uses.

// SetGrantRevocation sets the message that ends a grant, or nil unless the cluster was restored and has a leader. The socket retains it.
func (s *Socket) SetGrantRevocation(message *fieldlink.Downlink) { s.grantRevocation.Store(message) }

// revokeReplacedGrant answers a datagram that the filter has dropped for dropReason, if its key is from before a restore.
func (s *Socket) revokeReplacedGrant(now time.Duration, l *lane, datagram receivedDatagram, dropReason string) {
	keys, message := s.replica.Manifest().FieldKeys, s.grantRevocation.Load()
	isUnknown := dropReason == fieldlink.NameError(fieldlink.ErrForged) || dropReason == fieldlink.NameError(fieldlink.ErrMisaddressed)
	if !isUnknown || message == nil || !l.replacedKeyChecks.takeToken(now) {
		return
	}
	if data := keys.SealForReplacedKey(fieldlink.ReplicaAddress(s.replica.Config.Index), datagram.data, message); data != nil {
		sender := udpbatch.NewSender(s.udp)
		sender.AddDatagram(datagram.packet.Source, data)
		sentCount, _ := sender.Flush()
		s.counters.Add("removed_controller_revoked", int64(sentCount))
	}
}
