// Package phase holds the sets, vectors and matrices of a three-phase system. Indexes 0 to 2 are phases a to c.
package phase

import (
	"math"
	"math/cmplx"
	"strings"
)

// Count is the number of phases.
const Count = 3

const letters = "abc"

// Set has one bit for each phase.
type Set uint8

// All holds the three phases.
const All Set = 7

var indexesBySet = [All + 1][]int{nil, {0}, {1}, {0, 1}, {2}, {0, 2}, {1, 2}, {0, 1, 2}}

// NewSet returns the set of indexes.
func NewSet(indexes ...int) (set Set) {
	for _, index := range indexes {
		set |= 1 << index
	}
	return set
}

// ParseIndexes returns the phases that text names, in its order, or nil if it has a repeated or unknown letter.
func ParseIndexes(text string) (indexes []int) {
	for _, letter := range strings.ToLower(strings.TrimSpace(text)) {
		index := strings.IndexRune(letters, letter)
		if index < 0 || NewSet(indexes...).Has(index) {
			return nil
		}
		indexes = append(indexes, index)
	}
	return indexes
}

// FormatIndexes is the inverse of ParseIndexes.
func FormatIndexes(indexes ...int) (text string) {
	for _, index := range indexes {
		text += letters[index : index+1]
	}
	return text
}

// Has reports whether s holds the phase at index.
func (s Set) Has(index int) bool { return s&(1<<index) != 0 }

// Contains reports whether s holds every phase of other.
func (s Set) Contains(other Set) bool { return other&^s == 0 }

// ListIndexes returns the phases in ascending order. The caller must not change the result.
func (s Set) ListIndexes() []int { return indexesBySet[s&All] }

// String returns the letters of the phases, such as "ac".
func (s Set) String() string { return FormatIndexes(s.ListIndexes()...) }

// Vector has one phasor for each phase.
type Vector [Count]complex128

// Matrix is indexed by row and column.
type Matrix [Count]Vector

// GetNominalDegrees returns the angle of a phase in a balanced system.
func GetNominalDegrees(index int) float64 { return [Count]float64{0, -120, 120}[index] }

// NewPhasor returns the complex number with magnitude and an angle of degrees.
func NewPhasor(magnitude, degrees float64) complex128 {
	return cmplx.Rect(magnitude, degrees*math.Pi/180)
}

// NewDiagonal returns a matrix with value on the diagonal of the phases in set.
func NewDiagonal(set Set, value complex128) (m Matrix) {
	for _, index := range set.ListIndexes() {
		m[index][index] = value
	}
	return m
}

// Multiply returns m times v.
func (m *Matrix) Multiply(v *Vector) (product Vector) {
	for row := range m {
		product[row] = m[row][0]*v[0] + m[row][1]*v[1] + m[row][2]*v[2]
	}
	return product
}

// MultiplyTransposed returns the transpose of m times v.
func (m *Matrix) MultiplyTransposed(v *Vector) (product Vector) {
	for column := range m {
		product[column] = m[0][column]*v[0] + m[1][column]*v[1] + m[2][column]*v[2]
	}
	return product
}

// AddScaled adds factor times other to m.
func (m *Matrix) AddScaled(other *Matrix, factor complex128) {
	for row := range m {
		for column := range m[row] {
			m[row][column] += factor * other[row][column]
		}
	}
}

// Invert returns the inverse of the rows and columns of m that are in set, and false if they are singular.
func (m *Matrix) Invert(set Set) (inverse Matrix, isRegular bool) {
	const singularRatio = 1e-7
	largest := 0.0
	for _, row := range set.ListIndexes() {
		for _, column := range set.ListIndexes() {
			largest = max(largest, cmplx.Abs(m[row][column]))
		}
	}
	padded := NewDiagonal(All&^set, complex(largest, 0))
	for _, row := range set.ListIndexes() {
		for _, column := range set.ListIndexes() {
			padded[row][column] = m[row][column]
		}
	}
	computeCofactor := func(row, column int) complex128 {
		r1, r2, c1, c2 := (row+1)%Count, (row+2)%Count, (column+1)%Count, (column+2)%Count
		return padded[r1][c1]*padded[r2][c2] - padded[r1][c2]*padded[r2][c1]
	}
	var determinant complex128
	for column := range Count {
		determinant += padded[0][column] * computeCofactor(0, column)
	}
	if !(cmplx.Abs(determinant) > singularRatio*largest*largest*largest) {
		return inverse, false
	}
	for _, row := range set.ListIndexes() {
		for _, column := range set.ListIndexes() {
			inverse[row][column] = computeCofactor(column, row) / determinant
		}
	}
	return inverse, true
}
