// Package rapidseed, when imported, gives a test binary's property tests a fixed seed. -rapid.seed overrides it.
package rapidseed

import (
	"flag"

	_ "pgregory.net/rapid" // defines the flag
)

func init() {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
}
