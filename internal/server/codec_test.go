package server

import (
	"bytes"
	"testing"

	"connectrpc.com/connect"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func TestCodecsEncodeIntoAPooledBuffer(t *testing.T) {
	for _, codec := range []connect.Codec{binaryCodec{}, strictJSON("json"),
		&overviewCodec{appendingCodec: strictJSON("json")}} {
		appender, canAppend := codec.(interface {
			MarshalAppend([]byte, any) ([]byte, error)
		})
		if !canAppend {
			t.Fatalf("%T has no MarshalAppend", codec)
		}
		for _, message := range []any{&fenmarkv1.Overview{CustomersOut: 7}, &fenmarkv1.Tag{Id: 7}} {
			buffer := make([]byte, 4096)
			expected, _ := codec.Marshal(message)
			if data, err := appender.MarshalAppend(buffer[:0], message); err != nil || !bytes.Equal(data, expected) || &data[0] != &buffer[0] {
				t.Errorf("%T returned %q and the error %v, expected %q in the given buffer", codec, data, err, expected)
			}
		}
	}
}
