package report

import (
	"testing"
	"time"
)

// The trunk is out from minute 10 to minute 20, and the lateral's fuse is blown from minute 5.
func TestOutageOfTheTrunkAddsNoInterruptionBehindABlownFuse(t *testing.T) {
	for fuseEnd, expectedMinutes := range map[time.Duration]float64{0: 55, 30 * time.Minute: 25, 15 * time.Minute: 15} {
		built := Build(Input{CustomerCount: 1, Duration: time.Hour, Interruptions: []Interruption{
			{Incident: 2, Segment: "l", Customers: 1, Start: 10 * time.Minute, End: 20 * time.Minute},
			{Incident: 1, Segment: "l", Customers: 1, Start: 5 * time.Minute, End: fuseEnd, IsOpen: fuseEnd == 0},
		}})
		if built.SAIFI != 1 || built.SAIDI != expectedMinutes || built.Rows[0].Incident != 1 {
			t.Errorf("with the fuse closed at %v, SAIFI is %v and SAIDI %v, expected 1 and %v in incident 1",
				fuseEnd, built.SAIFI, built.SAIDI, expectedMinutes)
		}
	}
}

func TestOverlapWithAShotKeepsTheFault(t *testing.T) {
	built := Build(Input{CustomerCount: 1, Duration: time.Hour, Interruptions: []Interruption{
		{Incident: 1, Segment: "a", Customers: 1, Start: time.Second, End: 5 * time.Second},
		{Incident: 1, Segment: "a", Customers: 1, Start: 2 * time.Second, End: 30 * time.Minute, HeldFault: true},
	}})
	if len(built.Rows) != 1 || !built.Rows[0].HeldFault {
		t.Errorf("the rows are %+v, expected one with HeldFault", built.Rows)
	}
}
