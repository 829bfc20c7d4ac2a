package importer

import (
	"maps"
	"slices"
)

// symmetricMatrix holds the lower triangle of a sparse complex matrix, by row and column.
type symmetricMatrix []map[int]complex128

func (m symmetricMatrix) addEntry(row, column int, value complex128) {
	row, column = max(row, column), min(row, column)
	if m[row] == nil {
		m[row] = map[int]complex128{}
	}
	m[row][column] += value
}

// factorization holds the eliminated rows of a symmetricMatrix.
type factorization []struct {
	pivot       complex128
	columns     []int
	multipliers []complex128
}

// factorMatrix eliminates the rows from the last to the first, and overwrites m.
// In breadth-first order, that adds no entry for a tree.
func (m symmetricMatrix) factorMatrix() factorization {
	f := make(factorization, len(m))
	for index := len(m) - 1; index >= 0; index-- {
		row := &f[index]
		row.pivot = m[index][index]
		delete(m[index], index)
		row.columns = slices.Sorted(maps.Keys(m[index]))
		for i, column := range row.columns {
			row.multipliers = append(row.multipliers, m[index][column]/row.pivot)
			for _, other := range row.columns[:i+1] {
				m.addEntry(column, other, -row.multipliers[i]*m[index][other])
			}
		}
	}
	return f
}

// solveInPlace replaces the right-hand side in values with the solution.
func (f factorization) solveInPlace(values []complex128) {
	for index, row := range slices.Backward(f) {
		for i, column := range row.columns {
			values[column] -= row.multipliers[i] * values[index]
		}
	}
	for index, row := range f {
		values[index] /= row.pivot
		for i, column := range row.columns {
			values[index] -= row.multipliers[i] * values[column]
		}
	}
}

// getInverseColumn returns one column of the matrix's inverse.
func (f factorization) getInverseColumn(index int) []complex128 {
	column := make([]complex128, len(f))
	column[index] = 1
	f.solveInPlace(column)
	return column
}
