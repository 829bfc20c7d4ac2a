package importer

import "slices"

// removeNegativeStarImpedances rearranges each three-winding transformer on a feeder in which a winding's share of
// the resistance or reactance is negative, which a line cannot be. The impedance from the supply to each other winding stays.
func (c *circuit) removeNegativeStarImpedances() {
	for index := range c.buses {
		star := &c.buses[index]
		if !star.isStar || star.parent == nil {
			continue
		}
		_, supply := star.parent.referTo(index)
		// shift moves from the supplying winding to each of the others.
		shift := complex(min(0, real(supply)), min(0, imag(supply)))
		others := slices.DeleteFunc(slices.Clone(star.branches), func(b *branch) bool { return b == star.parent })
		for _, b := range others {
			_, impedance := b.referTo(index)
			shift = complex(selectShift(real(shift), real(impedance)), selectShift(imag(shift), imag(impedance)))
		}
		if shift == 0 {
			continue
		}
		c.addNote("assumed: a winding's negative share of a three-winding transformer's impedance is part of the other windings", star.id)
		for _, b := range star.branches {
			_, impedance := b.referTo(index)
			if b == star.parent {
				impedance -= shift
			} else {
				impedance += shift
			}
			b.impedance = impedance * complex(b.ratio*b.ratio, 0) // The star is ends[0] of every winding.
		}
	}
}

// selectShift returns shift, or the larger one that makes share zero.
func selectShift(shift, share float64) float64 {
	if share < 0 {
		return max(shift, -share)
	}
	return shift
}
