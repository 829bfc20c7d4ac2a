package link

import "slices"

// MaxAddress is the highest address of a station. Those above it are reserved or broadcast.
const MaxAddress = 0xffef

// MaxFragmentSize limits a received fragment. Level 2 requires 2,048 bytes.
const MaxFragmentSize = 1 << 16

// The bits of a segment's transport header.
const (
	bitFinal     = 0x80
	bitFirst     = 0x40
	sequenceMask = 0x3f
)

// Station is one end of a link. It sends only unconfirmed data, so it never repeats a frame,
// and it accepts both confirmed and unconfirmed data.
type Station struct {
	IsMaster                    bool
	LocalAddress, RemoteAddress uint16

	input, output []byte
	// isLinkReset means that the remote station may send confirmed data, starting with expectedCountBit.
	isLinkReset      bool
	expectedCountBit byte
	// fragment is the part of a fragment received so far, or nil.
	fragment                       []byte
	receivedSequence, sentSequence byte
}

// Reset discards what belongs to a stream that has ended.
func (s *Station) Reset() {
	*s = Station{IsMaster: s.IsMaster, LocalAddress: s.LocalAddress, RemoteAddress: s.RemoteAddress}
}

// SendFragment adds the frames of an application fragment to the output.
func (s *Station) SendFragment(fragment []byte) {
	header, remainingSize := byte(bitFirst), len(fragment)
	for segment := range slices.Chunk(fragment, maxPayloadSize-1) {
		if remainingSize -= len(segment); remainingSize == 0 {
			header |= bitFinal
		}
		s.sendFrame(bitPrimary|functionUnconfirmedData, append([]byte{header | s.sentSequence}, segment...))
		header, s.sentSequence = 0, (s.sentSequence+1)&sequenceMask
	}
}

// TakeOutput returns the bytes to write to the stream, and forgets them.
func (s *Station) TakeOutput() []byte {
	output := s.output
	s.output = nil
	return output
}

// Receive takes the next bytes of the stream, and returns the fragments that they complete.
func (s *Station) Receive(data []byte) (fragments [][]byte) {
	s.input = append(s.input, data...)
	for {
		f, rest, isFound := parseFrame(s.input)
		if s.input = rest; !isFound {
			return fragments
		}
		if s.acceptFrame(f) {
			if fragment := s.addSegment(f.payload); fragment != nil {
				fragments = append(fragments, fragment)
			}
		}
	}
}

func (s *Station) sendFrame(control byte, payload []byte) {
	if s.IsMaster {
		control |= bitFromMaster
	}
	s.output = appendFrame(s.output, frame{control, s.RemoteAddress, s.LocalAddress, payload})
}

// acceptFrame answers f as a secondary station, and reports whether its payload is a new segment.
func (s *Station) acceptFrame(f frame) bool {
	isFromMaster := f.control&bitFromMaster != 0
	if f.destination != s.LocalAddress || f.source != s.RemoteAddress || isFromMaster == s.IsMaster ||
		f.control&bitPrimary == 0 {
		return false
	}
	switch function := f.control & functionMask; function {
	case functionUnconfirmedData:
		return true
	case functionRequestStatus:
		s.sendFrame(functionStatus, nil)
	case functionResetLink:
		s.isLinkReset, s.expectedCountBit = true, bitFrameCount
		s.sendFrame(functionAcknowledge, nil)
	case functionTestLink, functionConfirmedData:
		if !s.isLinkReset {
			s.sendFrame(functionReject, nil)
			return false
		}
		s.sendFrame(functionAcknowledge, nil)
		if f.control&bitFrameCount == s.expectedCountBit {
			s.expectedCountBit ^= bitFrameCount
			return function == functionConfirmedData
		}
	default:
		s.sendFrame(functionNotSupported, nil)
	}
	return false
}

// addSegment returns the fragment that segment completes, or nil. A gap discards the whole fragment.
func (s *Station) addSegment(segment []byte) []byte {
	if len(segment) < 2 {
		return nil
	}
	header, sequence := segment[0], segment[0]&sequenceMask
	switch {
	case header&bitFirst != 0:
		s.fragment = segment[1:]
	case s.fragment == nil || sequence == s.receivedSequence:
		return nil
	case sequence != (s.receivedSequence+1)&sequenceMask || len(s.fragment)+len(segment)-1 > MaxFragmentSize:
		s.fragment = nil
		return nil
	default:
		s.fragment = append(s.fragment, segment[1:]...)
	}
	if s.receivedSequence = sequence; header&bitFinal == 0 {
		return nil
	}
	fragment := s.fragment
	s.fragment = nil
	return fragment
}
