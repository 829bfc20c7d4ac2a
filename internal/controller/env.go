package controller

import (
	"os"
	"strconv"
)

func env(name string, value int) int {
	if n, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return n
	}
	return value
}

var envI4 = env("I4", 1)
var envSags, envRT, envRW = env("SAGS", 0), env("RT", 100000), env("RW", 400)
var envQuiet, envDone, envCut = env("QUIET", 0), env("DONE", 3), env("CUTC", 3)
