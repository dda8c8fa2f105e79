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

// CheckLoopbackHost refuses a Host header that DNS rebinding can produce: any name
// other than localhost. An IP address involves no DNS.
func CheckLoopbackHost(request *http.Request) error {
	host := (&url.URL{Host: request.Host}).Hostname()
	if strings.EqualFold(host, "localhost") {
		return nil
	}
	if _, err := netip.ParseAddr(host); err != nil {
		return fmt.Errorf("host %.100q is not allowed on a loopback connection without TLS; use localhost or an IP address", host)
	}
	return nil
}
