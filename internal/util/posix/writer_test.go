package posix

import (
	"bytes"
	"io"
	"testing"
)

func TestQueuedWriterNeitherBlocksNorReorders(t *testing.T) {
	sender, receiver, err := NewPair()
	if err != nil {
		t.Fatal(err)
	}
	defer sender.Close()
	defer receiver.Close()
	writer := NewQueuedWriter(sender)
	var expected []byte
	for index := range 4096 { // far more than the socket's buffer holds
		chunk := bytes.Repeat([]byte{byte(index)}, 1024)
		expected = append(expected, chunk...)
		if _, err := writer.Write(chunk); err != nil {
			t.Fatal(err)
		}
	}
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(receiver, actual); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("the received bytes differ from those written; error %v", err)
	}
}
