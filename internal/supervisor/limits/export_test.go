package limits

import "fenmark.example/fenmark/internal/grid"

// ListLoadings returns the loading of each rated element of source 0, by kind and index: the exact one, or with isBound that of boundLoading for scales from 1.
func (c *Checker) ListLoadings(s State, isBound bool) map[[2]int32]float64 {
	f, loadings := &c.flow, map[[2]int32]float64{}
	if f.buildTree(c.model, s.IsClosed, s.LoadScale, scope{0, grid.None}); isBound {
		f.widenLoads(1)
	}
	f.solve(isBound)
	for index := range int32(len(f.nodes)) {
		kinds := []Kind{f.nodes[index].branch.kind}
		if index > 0 && f.isFeederHead(&f.nodes[index]) {
			kinds = append(kinds, FeederRating)
		}
		for _, kind := range kinds {
			m := f.measure(index, kind)
			if isBound {
				m.value = f.boundLoading(&m, 1)
			}
			loadings[[2]int32{int32(m.kind), m.index}] = m.value
		}
	}
	return loadings
}
