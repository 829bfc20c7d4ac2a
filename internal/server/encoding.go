package server

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
)

// An answer of at most maxUnlimitedEncodeBytes in protobuf costs less to encode than its request costs to receive.
const maxUnlimitedEncodeBytes = 1 << 10

// encodingLimiter is a connect.Interceptor that has each longer answer encoded and compressed under a slot of admission.encoders.
type encodingLimiter struct{}

func (encodingLimiter) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		getMeteredCall(ctx).isUnary = true
		response, err := next(ctx, request)
		if err == nil {
			err = beginEncoding(ctx, response.Any())
		}
		return response, err
	}
}

func (encodingLimiter) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return next(ctx, limitedStream{stream, ctx})
	}
}

func (encodingLimiter) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type limitedStream struct {
	connect.StreamingHandlerConn
	ctx context.Context
}

func (s limitedStream) Send(message any) error {
	if err := beginEncoding(s.ctx, message); err != nil {
		return err
	}
	return s.StreamingHandlerConn.Send(message)
}

// beginEncoding waits for a slot, unless the call of ctx is a write or has that of a large answer.
func beginEncoding(ctx context.Context, message any) error {
	call := getMeteredCall(ctx)
	if call.isLarge || call.isWrite || call.isEncoding || proto.Size(message.(proto.Message)) <= maxUnlimitedEncodeBytes {
		return nil
	}
	if call.isEncoding = call.server.admission.encoders.Acquire(ctx, call.caller); !call.isEncoding {
		return ctx.Err()
	}
	return nil
}

// runWithBatchSlot implements console.Host.LimitWork. The slot ends at the first Write of work, or at its end.
// It is not an encoder's, since work may wait for a hung disk.
func runWithBatchSlot(ctx context.Context, work func() error) error {
	call := getMeteredCall(ctx)
	if call.hasBatch = call.server.admission.streamBatches.Acquire(ctx, call.caller); !call.hasBatch {
		return ctx.Err()
	}
	defer call.endEncoding()
	return work()
}

func (c *meteredCall) endEncoding() {
	if c.isEncoding {
		c.server.admission.encoders.Release()
	}
	if c.hasBatch {
		c.server.admission.streamBatches.Release()
	}
	c.isEncoding, c.hasBatch = false, false
}
