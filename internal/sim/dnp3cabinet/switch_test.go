package dnp3cabinet

import (
	"testing"

	"fenmark.example/fenmark/internal/adapter/pointmap"
	"fenmark.example/fenmark/internal/switchio"
)

func TestControlThatOvertakesItsReadingHasItsOwnEpoch(t *testing.T) {
	s := &Switch{}
	s.ObserveRequest(switchio.Request{ID: 1, Epoch: 10})
	s.ObserveReading(&switchio.Reading{RequestID: 1})
	s.operateControl(0, pointmap.OpenControl)
	s.ObserveRequest(switchio.Request{ID: 2, Epoch: 20, Close: true})
	s.operateControl(0, pointmap.CloseControl)
	if requests := s.TakeRequests(); requests[0].Epoch != 10 || requests[1].Epoch != 20 {
		t.Errorf("the requests are %+v, expected the epochs 10 and 20", requests)
	}
}

func TestRepeatedControlIsNoMoveByHand(t *testing.T) {
	s := &Switch{}
	s.ObserveRequest(switchio.Request{ID: 1, Epoch: 10, Close: true, Cause: switchio.CauseCommand})
	s.ObserveReading(&switchio.Reading{RequestID: 1})
	s.operateControl(0, pointmap.CloseControl)
	s.operateControl(0, pointmap.CloseControl)
	if requests := s.TakeRequests(); requests[1] != requests[0] {
		t.Errorf("the requests are %+v, expected the same twice", requests)
	}
}
