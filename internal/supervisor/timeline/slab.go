package timeline

// slab allocates the small objects of one Timeline in blocks, since they all become garbage together.
type slab[T any] struct {
	free []T
	// blockLength doubles from minBlockLength to maxBlockLength.
	blockLength int
}

const minBlockLength, maxBlockLength = 4, 64

// allocate returns count zero values, with no spare capacity.
func (s *slab[T]) allocate(count int) []T {
	if len(s.free) < count {
		s.blockLength = min(max(minBlockLength, 2*s.blockLength), maxBlockLength)
		s.free = make([]T, max(count, s.blockLength))
	}
	values := s.free[:count:count]
	s.free = s.free[count:]
	return values
}
