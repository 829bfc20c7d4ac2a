package controller

import (
	"testing"
	"time"

	"fenmark.example/fenmark/internal/switchio"
)

func TestControllerIsSilentWhileItsReadingHasExpired(t *testing.T) {
	f := createFixture(t, 0, true)
	validUntil := f.now + 10*time.Second
	f.changeReading(func(r *switchio.Reading) { r.ValidUntil = validUntil })
	f.advanceTime(time.Minute)
	sentCount := len(f.statuses)
	if sentCount == 0 || f.statuses[sentCount-1].at >= validUntil {
		t.Fatalf("%d statuses, expected some, all before %v: %+v", sentCount, validUntil, f.statuses)
	}
	f.changeReading(func(r *switchio.Reading) { r.ValidUntil = f.now + time.Second })
	if len(f.statuses) == sentCount {
		t.Fatal("no status followed the new reading")
	}
}
