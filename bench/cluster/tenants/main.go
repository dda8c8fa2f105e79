// Command tenants measures a large cluster with many small generators, one per machine.
//
// A tenant is a group of generators that share a set of keys. Each tenant is a verified bench run of
// its own, so a slow generator delays and invalidates only its tenant. A step can confine a tenant's
// keys to a few cells, as a sharded service would, or spread them over the whole cluster.
package main

import (
	"fmt"
	"os"
)

func main() {
	commands := map[string]func(arguments []string) error{"run": runGenerator, "report": printReport}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, "usage: tenants run FLAGS | tenants report FLAGS DIRECTORY...")
		os.Exit(2)
	}
	if err := commands[os.Args[1]](os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
