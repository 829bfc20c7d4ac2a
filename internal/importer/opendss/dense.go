package opendss

import "math/cmplx"

// dense is a small square matrix, by row and column.
type dense [][]complex128

func newDense(size int) dense {
	cells, m := make([]complex128, size*size), make(dense, size)
	for row := range m {
		m[row] = cells[row*size : (row+1)*size]
	}
	return m
}

// buildDense returns the matrix whose entries getEntry gives.
func buildDense(size int, getEntry func(row, column int) complex128) dense {
	m := newDense(size)
	for row := range m {
		for column := range m {
			m[row][column] = getEntry(row, column)
		}
	}
	return m
}

// newSequenceMatrix returns the phase matrix with the given positive and zero sequence values.
func newSequenceMatrix(size int, positive, zero complex128) dense {
	return buildDense(size, func(row, column int) complex128 {
		if row == column {
			return (2*positive + zero) / 3
		}
		return (zero - positive) / 3
	})
}

func (m dense) scaleBy(factor complex128) dense {
	return buildDense(len(m), func(row, column int) complex128 { return m[row][column] * factor })
}

// selectIndexes returns the rows and columns at indexes.
func (m dense) selectIndexes(indexes []int) dense {
	return buildDense(len(indexes), func(row, column int) complex128 { return m[indexes[row]][indexes[column]] })
}

// invert returns the inverse of m, whose entries are not finite if m is singular.
func (m dense) invert() dense {
	work := m.scaleBy(1)
	inverse := newSequenceMatrix(len(m), 1, 1)
	for step := range work {
		best := step
		for row := step; row < len(work); row++ {
			if cmplx.Abs(work[row][step]) > cmplx.Abs(work[best][step]) {
				best = row
			}
		}
		work[step], work[best], inverse[step], inverse[best] = work[best], work[step], inverse[best], inverse[step]
		pivot := work[step][step]
		for column := range work {
			work[step][column] /= pivot
			inverse[step][column] /= pivot
		}
		for row := range work {
			if factor := work[row][step]; row != step {
				for column := range work {
					work[row][column] -= factor * work[step][column]
					inverse[row][column] -= factor * inverse[step][column]
				}
			}
		}
	}
	return inverse
}

// reduceTo returns the impedance matrix of the conductors at indexes, with the others grounded.
func (m dense) reduceTo(indexes []int) dense {
	if len(indexes) == len(m) {
		return m
	}
	return m.invert().selectIndexes(indexes).invert()
}

// listIndexes returns 0 to count-1.
func listIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}
