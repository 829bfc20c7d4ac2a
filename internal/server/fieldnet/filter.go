package fieldnet

import (
	"slices"
	"sync/atomic"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/prefetch"
)

// A controller may send burstSize datagrams at once and 50 a second after that.
// A healthy one sends about 10 for an event.
const (
	burstSize        = 100
	datagramInterval = 20 * time.Millisecond
)

// bucket is a token bucket, stored as the time at which it is full again.
type bucket time.Duration

func (b *bucket) takeToken(now time.Duration) bool {
	fullAt := max(time.Duration(*b), now) + datagramInterval
	if fullAt-now > burstSize*datagramInterval {
		return false
	}
	*b = bucket(fullAt)
	return true
}

// senderState rate-limits one controller. Statuses that are not its newest have
// their own bucket, so that replayed ones cannot crowd out new ones.
type senderState struct {
	timeMS          uint32
	newer, repeated bucket
	// generation is the newest key generation used. Other goroutines read it.
	generation atomic.Uint32
}

// filter decides what happens to each incoming datagram. It authenticates
// first, so a forgery never spends the tokens of the controller that it names.
type filter struct {
	endpoint *fieldlink.ReplicaEndpoint
	senders  atomic.Pointer[[]*senderState] // by address
}

func newFilter(replicaIndex int, keys *fieldlink.Keyring, switchCount int) *filter {
	f := &filter{endpoint: fieldlink.NewReplicaEndpoint(fieldlink.ReplicaAddress(replicaIndex), keys)}
	f.endpoint.ReserveLinks(switchCount)
	f.senders.Store(new([]*senderState))
	f.growSenders(switchCount)
	return f
}

// growSenders accepts the addresses below count. It may run concurrently with classify.
func (f *filter) growSenders(count int) {
	senders := slices.Clone(*f.senders.Load())
	added := make([]senderState, max(0, count-len(senders)))
	for i := range added {
		senders = append(senders, &added[i])
	}
	f.senders.Store(&senders)
}

// classifyDatagram returns the datagram's report and priority, or the reason to drop it.
func (f *filter) classifyDatagram(now time.Duration, data []byte) (report fieldlink.BatchedReport, urgent bool, dropReason string) {
	senders := *f.senders.Load()
	if from, _, ok := fieldlink.ParseHeader(data); ok && !from.IsReplica() && from.Index() >= len(senders) {
		return report, false, fieldlink.NameError(fieldlink.ErrMisaddressed)
	}
	report, err := f.endpoint.OpenReport(data)
	if err != nil {
		return report, false, fieldlink.NameError(err)
	}
	flags, timeMS, ok := fieldlink.PeekReport(report.Payload)
	if !ok {
		return report, false, fieldlink.NameError(fieldlink.ErrMalformed)
	}
	sender := senders[report.SenderIndex]
	if report.Generation > sender.generation.Load() {
		sender.generation.Store(report.Generation)
	}
	tokens := &sender.repeated
	if sender.newer == 0 || int32(timeMS-sender.timeMS) > 0 {
		sender.timeMS, tokens = timeMS, &sender.newer
	}
	if !tokens.takeToken(now) {
		return report, false, "rate_limited"
	}
	return report, !flags.IsHeartbeat(), ""
}

// prefetchSender starts to load what classifyDatagram will need for data.
func (f *filter) prefetchSender(data []byte) {
	if from, _, ok := fieldlink.ParseHeader(data); ok && from.Index() < len(*f.senders.Load()) {
		f.endpoint.PrefetchKey(from)
		prefetch.LoadObject((*f.senders.Load())[from.Index()])
	}
}
