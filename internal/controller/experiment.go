package controller

import (
	"os"
	"strconv"
)

func envInt(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return fallback
}
var slowLossCopies = envInt("LOSS", 3)
var slowResultCopies, slowEvidenceCopies = envInt("RES", 3), envInt("EVI", 3)
