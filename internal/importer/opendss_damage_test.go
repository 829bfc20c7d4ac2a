package importer

import (
	"math/rand/v2"
	"regexp"
	"runtime/debug"
	"testing"
)

// A script with a few tokens replaced must give a network or an error, and never a panic.
func TestDamagedOpenDSSScriptDoesNotPanic(t *testing.T) {
	const caseCount = 500
	sample := []byte(readText(t, openDSSSample))
	spans := regexp.MustCompile(`[\w.%]+`).FindAllIndex(sample, -1)
	extras := []string{
		"0",
		"-1",
		"1",
		"2",
		"3",
		"4",
		"1e300",
		"",
		"phases=2",
		"phases=1",
		"windings=3",
		"conn=delta",
		"n2.0",
		"n2.4",
		"n3.1.1",
		"enabled=no",
		"like=RegB",
		"winding=1",
		"switch=y",
		"bus=n5",
		"reversible=y",
		"\n",
		"\nOpen Line.Far\n",
	}
	random, importedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range caseCount {
		var text []byte
		end := 0
		for _, span := range spans {
			if random.IntN(len(spans)) >= 2 {
				continue
			}
			other := spans[random.IntN(len(spans))]
			token := sample[other[0]:other[1]]
			if random.IntN(3) > 0 {
				token = []byte(extras[random.IntN(len(extras))])
			}
			text, end = append(append(text, sample[end:span[0]]...), token...), span[1]
		}
		text = append(text, sample[end:]...)
		func() {
			defer func() {
				if failure := recover(); failure != nil {
					t.Fatalf("panic %v for:\n%s\n%s", failure, text, debug.Stack())
				}
			}()
			if result, err := Import(openDSSSample, text, Options{}); err == nil {
				result.Network.Marshal()
				importedCount++
			}
		}()
	}
	if importedCount == 0 || importedCount == caseCount {
		t.Errorf("%d of %d scripts were imported, expected some but not all", importedCount, caseCount)
	}
}
