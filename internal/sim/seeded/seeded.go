// Package seeded holds the random distributions of the generators and the
// randomized tests. Changing one changes what every recorded seed draws.
package seeded

import (
	"math"
	"math/rand/v2"
)

// Random is one stream of pseudorandom values. Copies share their state.
type Random struct{ *rand.Rand }

// NewRandom returns one of a seed's independent streams.
func NewRandom(seed, stream uint64) Random { return Random{rand.New(rand.NewPCG(seed, stream))} }

// DrawBool returns true with the given probability.
func (r Random) DrawBool(probability float64) bool { return r.Float64() < probability }

// DrawInteger includes both bounds.
func (r Random) DrawInteger(low, high int) int { return low + r.IntN(high-low+1) }

// DrawUniform includes low and excludes high.
func (r Random) DrawUniform(low, high float64) float64 { return low + (high-low)*r.Float64() }

// DrawLogUniform returns a value whose logarithm is uniform. low must be positive.
func (r Random) DrawLogUniform(low, high float64) float64 {
	return low * math.Pow(high/low, r.Float64())
}

// DrawRounded rounds mean up or down at random, so that the expected value is mean.
func (r Random) DrawRounded(mean float64) int { return int(mean + r.Float64()) }

// DrawElement returns one of elements, which must not be empty. random is a
// Random, or a type that embeds one.
func DrawElement[T any](random interface{ IntN(int) int }, elements ...T) T {
	return elements[random.IntN(len(elements))]
}
