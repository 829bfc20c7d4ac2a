package host

import (
	"errors"
	"io"
	"sync"
	"syscall"

	"fenmark.example/fenmark/internal/switchio"
	"fenmark.example/fenmark/internal/util/posix"
)

// switchLinkBufferFrames is the number of frames that one read can return.
const switchLinkBufferFrames = 16

// switchLink is the stream to the switches of all hosted controllers.
type switchLink struct {
	raw     syscall.RawConn
	writer  *posix.QueuedWriter
	deliver func(switchio.SwitchFrame)

	mutex     sync.Mutex
	frameSize int
	buffer    []byte // holds less than one frame between reads
	err       error
}

func dialSwitchLink(path string, deliver func(switchio.SwitchFrame)) (*switchLink, error) {
	socket, err := posix.DialUnix(path)
	if err != nil {
		return nil, err
	}
	l := &switchLink{writer: posix.NewQueuedWriter(socket), deliver: deliver, frameSize: switchio.GetFrameSize[switchio.SwitchFrame]()}
	l.buffer = make([]byte, 0, switchLinkBufferFrames*l.frameSize)
	l.raw, err = socket.SyscallConn()
	return l, err
}

// receiveFrames delivers frames as they arrive, until the link fails.
func (l *switchLink) receiveFrames() error {
	var result error
	err := l.raw.Read(func(fd uintptr) bool {
		result = l.readAvailable(fd)
		return result != nil
	})
	return errors.Join(err, result)
}

// drainFrames returns once every frame that the switches had written before
// the call has been delivered.
func (l *switchLink) drainFrames() error {
	var result error
	err := l.raw.Control(func(fd uintptr) { result = l.readAvailable(fd) })
	return errors.Join(err, result)
}

func (l *switchLink) readAvailable(fd uintptr) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.err == nil {
		size, err := syscall.Read(int(fd), l.buffer[len(l.buffer):cap(l.buffer)])
		switch {
		case errors.Is(err, syscall.EAGAIN):
			return nil
		case err != nil:
			l.err = err
		case size == 0:
			l.err = io.EOF
		default:
			l.err = l.decodeFrames(l.buffer[:len(l.buffer)+size])
		}
	}
	return l.err
}

func (l *switchLink) decodeFrames(data []byte) error {
	for ; len(data) >= l.frameSize; data = data[l.frameSize:] {
		frame, err := switchio.DecodeFrame[switchio.SwitchFrame](data)
		if err != nil {
			return err
		}
		l.deliver(frame)
	}
	l.buffer = append(l.buffer[:0], data...)
	return nil
}
