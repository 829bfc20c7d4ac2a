package fieldnet

import (
	"slices"
	"sync/atomic"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/util/prefetch"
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
}

// filter decides what happens to each incoming datagram. It authenticates
// first, so a forgery never spends the tokens of the controller that it names.
type filter struct {
	endpoint *fieldlink.ReplicaEndpoint
	senders  atomic.Pointer[[]senderState] // by address
	// senderCount is the length that senders is to have.
	senderCount atomic.Int64
}

func newFilter(replicaIndex int, keys *fieldlink.Keyring, switchCount int) *filter {
	f := &filter{endpoint: fieldlink.NewReplicaEndpoint(fieldlink.ReplicaAddress(replicaIndex), keys)}
	f.senders.Store(new([]senderState))
	f.growSenders(switchCount)
	f.adoptSenders()
	return f
}

// growSenders accepts the addresses below count, from the next adoptSenders on.
func (f *filter) growSenders(count int) { f.senderCount.Store(max(f.senderCount.Load(), int64(count))) }

// adoptSenders must not run concurrently with classifyDatagram. Calls of that for different senders may.
func (f *filter) adoptSenders() {
	if senders, count := *f.senders.Load(), int(f.senderCount.Load()); count > len(senders) {
		f.senders.Store(new(slices.Concat(senders, make([]senderState, count-len(senders)))))
		f.endpoint.ReserveLinks(count)
	}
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
	sender := &senders[report.SenderIndex]
	tokens := &sender.repeated
	if sender.newer == 0 || int32(timeMS-sender.timeMS) > 0 {
		sender.timeMS, tokens = timeMS, &sender.newer
	}
	if !tokens.takeToken(now) {
		return report, false, "rate_limited"
	}
	return report, !flags.IsHeartbeat(), ""
}

// prefetchSender starts to load what classifyDatagram will need for a datagram from that address.
func (f *filter) prefetchSender(from fieldlink.Address) {
	if senders := *f.senders.Load(); from.Index() < len(senders) {
		f.endpoint.PrefetchKey(from)
		prefetch.LoadObject(&senders[from.Index()])
	}
}
