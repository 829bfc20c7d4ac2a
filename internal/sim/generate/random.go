package generate

import (
	"math"
	"math/rand/v2"
)

// random is the generators' only source of variation.
type random struct{ *rand.Rand }

// newRandom returns one of a seed's independent streams.
func newRandom(seed, stream uint64) random { return random{rand.New(rand.NewPCG(seed, stream))} }

func (r random) drawUniform(low, high float64) float64 { return low + (high-low)*r.Float64() }

// drawInteger includes both bounds.
func (r random) drawInteger(low, high int) int { return low + r.IntN(high-low+1) }

func (r random) drawBool(probability float64) bool { return r.Float64() < probability }

// drawCount rounds mean up or down at random, so that the expected value is mean.
func (r random) drawCount(mean float64) int { return int(mean + r.Float64()) }

func drawElement[T any](r random, elements []T) T { return elements[r.IntN(len(elements))] }

func roundDecimals(value float64, decimalCount int) float64 {
	scale := math.Pow10(decimalCount)
	return math.Round(value*scale) / scale
}
