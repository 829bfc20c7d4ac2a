package link

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"
)

func newStations() (master, outstation *Station) {
	return &Station{
			IsMaster:      true,
			LocalAddress:  1024,
			RemoteAddress: 1,
		}, &Station{
			LocalAddress:  1,
			RemoteAddress: 1024,
		}
}

func TestCRCHasTheCatalogueCheckValue(t *testing.T) {
	if crc := computeCRC([]byte("123456789")); crc != 0xea82 {
		t.Fatalf("CRC-16/DNP is %#x, expected 0xea82", crc)
	}
}

func TestResetLinkFrameEncoding(t *testing.T) {
	master, _ := newStations()
	master.sendFrame(bitPrimary|functionResetLink, nil)
	if encoded := hex.EncodeToString(master.TakeOutput()); encoded != "056405c001000004e921" {
		t.Fatalf("frame is %s", encoded)
	}
}

func TestFragmentsSurviveNoiseAndAnyChunking(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	master, outstation := newStations()
	for size := 1; size < 2100; size += 31 {
		fragment := make([]byte, size)
		_, _ = random.Read(fragment)
		master.SendFragment(fragment)
		var received [][]byte
		for chunk := range slices.Chunk(append([]byte{0x05, 0x64, 0x05}, master.TakeOutput()...), 1+size%37) {
			received = append(received, outstation.Receive(chunk)...)
		}
		if len(received) != 1 || !bytes.Equal(received[0], fragment) {
			t.Fatalf("a fragment of %d bytes arrived as %d fragments, or changed", size, len(received))
		}
	}
}

func TestEverySingleBitErrorDiscardsOnlyItsFragment(t *testing.T) {
	master, _ := newStations()
	master.SendFragment(bytes.Repeat([]byte{7}, 600))
	first := master.TakeOutput()
	master.SendFragment([]byte("second"))
	second := master.TakeOutput()
	for bit := range 8 * len(first) {
		stream := slices.Concat(first, second)
		stream[bit/8] ^= 1 << (bit % 8)
		_, outstation := newStations()
		if received := outstation.Receive(stream); len(received) != 1 || string(received[0]) != "second" {
			t.Fatalf("with bit %d flipped, received %q", bit, received)
		}
	}
}

func TestFramesOfOtherStationsAndEchoesAreIgnored(t *testing.T) {
	for name, sender := range map[string]Station{
		"other destination": {IsMaster: true, LocalAddress: 1024, RemoteAddress: 2},
		"other source":      {IsMaster: true, LocalAddress: 3, RemoteAddress: 1},
		"same role":         {LocalAddress: 1024, RemoteAddress: 1},
	} {
		sender.SendFragment([]byte("data"))
		if _, outstation := newStations(); outstation.Receive(sender.TakeOutput()) != nil {
			t.Errorf("%s: the fragment was accepted", name)
		}
	}
}

func TestSecondaryStationAnswers(t *testing.T) {
	master, outstation := newStations()
	for index, step := range []struct {
		control, expectedAnswer byte
		expectedFragmentCount   int
	}{
		{functionRequestStatus, functionStatus, 0},
		{functionConfirmedData | bitFrameCount, functionReject, 0},
		{functionResetLink, functionAcknowledge, 0},
		{functionConfirmedData | bitFrameCount, functionAcknowledge, 1},
		{functionConfirmedData | bitFrameCount, functionAcknowledge, 0}, // a retransmission
		{functionTestLink, functionAcknowledge, 0},
		{functionConfirmedData | bitFrameCount, functionAcknowledge, 1},
		{1, functionNotSupported, 0},
	} {
		outstation.sendFrame(bitPrimary|step.control, []byte{bitFirst | bitFinal, 42})
		fragments := master.Receive(outstation.TakeOutput())
		answer, _, _ := parseFrame(master.TakeOutput())
		if len(fragments) != step.expectedFragmentCount || answer.control != bitFromMaster|step.expectedAnswer {
			t.Errorf(
				"step %d: %d fragments and the answer %#x, expected %+v",
				index,
				len(fragments),
				answer.control,
				step,
			)
		}
	}
}

func FuzzReceive(f *testing.F) {
	master, _ := newStations()
	master.SendFragment(bytes.Repeat([]byte{1}, 300))
	f.Add(master.TakeOutput(), byte(bitFromMaster|bitPrimary|functionUnconfirmedData))
	f.Fuzz(func(t *testing.T, data []byte, control byte) {
		master, outstation := newStations()
		outstation.Receive(data)
		// Random bytes seldom have a correct CRC, so they are also sent as the payloads of intact frames.
		for payload := range slices.Chunk(data, 5) {
			outstation.Receive(appendFrame(nil, frame{control, 1, 1024, payload}))
		}
		outstation.Receive(make([]byte, 300))
		master.SendFragment([]byte("next"))
		if received := outstation.Receive(master.TakeOutput()); len(received) != 1 || len(outstation.input) > 1 {
			t.Fatalf("received %q with %d bytes left, expected one fragment", received, len(outstation.input))
		}
	})
}
