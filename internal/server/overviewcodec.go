package server

import (
	"bytes"
	"compress/gzip"
	"io"
	"sync"

	"connectrpc.com/connect"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

type appendingCodec interface {
	connect.Codec
	MarshalAppend(buffer []byte, message any) ([]byte, error)
}

// overviewCodec encodes and compresses an Overview once, however many streams send it.
type overviewCodec struct {
	appendingCodec
	mutex    sync.Mutex
	overview *fenmarkv1.Overview
	// compressed is data in gzip, or nil until a stream needs it.
	data, compressed []byte
}

// buildOverviewOptions returns the codecs and the compression of the handler that sends overviews.
func buildOverviewOptions() connect.HandlerOption {
	codecs := []*overviewCodec{{appendingCodec: binaryCodec{}}, {appendingCodec: strictJSON("json")}}
	return connect.WithHandlerOptions(connect.WithCodec(codecs[0]), connect.WithCodec(codecs[1]),
		connect.WithCompression("gzip", func() connect.Decompressor { return new(gzip.Reader) },
			func() connect.Compressor { return &overviewCompressor{codecs: codecs} }))
}

func (c *overviewCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	overview, isOverview := message.(*fenmarkv1.Overview)
	if !isOverview {
		return c.appendingCodec.MarshalAppend(buffer, message)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if overview != c.overview {
		data, err := c.Marshal(overview)
		if err != nil {
			return nil, err
		}
		c.overview, c.data, c.compressed = overview, data, nil
	}
	return append(buffer, c.data...), nil
}

// findCompressed returns data in gzip if it encodes the last overview, or else nil.
func (c *overviewCodec) findCompressed(data []byte, writer *gzip.Writer) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(data) == 0 || !bytes.Equal(data, c.data) {
		return nil
	}
	if c.compressed == nil {
		var buffer bytes.Buffer
		writer.Reset(&buffer)
		_, _ = writer.Write(data) // A bytes.Buffer takes every write.
		_ = writer.Close()
		c.compressed = buffer.Bytes()
	}
	return c.compressed
}

// overviewCompressor is a connect.Compressor for gzip that takes an overview from its codec. It relies on no more than
// that a gzip stream may have several members.
type overviewCompressor struct {
	codecs      []*overviewCodec
	destination io.Writer
	writer      *gzip.Writer
}

func (c *overviewCompressor) Reset(destination io.Writer) { c.destination = destination }

func (c *overviewCompressor) Close() error { return nil }

// Write adds one member. Connect passes a whole message at once.
func (c *overviewCompressor) Write(data []byte) (int, error) {
	if c.writer == nil {
		c.writer = gzip.NewWriter(io.Discard)
	}
	defer c.writer.Reset(io.Discard) // A pooled compressor must retain no buffer.
	for _, codec := range c.codecs {
		if compressed := codec.findCompressed(data, c.writer); compressed != nil {
			_, err := c.destination.Write(compressed)
			return len(data), err
		}
	}
	c.writer.Reset(c.destination)
	if _, err := c.writer.Write(data); err != nil {
		return 0, err
	}
	return len(data), c.writer.Close()
}
