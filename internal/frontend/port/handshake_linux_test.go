package port

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"runtime"
	"testing"
	"time"
)

// blockingSigner stands for a busy CPU.
type blockingSigner struct {
	crypto.Signer
	started, resumed chan struct{}
}

func (s blockingSigner) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	s.started <- struct{}{}
	<-s.resumed
	return s.Signer.Sign(random, digest, options)
}

// helloOnlyConn ends its output after the ClientHello, as the server sees a dial that has timed out.
type helloOnlyConn struct{ *net.TCPConn }

func (c helloOnlyConn) Write(buffer []byte) (int, error) {
	defer c.CloseWrite() //nolint:errcheck // A failure shows as the test's timeout.
	return c.TCPConn.Write(buffer)
}

// K460: every abandoned handshake was computed, beside all others.
func TestBusyServerSignsNoAbandonedHandshake(t *testing.T) {
	slotCount := runtime.GOMAXPROCS(0)
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
	if err != nil {
		t.Fatal(err)
	}
	signer := blockingSigner{key, make(chan struct{}, slotCount+2), make(chan struct{})}
	inner, err := ListenTCP("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: signer}}}
	listener := newHandshakeListener(inner, config, newStallGuard(&Config{BufferBytes: 1 << 20, StallTimeout: time.Hour}))
	defer listener.Close()
	results := make(chan error, slotCount+2)
	startHandshake := func(isAbandoned bool) {
		socket, err := net.Dial("tcp", inner.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { socket.Close() })
		if isAbandoned {
			socket = helloOnlyConn{socket.(*net.TCPConn)}
		}
		go func() { results <- tls.Client(socket, &tls.Config{InsecureSkipVerify: true}).Handshake() }()
	}

	for range slotCount {
		startHandshake(false)
		<-signer.started
	}
	startHandshake(false)
	startHandshake(true)
	select {
	case <-signer.started:
		t.Fatalf("over %d handshakes compute at once", slotCount)
	case err := <-results:
		if err == nil {
			t.Fatal("a handshake ended without a signature")
		}
	}
	close(signer.resumed)
	for range slotCount + 1 {
		if err := <-results; err != nil {
			t.Errorf("the handshake of a caller that waited failed: %v", err)
		}
	}
	if count := len(signer.started); count != 1 {
		t.Errorf("%d queued handshakes were signed, expected 1", count)
	}
}
