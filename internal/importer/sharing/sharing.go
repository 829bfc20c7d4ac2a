// Package sharing divides the rating of an element among the sources or feeders that load it. A network has no limit
// on their sum, so the element keeps its rating only if each of them keeps a part of it.
package sharing

const (
	// Note introduces the list of the elements whose ratings were divided.
	Note = "assumed: sources or feeders that share a rating have fixed parts of it, by their loads and own ratings"
	// minRatingKVA replaces a rating that nothing is left of, since 0 is unlimited.
	minRatingKVA = 1
)

// Claim is one user of a shared rating. The shared element carries Share times its flow.
type Claim struct {
	Share, LoadKVA, RatingKVA float64
}

// DivideRating lowers the ratings of claims until they fit capacityKVA together, and reports whether any fell. Each
// keeps its load and the same fraction of its headroom. If the loads alone do not fit, those are scaled down.
func DivideRating(capacityKVA float64, claims []Claim) (isLowered bool) {
	const roundingError = 1e-5
	loadKVA, ratingKVA := 0.0, 0.0
	for i := range claims {
		c := &claims[i]
		c.LoadKVA = min(c.LoadKVA, c.RatingKVA)
		loadKVA, ratingKVA = loadKVA+c.Share*c.LoadKVA, ratingKVA+c.Share*c.RatingKVA
	}
	if capacityKVA = max(capacityKVA, 0); ratingKVA <= capacityKVA*(1+roundingError) {
		return false
	}
	for i := range claims {
		if c := &claims[i]; loadKVA > capacityKVA {
			c.RatingKVA = c.LoadKVA * capacityKVA / loadKVA
		} else {
			c.RatingKVA = c.LoadKVA + (c.RatingKVA-c.LoadKVA)*(capacityKVA-loadKVA)/(ratingKVA-loadKVA)
		}
		claims[i].RatingKVA = max(claims[i].RatingKVA, minRatingKVA)
	}
	return true
}
