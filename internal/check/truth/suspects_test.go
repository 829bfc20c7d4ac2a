package truth

import "testing"

func TestModelChangeClearsNoPartOfASuspect(t *testing.T) {
	const unknown, none, repair = restrictionUnknown, restrictionNone, restrictionRepair
	for name, c := range map[string]struct {
		earlier, present []restriction
		hasMark          bool
		expectedIndex    int
	}{
		"split that keeps both parts":     {[]restriction{repair, repair}, []restriction{repair, repair}, false, -1},
		"split that clears the first":     {[]restriction{repair, repair}, []restriction{none, repair}, false, 0},
		"split that clears the second":    {[]restriction{repair, repair}, []restriction{repair, none}, true, 1},
		"clearing beside an unknown part": {[]restriction{repair, repair}, []restriction{unknown, none}, false, 1},
		"merge that keeps the suspect":    {[]restriction{none, repair}, []restriction{repair, repair}, false, -1},
		"merge that drops the suspect":    {[]restriction{none, repair}, []restriction{none, none}, false, 1},
		"new suspect":                     {[]restriction{none, none}, []restriction{none, repair}, false, 1},
		"new suspect after a mark":        {[]restriction{none, none}, []restriction{none, repair}, true, -1},
	} {
		if index := findForbiddenChange(c.earlier, c.present, c.hasMark); index != c.expectedIndex {
			t.Errorf("%s: index = %d, expected %d", name, index, c.expectedIndex)
		}
	}
}
