package transport

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowLookupServesLaterDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const failoverDelay = 5 * time.Second
		records := make(chan string, 2)
		records <- "127.0.0.2"
		records <- "127.0.0.3"
		close(records)
		cache := hostCache{lookUpHost: func(ctx context.Context, _ string) ([]string, error) {
			time.Sleep(failoverDelay)
			return []string{<-records}, ctx.Err()
		}}
		for _, expected := range []string{"", "127.0.0.2", "127.0.0.3"} {
			ctx, cancel := context.WithTimeout(t.Context(), connectTimeout)
			ips, err := cache.resolveHost(ctx, "n1.invalid")
			if cancel(); strings.Join(ips, " ") != expected || errors.As(err, new(*net.DNSError)) != (expected == "") {
				t.Errorf("the addresses are %q with the error %v, expected %q", ips, err, expected)
			}
			time.Sleep(failoverDelay)
		}
	})
}

func TestTimelyLookupReplacesLastAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var record string
		cache := hostCache{lookUpHost: func(context.Context, string) ([]string, error) { return []string{record}, nil }}
		for _, record = range []string{"127.0.0.2", "127.0.0.3"} {
			if ips, err := cache.resolveHost(t.Context(), "n1.invalid"); err != nil || strings.Join(ips, " ") != record {
				t.Errorf("the addresses are %q with the error %v, expected %q", ips, err, record)
			}
		}
	})
}

func TestKnownHostIsReachedDuringDNSOutage(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	_, port, _ := net.SplitHostPort(server.Listener.Addr().String())
	records, original := make(chan []string, 1), processHosts.lookUpHost
	records <- []string{"127.0.0.2", "127.0.0.1"} // nothing listens on the first
	defer func() { processHosts.lookUpHost = original }()
	processHosts.lookUpHost = func(_ context.Context, host string) ([]string, error) {
		select {
		case ips := <-records:
			return ips, nil
		default:
			return nil, &net.DNSError{Err: "server misbehaving", Name: host}
		}
	}
	for range 3 {
		if _, err := (Dialer{}).Fetch(t.Context(), "n1.invalid:"+port, Request{Path: "/"}, 1); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := (Dialer{}).Fetch(t.Context(), "n2.invalid:"+port, Request{Path: "/"}, 1); !errors.As(err, new(*net.DNSError)) {
		t.Errorf("a name that never resolved gave the error %v, expected that of DNS", err)
	}
}
