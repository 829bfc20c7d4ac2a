package switchio

import (
	"bytes"
	"strings"
	"testing"
)

func TestFrameRoundTrip(t *testing.T) {
	expected := SwitchFrame{Switch: 7, Attachment: 9, Reading: Reading{
		Number: 1 << 40, Event: Event{Sequence: 3, Time: 5, Closed: true, Live: [2]bool{true, false}}, CurrentA: 1.5, Outcome: OutcomeLive,
	}}
	var buffer bytes.Buffer
	if err := WriteFrame(&buffer, expected); err != nil || buffer.Len() != GetFrameSize[SwitchFrame]() {
		t.Fatalf("wrote %d bytes with error %v, expected %d", buffer.Len(), err, GetFrameSize[SwitchFrame]())
	}
	data := buffer.Bytes()
	if actual, err := DecodeFrame[SwitchFrame](data); err != nil || actual != expected {
		t.Fatalf("decoded %+v with error %v, expected %+v", actual, err, expected)
	}
	if _, err := DecodeFrame[SwitchFrame](data[:len(data)-1]); err == nil {
		t.Error("a truncated frame was decoded")
	}
	data[0] = 9
	if _, err := DecodeFrame[SwitchFrame](data); err == nil || !strings.Contains(err.Error(), "version 9") {
		t.Errorf("error is %v, expected it to name version 9", err)
	}
}
