// Package link implements the data link layer and the transport function of DNP3 (IEEE 1815)
// as a pure state machine: bytes of a stream go in, and application fragments come out.
package link

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const (
	headerSize = 8
	crcSize    = 2
	blockSize  = 16
	// minLength is the length field of a frame with no payload: the control byte and two addresses.
	minLength      = 5
	maxPayloadSize = 250
)

var startBytes = []byte{0x05, 0x64}

// The bits of a frame's control byte.
const (
	bitFromMaster = 0x80
	bitPrimary    = 0x40
	bitFrameCount = 0x20
	functionMask  = 0x0f
)

// The link functions of a primary station, and then those of a secondary station.
const (
	functionResetLink       = 0
	functionTestLink        = 2
	functionConfirmedData   = 3
	functionUnconfirmedData = 4
	functionRequestStatus   = 9

	functionAcknowledge  = 0
	functionReject       = 1
	functionStatus       = 11
	functionNotSupported = 15
)

type frame struct {
	control             byte
	destination, source uint16
	payload             []byte
}

var crcTable = buildCRCTable()

func buildCRCTable() (table [256]uint16) {
	const reflectedPolynomial = 0xa6bc
	for index := range table {
		crc := uint16(index)
		for range 8 {
			crc = crc>>1 ^ reflectedPolynomial*(crc&1)
		}
		table[index] = crc
	}
	return table
}

func computeCRC(data []byte) uint16 {
	var crc uint16
	for _, b := range data {
		crc = crc>>8 ^ crcTable[byte(crc)^b]
	}
	return ^crc
}

func appendBlock(output, block []byte) []byte {
	return binary.LittleEndian.AppendUint16(append(output, block...), computeCRC(block))
}

// isBlockIntact reports whether block ends with the CRC of its other bytes.
func isBlockIntact(block []byte) bool {
	size := len(block) - crcSize
	return binary.LittleEndian.Uint16(block[size:]) == computeCRC(block[:size])
}

func appendFrame(output []byte, f frame) []byte {
	header := append(slices.Clone(startBytes), byte(minLength+len(f.payload)), f.control)
	header = binary.LittleEndian.AppendUint16(header, f.destination)
	output = appendBlock(output, binary.LittleEndian.AppendUint16(header, f.source))
	for block := range slices.Chunk(f.payload, blockSize) {
		output = appendBlock(output, block)
	}
	return output
}

// parseFrame returns the first intact frame of data, and the bytes after it. If there is none,
// rest holds the bytes that may begin one. Noise and frames with a wrong CRC are skipped.
func parseFrame(data []byte) (f frame, rest []byte, isFound bool) {
	for ; ; data = data[1:] {
		start := bytes.Index(data, startBytes)
		if start < 0 {
			return frame{}, data[max(len(data)-1, 0):], false
		}
		if data = data[start:]; len(data) < headerSize+crcSize {
			return frame{}, data, false
		}
		payloadSize := int(data[2]) - minLength
		if payloadSize < 0 || !isBlockIntact(data[:headerSize+crcSize]) {
			continue
		}
		frameSize := headerSize + crcSize + payloadSize + (payloadSize+blockSize-1)/blockSize*crcSize
		if len(data) < frameSize {
			return frame{}, data, false
		}
		if payload, isIntact := joinBlocks(data[headerSize+crcSize : frameSize]); isIntact {
			destination, source := binary.LittleEndian.Uint16(data[4:]), binary.LittleEndian.Uint16(data[6:])
			return frame{data[3], destination, source, payload}, data[frameSize:], true
		}
	}
}

func joinBlocks(blocks []byte) (payload []byte, isIntact bool) {
	for block := range slices.Chunk(blocks, blockSize+crcSize) {
		if !isBlockIntact(block) {
			return nil, false
		}
		payload = append(payload, block[:len(block)-crcSize]...)
	}
	return payload, true
}
