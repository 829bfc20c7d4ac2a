package opendss

// curve is an XYCurve. The empty one is 1 everywhere.
type curve struct{ x, y []float64 }

func readCurve(reference value) (k curve) {
	values, _ := reference.findReference("xycurve")
	count := -1
	for _, v := range values {
		if v.Name == "npts" {
			count = v.parseCount(1 << 20)
		}
		if v.Name != "points" && v.Name != "xarray" && v.Name != "yarray" {
			continue
		}
		var numbers []float64
		for _, element := range v.splitArray() {
			numbers = append(numbers, element.parseNumber())
		}
		switch v.Name {
		case "xarray":
			k.x = numbers
		case "yarray":
			k.y = numbers
		default:
			k = curve{}
			for ; len(numbers) >= 2; numbers = numbers[2:] {
				k.x, k.y = append(k.x, numbers[0]), append(k.y, numbers[1])
			}
		}
	}
	if count < 0 {
		count = len(k.x)
	}
	isValid := count > 0 && count <= min(len(k.x), len(k.y))
	for index := 1; isValid && index < count; index++ {
		isValid = k.x[index] > k.x[index-1]
	}
	if isValid {
		return curve{k.x[:count], k.y[:count]}
	} else if values != nil {
		reference.reportProblem("is %.80q, expected a curve of npts points with increasing x", reference.Value)
	}
	return curve{}
}

// interpolateAt extends the first and the last segment beyond the points.
func (k curve) interpolateAt(x float64) float64 {
	switch len(k.x) {
	case 0:
		return 1
	case 1:
		return k.y[0]
	}
	end := 1
	for end < len(k.x)-1 && k.x[end] < x {
		end++
	}
	return k.y[end-1] + (k.y[end]-k.y[end-1])*(x-k.x[end-1])/(k.x[end]-k.x[end-1])
}
