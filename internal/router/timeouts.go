package router

import "time"

// The timeouts of the routing logic are in core/timeouts.go.
const (
	// DefaultTimeout is the default of Config.Timeout. It covers a failover beside nodes that are 800 ms slow.
	DefaultTimeout = 5 * time.Second
	// defaultIdleTimeout is the default of Config.IdleTimeout. A rare caller then pays one dial a minute at most.
	defaultIdleTimeout = time.Minute
	// dialTimeout allows a TLS handshake and the upgrade with a node that is 800 ms slow.
	dialTimeout = 4 * time.Second
	// maxLoopWait is how late an idle loop closes a socket that accepts nothing.
	maxLoopWait = 10 * time.Second
	// pacedRoundInterval separates the rounds of a busy loop. Without it,
	// a busy client sends five requests per frame: see journal/client-cpu.md.
	pacedRoundInterval = 300 * time.Microsecond
	// maxScanDuration keeps a Scan of a rare prefix well within DefaultTimeout.
	maxScanDuration = time.Second
)
