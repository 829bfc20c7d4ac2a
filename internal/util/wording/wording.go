// Package wording formats numbers and lists for the sentences that operators read.
package wording

import (
	"fmt"
	"strconv"
	"strings"
)

// MaxListedNames bounds the length of a sentence.
const MaxListedNames = 8

// FormatCount separates the thousands of a count of at least 0.
func FormatCount(count int) string {
	digits := strconv.Itoa(count)
	for i := len(digits) - 3; i > 0; i -= 3 {
		digits = digits[:i] + "," + digits[i:]
	}
	return digits
}

// FormatQuantity returns "1 customer" or "1,200 customers".
func FormatQuantity(count int, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return FormatCount(count) + " " + noun + "s"
}

// JoinNames returns "a", "a and b" or "a, b and c". Past MaxListedNames, it counts the rest.
func JoinNames(names []string) string { return JoinFirstNames(names, len(names)) }

// JoinFirstNames is JoinNames for totalCount names. names needs only the first MaxListedNames of them.
func JoinFirstNames(names []string, totalCount int) string {
	switch last := totalCount - 1; {
	case last < 1:
		return strings.Join(names, "")
	case last < MaxListedNames:
		return strings.Join(names[:last], ", ") + " and " + names[last]
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:MaxListedNames], ", "), totalCount-MaxListedNames)
}
