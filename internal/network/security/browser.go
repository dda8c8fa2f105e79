package security

import (
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

// CheckOrigin refuses a request that a page of another origin made through a browser.
// Unlike http.CrossOriginProtection it covers GET too, because framed connections and
// profiles start with one. A link to the status page at "/" is allowed.
func CheckOrigin(request *http.Request) error {
	if origin := request.Header.Get("Origin"); origin != "" {
		if parsed, err := url.Parse(origin); err != nil || parsed.Host != request.Host {
			return fmt.Errorf("cross-origin request from %.100q is not allowed", origin)
		}
	}
	switch request.Header.Get("Sec-Fetch-Site") {
	case "", "none", "same-origin":
		return nil
	}
	if request.Method == http.MethodGet && request.URL.Path == "/" && request.Header.Get("Sec-Fetch-Dest") == "document" {
		return nil
	}
	return errors.New("cross-origin request is not allowed")
}

// CheckLoopbackHost refuses a Host header that DNS rebinding can produce. A browser sends
// the page's DNS name and the port that it connected to, so these forms are allowed:
//   - none, as in HAProxy's HTTP/1.0 health check;
//   - localhost and IP addresses, alone or in the comma-separated list of a gRPC library;
//   - one label without a port, such as the name of an nginx upstream.
func CheckLoopbackHost(request *http.Request) error {
	if !strings.ContainsAny(request.Host, ".:") {
		return nil
	}
	// grpcio percent-encodes the separators of a list.
	addresses, err := url.PathUnescape(request.Host)
	if err != nil {
		addresses = request.Host
	}
	for address := range strings.SplitSeq(addresses, ",") {
		host := (&url.URL{Host: address}).Hostname()
		if _, err := netip.ParseAddr(host); err != nil && !strings.EqualFold(host, "localhost") {
			return fmt.Errorf("host %.100q is not allowed on a loopback connection without TLS; use localhost or an IP address", request.Host)
		}
	}
	return nil
}
