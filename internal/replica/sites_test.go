package replica_test

import (
	"strings"
	"testing"

	"fenmark.example/fenmark/internal/replica"
)

func TestFindCriticalSites(t *testing.T) {
	for _, c := range []struct {
		sites         string
		reachableMask uint32
		expected      string
	}{
		{",,", 0b111, ""},
		{"a,b,c", 0b111, ""},
		{"a,b,c", 0b101, "a,c"},
		{"a,b,a", 0b111, "a"},
		{"a,a,b,b", 0b1111, "a,b"},
		{"a,a,b,b,c", 0b11111, ""},
		{"a,a,b,b,c", 0b11110, "b"},
		{"a,a,b,b,c", 0b01111, "a,b"},
	} {
		sites := strings.Split(c.sites, ",")
		critical := replica.FindCriticalSites(sites, c.reachableMask, len(sites))
		if actual := strings.Join(critical, ","); actual != c.expected {
			t.Errorf("sites %s with mask %b give %q, expected %q", c.sites, c.reachableMask, actual, c.expected)
		}
	}
}
