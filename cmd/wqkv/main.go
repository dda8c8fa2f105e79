// Command wqkv runs a node of the replicated key-value store, and is its client and admin tool.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"bunting.example/wqkv/internal/tools/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal the default action returns, so a second one ends the process at once.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
