package device

import (
	"bytes"
	"slices"
	"testing"

	"fenmark.example/fenmark/internal/grid"
	"fenmark.example/fenmark/internal/sim/plant"
	"fenmark.example/fenmark/internal/switchio"
)

func TestReplacedAttachmentIsDetached(t *testing.T) {
	p := &switchProcess{Loop: &Loop{}, machine: plant.NewSwitches(plant.Settings{}, []plant.SwitchSetup{{}}), attachments: map[grid.SwitchIndex]attachment{}}
	if err := p.connectDevices(&SwitchSetup{}); err != nil {
		t.Fatal(err)
	}
	var streams [2]bytes.Buffer
	for index := range streams {
		p.handleFrame(0, switchio.ControllerFrame{Attachment: uint32(index + 1), Attach: true}, &streams[index])
		p.flushMachine(0)
	}
	for index, expected := range [][]bool{{false, true}, {false}} {
		var detachments []bool
		for data := range slices.Chunk(streams[index].Bytes(), switchio.GetFrameSize[switchio.SwitchFrame]()) {
			frame, err := switchio.DecodeFrame[switchio.SwitchFrame](data)
			if err != nil || frame.Attachment != uint32(index+1) {
				t.Fatalf("stream %d has the frame %+v and the error %v", index, frame, err)
			}
			detachments = append(detachments, frame.IsDetachment())
		}
		if !slices.Equal(detachments, expected) {
			t.Errorf("the frames of stream %d are detachments: %v, expected %v", index, detachments, expected)
		}
	}
}
