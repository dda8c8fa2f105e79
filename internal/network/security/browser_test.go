package security

import (
	"net/http"
	"testing"
)

func TestLoopbackHostAllowsProxiesAndRefusesRebinding(t *testing.T) {
	for host, isAllowed := range map[string]bool{
		"": true, "wqkv_backend": true, "localhost:7400": true, "127.0.0.1": true, "[::1]:7400": true,
		"127.0.0.1:7400,127.0.0.1:7401": true, "127.0.0.1:7400%2C127.0.0.1:7401": true, "[::1]:7400,[::1]:7401": true,

		"page.example": false, "page.example:7400": false, "page:7400": false, "page.:7400": false, "localhost.page.example:7400": false,
		"127.0.0.1.page.example:7400": false, "127.0.0.1,page.example:7400": false, "page.example,127.0.0.1:7400": false, "%.example": false,
	} {
		if err := CheckLoopbackHost(&http.Request{Host: host}); (err == nil) != isAllowed {
			t.Errorf("host %q returned %v, expected allowed = %t", host, err, isAllowed)
		}
	}
}
