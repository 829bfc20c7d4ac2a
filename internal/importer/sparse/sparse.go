// Package sparse solves sparse, complex, symmetric linear systems.
package sparse

import (
	"maps"
	"slices"
)

// Matrix holds the lower triangle of a sparse complex matrix, by row and column.
type Matrix []map[int]complex128

// AddEntry adds value to an entry, and so to its transpose.
func (m Matrix) AddEntry(row, column int, value complex128) {
	row, column = max(row, column), min(row, column)
	if m[row] == nil {
		m[row] = map[int]complex128{}
	}
	m[row][column] += value
}

// Factorization holds the eliminated rows of a Matrix.
type Factorization []struct {
	pivot       complex128
	columns     []int
	multipliers []complex128
}

// FactorMatrix eliminates the rows from the last to the first, and overwrites m.
// In breadth-first order, that adds no entry for a tree.
func (m Matrix) FactorMatrix() Factorization {
	f := make(Factorization, len(m))
	for index := len(m) - 1; index >= 0; index-- {
		row := &f[index]
		row.pivot = m[index][index]
		delete(m[index], index)
		row.columns = slices.Sorted(maps.Keys(m[index]))
		for i, column := range row.columns {
			row.multipliers = append(row.multipliers, m[index][column]/row.pivot)
			for _, other := range row.columns[:i+1] {
				m.AddEntry(column, other, -row.multipliers[i]*m[index][other])
			}
		}
	}
	return f
}

// SolveInPlace replaces the right-hand side in values with the solution.
func (f Factorization) SolveInPlace(values []complex128) {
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

// GetInverseColumn returns one column of the matrix's inverse.
func (f Factorization) GetInverseColumn(index int) []complex128 {
	column := make([]complex128, len(f))
	column[index] = 1
	f.SolveInPlace(column)
	return column
}
