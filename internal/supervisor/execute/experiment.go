package execute

import (
	"os"
	"slices"
	"strings"
)

var experiments = strings.Split(os.Getenv("EXP"), ",")

func exp(name string) bool { return slices.Contains(experiments, name) }
