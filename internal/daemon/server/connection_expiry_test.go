package server

import (
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"bunting.example/wqkv/internal/network/security"
	"bunting.example/wqkv/internal/network/transport"
)

func TestConnectionIsClosedWhenEitherCertificateExpires(t *testing.T) {
	for _, expiring := range []security.Subject{{Name: "payments", Role: security.RoleWrite}, {Name: "n1", Role: security.RoleNode}} {
		t.Run(expiring.Name, func(t *testing.T) {
			t.Parallel()
			directory, config := t.TempDir(), buildTestConfig(t, "n1")
			config.TLS, _ = issueCredential(t, directory, "n1", security.RoleNode)
			clientFiles, _ := issueCredential(t, directory, "payments", security.RoleWrite)
			requireNoError(t, security.CreateCertificates(security.IssueOptions{
				Directory: directory, Subjects: []security.Subject{expiring}, Validity: 6 * time.Second, Renew: true,
			}))
			files := security.GetFiles(directory, expiring.Name)
			certificate, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
			requireNoError(t, err)
			clientTLS, err := security.LoadClientConfig(clientFiles)
			requireNoError(t, err)
			node := startNode(t, config, clientTLS)

			// An upgraded session has left the HTTP server, and no timeout ends it.
			conn, err := tls.Dial("tcp", node.address, clientTLS)
			requireNoError(t, err)
			defer conn.Close()
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.url+transport.SessionPath, nil)
			requireNoError(t, err)
			request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {transport.Protocol}, "Wqkv-Protocol-Version": {"4"}}
			requireNoError(t, request.Write(conn))
			if statusCode, body := node.sendHTTP(t, "/wqkv.v1.Admin/GetNodeInfo", "{}", nil); statusCode != http.StatusOK {
				t.Fatalf("before the expiry, the status is %d: %s", statusCode, body)
			}

			expiry := certificate.Leaf.NotAfter
			requireNoError(t, conn.SetReadDeadline(expiry.Add(15*time.Second)))
			received, err := io.ReadAll(conn)
			if errors.Is(err, os.ErrDeadlineExceeded) || time.Now().Before(expiry) {
				t.Fatalf("the session ended at %v with error %v after %q, expected its close at %v", time.Now(), err, received, expiry)
			}
			waitUntil(t, "calls on the HTTP/2 connection fail", func() bool {
				response, err := node.httpClient.Get(node.url + "/healthz")
				if err == nil {
					response.Body.Close()
				}
				return err != nil
			})
		})
	}
}
