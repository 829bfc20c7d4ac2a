package radio

import (
	"encoding/binary"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/runfile/scenario"
)

// sendSeries sends count numbered datagrams 25 ms apart, on each link in turn, and returns the numbers in order of arrival.
func sendSeries(coherenceMS float64, count int, links ...[2]fieldlink.Address) (numbers []int) {
	settings := scenario.Default().Radio
	settings.CoherenceMS, settings.Duplicate = coherenceMS, 0
	r := newRadio(settings)
	collectArrivals := func(now time.Duration) {
		for _, datagram := range r.Flush(now) {
			numbers = append(numbers, int(binary.BigEndian.Uint32(datagram.Data[96:])))
		}
	}
	for number := range count {
		now, ends := time.Duration(number)*25*time.Millisecond, links[number%len(links)]
		collectArrivals(now)
		r.Send(now, binary.BigEndian.AppendUint32(newDatagram(ends[0], ends[1])[:96], uint32(number)))
	}
	collectArrivals(100 * time.Hour)
	return numbers
}

func TestDrawHoldsForCoherenceTime(t *testing.T) {
	const count, windowSize = 200000, 4
	otherReplica := fieldlink.ReplicaAddress(1)
	for name, c := range map[string]struct {
		coherenceMS float64
		links       [][2]fieldlink.Address
		isOneDraw   bool
	}{
		"up, to two replicas":     {100, [][2]fieldlink.Address{{first, replica}, {first, otherReplica}}, true},
		"down, from two replicas": {100, [][2]fieldlink.Address{{replica, first}, {otherReplica, first}}, true},
		"to one peer":             {100, [][2]fieldlink.Address{{first, second}}, true},
		"to two peers":            {100, [][2]fieldlink.Address{{first, second}, {first, remote}}, false},
		"two directions":          {100, [][2]fieldlink.Address{{first, replica}, {replica, first}}, false},
		"coherence_ms 0":          {0, [][2]fieldlink.Address{{first, replica}}, false},
	} {
		numbers := sendSeries(c.coherenceMS, count, c.links...)
		arrivalCounts, isOrdered, isAllOrNone := make([]int, count/windowSize), true, true
		for index, number := range numbers {
			arrivalCounts[number/windowSize]++
			isOrdered = isOrdered && (index == 0 || number > numbers[index-1])
		}
		for _, arrivalCount := range arrivalCounts {
			isAllOrNone = isAllOrNone && arrivalCount%windowSize == 0
		}
		if isOrdered != c.isOneDraw || isAllOrNone != c.isOneDraw {
			t.Errorf("%s: ordered is %t and loss by whole windows is %t, expected %t", name, isOrdered, isAllOrNone, c.isOneDraw)
		}
		expectNear(t, name+": loss", 1-float64(len(numbers))/count, scenario.Default().Radio.Loss)
	}
}
