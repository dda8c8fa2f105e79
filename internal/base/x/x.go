package x

import (
	"os"
	"strconv"
)

func Get(name string, fallback int) int {
	if v, err := strconv.Atoi(os.Getenv("X_" + name)); err == nil {
		return v
	}
	return fallback
}
