package restore

import (
	"os"
	"strings"
)

var variants = os.Getenv("PLAN_ON")

// hasVariant reports whether PLAN_ON names an experimental variant.
func hasVariant(name string) bool { return strings.Contains(variants, name) }
