package security

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"
)

// nodeServerName is a DNS name in every node certificate and in no client certificate.
// wqkv's own dialers verify it instead of the host, so a node can change its address.
const nodeServerName = "node.wqkv.internal"

// reloadInterval is the shortest time between two reads of the files.
const reloadInterval = time.Second

// Files are the paths of a credential, in PEM format. The zero value means no TLS.
type Files struct {
	// CA contains one or more trusted certificates.
	CA          string
	Certificate string
	Key         string
}

// IsSet reports whether any path is given.
func (f Files) IsSet() bool { return f != Files{} }

type material struct {
	roots       *x509.CertPool
	certificate tls.Certificate
	// expiry is when the chain stops being valid. It is set only for a node.
	expiry time.Time
}

func (f Files) load() (*material, error) {
	if f.CA == "" || f.Certificate == "" || f.Key == "" {
		return nil, fmt.Errorf("TLS requires a CA, a certificate and a key; got CA %q, certificate %q, key %q", f.CA, f.Certificate, f.Key)
	}
	encodedRoots, err := os.ReadFile(f.CA)
	if err != nil {
		return nil, fmt.Errorf("load CA: %w", err)
	}
	loaded := &material{roots: x509.NewCertPool()}
	if !loaded.roots.AppendCertsFromPEM(encodedRoots) {
		return nil, fmt.Errorf("load CA: %s has no PEM certificate", f.CA)
	}
	if loaded.certificate, err = tls.LoadX509KeyPair(f.Certificate, f.Key); err != nil {
		return nil, fmt.Errorf("load certificate %s with key %s: %w", f.Certificate, f.Key, err)
	}
	if err := CheckName(loaded.certificate.Leaf.Subject.CommonName); err != nil {
		return nil, fmt.Errorf("load certificate %s: %w", f.Certificate, err)
	}
	return loaded, nil
}

func (m *material) buildVerifyOptions(chain []*x509.Certificate, usage x509.ExtKeyUsage) x509.VerifyOptions {
	options := x509.VerifyOptions{Roots: m.roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	return options
}

// verifyNodeChain returns every path from chain[0] to a trusted CA that allows usage.
func (m *material) verifyNodeChain(chain []*x509.Certificate, usage x509.ExtKeyUsage) ([][]*x509.Certificate, error) {
	if len(chain) == 0 {
		return nil, errors.New("the node presented no certificate")
	}
	options := m.buildVerifyOptions(chain, usage)
	options.DNSName = nodeServerName
	if unit := RoleNode.formatUnit(); !slices.Equal(chain[0].Subject.OrganizationalUnit, []string{unit}) {
		return nil, fmt.Errorf("certificate %q is not a node certificate: expected OU=%s", chain[0].Subject, unit)
	}
	return chain[0].Verify(options)
}

// verifyOwnNodeChain sets expiry. It verifies twice because x509 accepts a chain that allows any one of several usages.
func (m *material) verifyOwnNodeChain() error {
	chain, err := x509.ParseCertificates(slices.Concat(m.certificate.Certificate...))
	if err != nil {
		return err
	}
	if _, err := m.verifyNodeChain(chain, x509.ExtKeyUsageServerAuth); err != nil {
		return err
	}
	paths, err := m.verifyNodeChain(chain, x509.ExtKeyUsageClientAuth)
	if err != nil {
		return fmt.Errorf("a node needs the extended key usage clientAuth to connect to its peers: %w", err)
	}
	m.expiry = findExpiry(paths)
	return nil
}

// findExpiry returns when the last of paths, which are verified chains of one certificate, stops being valid.
func findExpiry(paths [][]*x509.Certificate) (expiry time.Time) {
	for _, path := range paths {
		first := slices.MinFunc(path, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(expiry) {
			expiry = first.NotAfter
		}
	}
	return expiry
}

// Credential is a certificate and the CAs that it trusts. New connections use
// changed files without a restart; established ones keep their certificates until those expire.
type Credential struct {
	load   func() (*material, error)
	logger *slog.Logger

	mutex    sync.Mutex
	current  *material
	loadedAt time.Time
}

// loadClientCredential loads the credential of a client. The nodes judge the first certificate; a reload keeps it unless the new one is valid.
func loadClientCredential(files Files) (*Credential, error) {
	credential, err := newCredential(files.load, slog.Default())
	if err != nil {
		return nil, err
	}
	credential.load = func() (*material, error) {
		loaded, err := files.load()
		if err != nil {
			return nil, err
		}
		credential.mutex.Lock()
		current := credential.current
		credential.mutex.Unlock()
		if slices.EqualFunc(loaded.certificate.Certificate, current.certificate.Certificate, bytes.Equal) {
			return loaded, nil
		} else if getRole(loaded.certificate.Leaf.Subject) == RoleNone {
			return nil, fmt.Errorf("certificate %s has no role: expected one OU, such as %s", files.Certificate, RoleWrite.formatUnit())
		}
		// Nodes may trust a CA for clients that the client's own file lacks. The issuer is not checked then.
		checksIssuer := current.verifyClientChain(current.certificate.Leaf.NotBefore) == nil || current.verifyClientChain(time.Now()) == nil
		renewed := material{roots: current.roots, certificate: loaded.certificate}
		if leaf, now := loaded.certificate.Leaf, time.Now(); now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
			return nil, fmt.Errorf("certificate %s is valid only from %v to %v", files.Certificate, leaf.NotBefore, leaf.NotAfter)
		} else if err := loaded.verifyClientChain(now); err != nil && checksIssuer && renewed.verifyClientChain(now) != nil {
			return nil, fmt.Errorf("verify certificate %s against CA %s: %w", files.Certificate, files.CA, err)
		}
		return loaded, nil
	}
	return credential, nil
}

func (m *material) verifyClientChain(now time.Time) error {
	chain, err := x509.ParseCertificates(slices.Concat(m.certificate.Certificate...))
	if err == nil {
		options := m.buildVerifyOptions(chain, x509.ExtKeyUsageClientAuth)
		options.CurrentTime = now
		_, err = chain[0].Verify(options)
	}
	return err
}

// LoadNodeCredential loads the credential of a node, which must be a valid node certificate of its own CA.
func LoadNodeCredential(files Files, logger *slog.Logger) (*Credential, error) {
	return newCredential(func() (*material, error) {
		loaded, err := files.load()
		if err != nil {
			return nil, err
		}
		if err := loaded.verifyOwnNodeChain(); err != nil {
			return nil, fmt.Errorf("verify certificate %s against CA %s: %w", files.Certificate, files.CA, err)
		}
		return loaded, nil
	}, logger)
}

func newCredential(load func() (*material, error), logger *slog.Logger) (*Credential, error) {
	loaded, err := load()
	if err != nil {
		return nil, err
	}
	return &Credential{load: load, logger: logger, current: loaded, loadedAt: time.Now()}, nil
}

// getMaterial reloads stale files. Only the caller that claims the reload waits
// for the disk, so a stalled disk blocks at most one handshake per reloadInterval.
func (c *Credential) getMaterial() *material {
	c.mutex.Lock()
	current, stale := c.current, time.Since(c.loadedAt) >= reloadInterval
	if stale {
		c.loadedAt = time.Now()
	}
	c.mutex.Unlock()
	if !stale {
		return current
	}
	loaded, err := c.load()
	if err != nil {
		c.logger.Warn("certificate reload failed; the previous certificate stays in use", "error", err)
		return current
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.current = loaded
	return loaded
}

// GetExpiry returns the earliest expiry in the chain that a node's new connections use, its CA included.
func (c *Credential) GetExpiry() time.Time { return c.getMaterial().expiry }

// GetLoadedExpiry is GetExpiry without a reload, for a caller that must not wait for the disk.
func (c *Credential) GetLoadedExpiry() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.current.expiry
}

// BuildServerConfig returns the TLS configuration of a node's listener. A client
// certificate is optional so that health checks need none; see Identify.
func (c *Credential) BuildServerConfig() *tls.Config {
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		current := c.getMaterial()
		return &tls.Config{
			MinVersion:             tls.VersionTLS12,
			NextProtos:             []string{"h2", "http/1.1"},
			Certificates:           []tls.Certificate{current.certificate},
			ClientAuth:             tls.VerifyClientCertIfGiven,
			ClientCAs:              current.roots,
			SessionTicketsDisabled: true,
			// A new connection would otherwise split a probe of its path into small packets.
			DynamicRecordSizingDisabled: true,
		}, nil
	}}
}

// BuildClientConfig returns the TLS configuration for dialing nodes.
func (c *Credential) BuildClientConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// As in BuildServerConfig.
		DynamicRecordSizingDisabled: true,
		// RootCAs cannot change after first use, so VerifyConnection replaces the built-in verification.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := c.getMaterial().verifyNodeChain(state.PeerCertificates, x509.ExtKeyUsageServerAuth)
			return err
		},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &c.getMaterial().certificate, nil
		},
	}
}

// LoadClientConfig returns the TLS configuration of a client, or nil if files is not set.
func LoadClientConfig(files Files) (*tls.Config, error) {
	if !files.IsSet() {
		return nil, nil
	}
	credential, err := loadClientCredential(files)
	if err != nil {
		return nil, err
	}
	return credential.BuildClientConfig(), nil
}
