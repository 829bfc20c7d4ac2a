package host

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"testing"
	"time"

	"fenmark.example/fenmark/internal/fieldlink"
	"fenmark.example/fenmark/internal/switchio"
)

func TestControllerBootsAtAResetAndFailsAtADetachment(t *testing.T) {
	directory := t.TempDir()
	listener, err := net.Listen("unix", filepath.Join(directory, "io"))
	check(t, err)
	defer listener.Close()
	h, err := Start(Config{
		Controllers:  []Identity{{Key: fieldlink.NewKeyring([]byte("secret")).ControllerKey(fieldlink.ControllerAddress(0))}},
		ReplicaCount: 1, SwitchSocket: listener.Addr().String(), StateDirectory: directory, Logger: slog.New(slog.DiscardHandler),
	})
	check(t, err)
	connection, err := listener.Accept()
	check(t, err)
	defer connection.Close()
	readAttach := func() switchio.ControllerFrame {
		data := make([]byte, switchio.GetFrameSize[switchio.ControllerFrame]())
		_, err := io.ReadFull(connection, data)
		check(t, err)
		frame, err := switchio.DecodeFrame[switchio.ControllerFrame](data)
		check(t, err)
		return frame
	}
	first := readAttach()
	reset := switchio.SwitchFrame{Attachment: first.Attachment, Reading: switchio.ResetReading}
	check(t, switchio.WriteFrame(connection, reset))
	attach := readAttach()
	if !attach.Attach || attach.Attachment == first.Attachment {
		t.Fatalf("got %+v after the reset of %+v, expected a new attachment", attach, first)
	}
	check(t, switchio.WriteFrame(connection, switchio.SwitchFrame{Attachment: attach.Attachment, Reading: switchio.Reading{Number: 1, Cabinet: 1}}))
	check(t, switchio.WriteFrame(connection, switchio.SwitchFrame{Attachment: attach.Attachment}))
	select {
	case err := <-h.Failed():
		if !errors.Is(err, errDetached) {
			t.Errorf("the host failed with %v, expected %v", err, errDetached)
		}
	case <-time.After(time.Minute):
		t.Error("the controller still runs after its detachment")
	}
}
