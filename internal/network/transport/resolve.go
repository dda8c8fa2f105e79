package transport

// A resolver needs 5 s to pass over a silent DNS server, which is longer than most dials may take. So a lookup
// outlives the dial that began it, and a name's last addresses are used while its lookups are slow or fail.
// An outdated address is safe, because requests and handshakes name their node and cluster.

import (
	"context"
	"net"
	"sync"
	"time"
)

const (
	// lookupGracePeriod is how long a lookup may take before the last addresses are used.
	lookupGracePeriod = 100 * time.Millisecond
	lookupTimeout     = time.Minute
	maxCachedHosts    = 1 << 14
	// dialStagger is the head start of each address over the next, as in net.Dialer.FallbackDelay.
	dialStagger = 300 * time.Millisecond
)

var processHosts = hostCache{lookUpHost: net.DefaultResolver.LookupHost}

type hostCache struct {
	lookUpHost func(ctx context.Context, host string) ([]string, error)

	mutex   sync.Mutex
	lookups map[string]*hostLookup // the latest of each host
}

type hostLookup struct {
	previousIPs []string
	startedAt   time.Time
	done        chan struct{}
	// ips and err are valid once done is closed. After a failure, ips is previousIPs.
	ips []string
	err error
}

// startLookup returns the running lookup of host, or starts one.
func (c *hostCache) startLookup(host string) *hostLookup {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	lookup := &hostLookup{startedAt: time.Now(), done: make(chan struct{})}
	if latest := c.lookups[host]; latest != nil {
		select {
		case <-latest.done:
			lookup.previousIPs = latest.ips
		default:
			return latest
		}
	} else if c.lookups == nil || len(c.lookups) >= maxCachedHosts {
		c.lookups = map[string]*hostLookup{}
	}
	c.lookups[host] = lookup
	go func() {
		defer close(lookup.done)
		ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
		defer cancel()
		if lookup.ips, lookup.err = c.lookUpHost(ctx, host); lookup.err != nil && lookup.previousIPs != nil {
			lookup.ips, lookup.err = lookup.previousIPs, nil
		}
	}()
	return lookup
}

func (c *hostCache) resolveHost(ctx context.Context, host string) ([]string, error) {
	if host == "" || net.ParseIP(host) != nil {
		return []string{host}, nil
	}
	lookup := c.startLookup(host)
	var gracePeriodEnd <-chan time.Time
	if lookup.previousIPs != nil {
		gracePeriodEnd = time.After(lookupGracePeriod - time.Since(lookup.startedAt))
	}
	select {
	case <-lookup.done:
		return lookup.ips, lookup.err
	case <-gracePeriodEnd:
		return lookup.previousIPs, nil
	case <-ctx.Done():
		return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: ctx.Err().Error(), Name: host, IsTimeout: true}
	}
}

// ResolveAddress returns the IP addresses, with the port, of address (host:port).
func ResolveAddress(ctx context.Context, address string) (resolved []string, err error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ips, err := processHosts.resolveHost(ctx, host)
	for _, ip := range ips {
		resolved = append(resolved, net.JoinHostPort(ip, port))
	}
	return resolved, err
}

// DialHTTP is DialAddress as the DialContext of an http.Transport.
func DialHTTP(ctx context.Context, _, address string) (net.Conn, error) {
	return DialAddress(ctx, new(net.Dialer), address)
}

// DialAddress is dialer.DialContext for TCP, with the addresses of ResolveAddress. dialer.Timeout excludes the lookup.
func DialAddress(ctx context.Context, dialer *net.Dialer, address string) (conn net.Conn, err error) {
	resolved, err := ResolveAddress(ctx, address)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	type outcome struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	for pendingCount := 0; pendingCount > 0 || len(resolved) > 0; {
		var stagger <-chan time.Time
		if len(resolved) > 0 {
			go func(address string) {
				conn, err := dialer.DialContext(ctx, "tcp", address)
				outcomes <- outcome{conn, err}
			}(resolved[0])
			pendingCount, resolved, stagger = pendingCount+1, resolved[1:], time.After(dialStagger)
		}
		select {
		case <-stagger:
		case dialed := <-outcomes:
			if pendingCount--; conn == nil {
				conn, err = dialed.conn, dialed.err
			} else if dialed.conn != nil {
				dialed.conn.Close()
			}
			if conn != nil {
				resolved = nil
				cancel()
			}
		}
	}
	return conn, err
}
