package fieldlink

import (
	"bytes"
	"slices"
	"testing"
)

func TestBundleRestoresEachSealedDatagram(t *testing.T) {
	key, replica, hop := GenerationKey{Generation: 1}.deriveUplinkKey(), ReplicaAddress(2), ControllerAddress(7)
	for _, isUplink := range []bool{true, false} {
		orderEnds := func(controller Address) (from, to Address) {
			if isUplink {
				return controller, replica
			}
			return replica, controller
		}
		var expected [][]byte
		for _, index := range []int{7, 20_000} {
			from, to := orderEnds(ControllerAddress(index))
			expected = append(expected, key.seal(kindPlain, from, to, []byte("payload")).Data)
		}
		from, to := orderEnds(hop)
		bundle := BuildBundle(from, to, expected).Data
		if actual := SplitBundle(bundle); !slices.EqualFunc(actual, expected, bytes.Equal) {
			t.Errorf("SplitBundle returned %x, expected %x", actual, expected)
		}
		if actual := SplitBundle(bundle[:len(bundle)-1]); !slices.EqualFunc(actual, expected[:1], bytes.Equal) {
			t.Errorf("SplitBundle of a truncated bundle returned %x, expected %x", actual, expected[:1])
		}
	}
}
