package server

import (
	"bytes"
	"compress/gzip"
	"io"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func TestOverviewIsCompressedOnceAndOtherAnswersEachTime(t *testing.T) {
	codec := &overviewCodec{appendingCodec: binaryCodec{}}
	compressor := &overviewCompressor{codecs: []*overviewCodec{codec}}
	sendMessage := func(message any) {
		t.Helper()
		var buffer bytes.Buffer
		expected, _ := codec.MarshalAppend(nil, message)
		compressor.Reset(&buffer)
		_, _ = compressor.Write(expected)
		reader, err := gzip.NewReader(&buffer)
		if err != nil {
			t.Fatal(err)
		}
		if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("%v arrives as %q with the error %v, expected %q", message, actual, err, expected)
		}
	}
	overview := &fenmarkv1.Overview{Version: 7}
	sendMessage(overview)
	first := &codec.compressed[0]
	sendMessage(&fenmarkv1.ListAlarmsResponse{Version: 8})
	if sendMessage(overview); &codec.compressed[0] != first {
		t.Error("the same overview was compressed again, expected its first result")
	}
	sendMessage(&fenmarkv1.Overview{Version: 9})
}
