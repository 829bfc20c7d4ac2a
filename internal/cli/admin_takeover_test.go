package cli

import (
	"crypto/sha256"
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/supervisor/state"
	"fenmark.example/fenmark/internal/supervisor/state/statepb"
)

func TestTakeoverRefusesASurvivorOfAnEarlierFormat(t *testing.T) {
	for format, isRefusalExpected := range map[uint32]bool{state.Format - 1: true, state.Format: false} {
		data := []byte(`{"format":"fenmark-backup/1"}` + "\n")
		// A snapshot is encoded in parts, and the last has the format.
		for _, part := range []*statepb.Entry{{Switches: []*statepb.Switch{{Index: 1000}}, LastId: 100}, {Format: format}} {
			encoded, err := part.MarshalVT()
			if err != nil {
				t.Fatal(err)
			}
			data = append(data, encoded...)
		}
		checksum := sha256.Sum256(data)
		_, err := parseSurvivorLog(2, append(data, checksum[:]...))
		if (err != nil) != isRefusalExpected || err != nil && !strings.Contains(err.Error(), "upgrade that replica") {
			t.Errorf("format %d gives the error %v, expected a refusal: %t", format, err, isRefusalExpected)
		}
	}
}
