package console

import (
	"context"
	"errors"
	"testing"

	fenmarkv1 "fenmark.example/fenmark/api/fenmark/v1"
)

func TestCancellationEndsTheScanOfAnEventPage(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	scan := func(visit func(*fenmarkv1.Event) bool) error {
		for version := uint64(1000); version > 0 && visit(&fenmarkv1.Event{Version: version}); version-- {
			if version == 991 {
				cancel()
			}
		}
		return nil
	}
	scannedCount, err := fillEventPage(
		ctx,
		&fenmarkv1.ListEventsRequest{Filter: "absent"},
		&fenmarkv1.ListEventsResponse{},
		scan,
	)
	if scannedCount != 11 || !errors.Is(err, context.Canceled) {
		t.Errorf("the scan read %d events and returned %v, expected 11 and %v", scannedCount, err, context.Canceled)
	}
}
