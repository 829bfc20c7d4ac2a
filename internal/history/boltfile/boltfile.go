// Package boltfile reads the top-level buckets of a bbolt file, and checks every
// offset. The bbolt library maps the file and trusts its page headers, so one
// flipped bit can end the process with an error that cannot be recovered from.
package boltfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
)

// ErrDamaged reports a file whose structure is invalid.
var ErrDamaged = errors.New("invalid bbolt file")

const (
	magic, version              = 0xED0CDAED, 2
	branchFlag, leafFlag        = 1, 2
	minPageBytes, maxPageBytes  = 1 << 10, 64 << 10
	headerBytes, elementBytes   = 16, 16
	bucketHeaderBytes           = 16
	metaBytes, metaChecksumSize = 64, 8
	maxDepth                    = 32
	// maxNodeBytes bounds a page with its overflow pages.
	maxNodeBytes = 64 << 20
)

var byteOrder = binary.NativeEndian

// meta follows the header of each of the first two pages.
type meta struct {
	Magic, Version, PageBytes, Flags                                uint32
	Root, Sequence, Freelist, PageCount, Transaction, FNV1aChecksum uint64
}

type pageHeader struct {
	ID                  uint64
	Flags, ElementCount uint16
	OverflowCount       uint32
}

// File is an open bbolt file.
type File struct {
	reader io.ReaderAt
	size   uint64
	meta   meta
}

// Open selects the newest valid transaction of a file of size bytes.
func Open(reader io.ReaderAt, size int64) (*File, error) {
	f := &File{reader: reader, size: uint64(size)}
	// The second page is at the page size, which the first cannot give if it is torn.
	for offset := uint64(0); offset <= maxPageBytes; offset = max(2*offset, minPageBytes) {
		data, err := f.readBytes(offset+headerBytes, metaBytes)
		if errors.Is(err, ErrDamaged) {
			break
		} else if err != nil {
			return nil, err
		}
		var candidate meta
		_, _ = binary.Decode(data, byteOrder, &candidate) // data has its size.
		checksum := fnv.New64a()
		checksum.Write(data[:metaBytes-metaChecksumSize])
		isValid := candidate.Magic == magic && candidate.Version == version && candidate.FNV1aChecksum == checksum.Sum64() && candidate.PageBytes >= minPageBytes
		if isValid && candidate.Transaction >= f.meta.Transaction {
			f.meta = candidate
		}
	}
	if f.meta.Magic != magic {
		return nil, fmt.Errorf("%w: no meta page is valid", ErrDamaged)
	}
	return f, nil
}

func (f *File) readBytes(offset, length uint64) ([]byte, error) {
	if length > maxNodeBytes || offset+length > f.size {
		return nil, fmt.Errorf("%w: cannot read %d bytes at offset %d of %d", ErrDamaged, length, offset, f.size)
	}
	data := make([]byte, length)
	_, err := io.ReadFull(io.NewSectionReader(f.reader, int64(offset), int64(length)), data)
	return data, err
}

func decodeHeader(page []byte) (header pageHeader, err error) {
	if _, err := binary.Decode(page, byteOrder, &header); err != nil {
		return header, fmt.Errorf("%w: a page has %d bytes", ErrDamaged, len(page))
	}
	return header, nil
}

// readPage returns the page with that id, and its overflow pages.
func (f *File) readPage(id uint64) ([]byte, error) {
	pageBytes := uint64(f.meta.PageBytes)
	page, err := f.readBytes(min(id, f.size)*pageBytes, pageBytes)
	if err != nil {
		return nil, err
	}
	switch header, _ := decodeHeader(page); { // A page is larger than its header.
	case header.ID != id:
		return nil, fmt.Errorf("%w: page %d has the id %d", ErrDamaged, id, header.ID)
	case header.OverflowCount > 0:
		return f.readBytes(id*pageBytes, (1+uint64(header.OverflowCount))*pageBytes)
	}
	return page, nil
}

// ScanBucket passes each key and value of a top-level bucket to visit, in ascending
// order, until visit returns an error. visit may retain them.
func (f *File) ScanBucket(name string, visit func(key, value []byte) error) error {
	var bucket []byte
	err := (&scan{File: f, visit: func(key, value []byte) error {
		if string(key) == name {
			bucket = value
		}
		return nil
	}}).scanSubtree(f.meta.Root, 0)
	if err != nil {
		return err
	}
	if len(bucket) < bucketHeaderBytes {
		return fmt.Errorf("%w: there is no bucket %q", ErrDamaged, name)
	}
	s := &scan{File: f, visit: visit}
	if root := byteOrder.Uint64(bucket); root != 0 {
		return s.scanSubtree(root, 0)
	}
	return s.scanPage(bucket[bucketHeaderBytes:], 0) // A small bucket is stored inline.
}

// scan is one traversal of a tree. It requires ascending keys, so it reads no page twice.
type scan struct {
	*File
	visit   func(key, value []byte) error
	lastKey []byte
}

func (s *scan) scanSubtree(id uint64, depth int) error {
	page, err := s.readPage(id)
	if err != nil {
		return err
	}
	return s.scanPage(page, depth)
}

func (s *scan) scanPage(page []byte, depth int) error {
	header, err := decodeHeader(page)
	if err != nil {
		return err
	}
	count := int(header.ElementCount)
	if header.Flags != branchFlag && header.Flags != leafFlag || depth > maxDepth || depth > 0 && count == 0 || headerBytes+count*elementBytes > len(page) {
		return fmt.Errorf("%w: page %d at depth %d has flags %#x and %d elements", ErrDamaged, header.ID, depth, header.Flags, count)
	}
	for index := 0; index < count && err == nil; index++ {
		if element := page[headerBytes+index*elementBytes:]; header.Flags == branchFlag {
			err = s.scanSubtree(byteOrder.Uint64(element[8:]), depth+1)
		} else {
			err = s.visitLeafElement(element)
		}
	}
	return err
}

// visitLeafElement takes the rest of a page from an element, which holds flags, the
// offset of its key, and the sizes of the key and of the value that follows it.
func (s *scan) visitLeafElement(element []byte) error {
	keyStart := uint64(byteOrder.Uint32(element[4:]))
	keyEnd := keyStart + uint64(byteOrder.Uint32(element[8:]))
	valueEnd := keyEnd + uint64(byteOrder.Uint32(element[12:]))
	if valueEnd > uint64(len(element)) || bytes.Compare(element[keyStart:keyEnd], s.lastKey) <= 0 {
		return fmt.Errorf("%w: the element after key %.32x exceeds its page, or is out of order", ErrDamaged, s.lastKey)
	}
	s.lastKey = element[keyStart:keyEnd]
	return s.visit(s.lastKey, element[keyEnd:valueEnd])
}
