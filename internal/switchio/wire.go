package switchio

import (
	"encoding/binary"
	"fmt"
	"io"
)

// wireVersion is the first byte of every frame.
const wireVersion = 7

// ControllerFrame goes from a controller to its switch. One stream can carry
// the frames of many switches.
type ControllerFrame struct {
	Switch uint32
	// Attachment identifies one boot of the controller. The switch ignores
	// requests of any attachment but the latest, and sends the one that it replaces a detachment.
	Attachment uint32
	// Attach begins the attachment; otherwise the frame holds a Request.
	Attach  bool
	Request Request
}

// SwitchFrame goes from a switch to its controller.
type SwitchFrame struct {
	Switch     uint32
	Attachment uint32
	Reading    Reading
}

// IsDetachment reports that another attachment has replaced this one, which gets no further reading.
// Such a frame has the zero Reading, and precedes every change that the attachment misses.
func (f *SwitchFrame) IsDetachment() bool { return f.Reading == Reading{} }

// ResetReading is that of a frame which ends an attachment because a new cabinet begins. The controller then boots and
// attaches again.
var ResetReading = Reading{IsReplay: true}

// Frame is either kind of frame. On the wire it is a version byte, then every
// field in order of declaration, little-endian and without padding.
type Frame interface{ ControllerFrame | SwitchFrame }

// GetFrameSize returns the encoded size of every frame of type F.
func GetFrameSize[F Frame]() int { return 1 + binary.Size(new(F)) }

// WriteFrame writes frame in one call of w.Write.
func WriteFrame[F Frame](w io.Writer, frame F) error {
	data, err := binary.Append([]byte{wireVersion}, binary.LittleEndian, &frame)
	if err == nil {
		_, err = w.Write(data)
	}
	return err
}

// DecodeFrame decodes the first GetFrameSize bytes of data.
func DecodeFrame[F Frame](data []byte) (frame F, err error) {
	if len(data) == 0 {
		return frame, io.ErrUnexpectedEOF
	}
	if data[0] != wireVersion {
		return frame, fmt.Errorf("switch frame has version %d, expected %d", data[0], wireVersion)
	}
	_, err = binary.Decode(data[1:], binary.LittleEndian, &frame)
	return frame, err
}
