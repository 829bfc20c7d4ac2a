// Package spreadsheet keeps users' text in a CSV file from being evaluated.
package spreadsheet

import (
	"strings"
	"unicode"
)

// EscapeFormula puts an apostrophe before text that a spreadsheet would evaluate.
func EscapeFormula(text string) string {
	if strings.IndexAny(strings.TrimLeftFunc(text, unicode.IsSpace), "=+-@＝＋－＠") == 0 {
		return "'" + text
	}
	return text
}
