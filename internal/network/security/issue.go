package security

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"bunting.example/wqkv/internal/core/placement"
)

const (
	// DefaultValidity is the lifetime of node and client certificates.
	DefaultValidity = 365 * 24 * time.Hour
	caValidity      = 10 * DefaultValidity
	caName          = "ca"
	// clockSkew backdates certificates so that a machine with a slow clock accepts them.
	clockSkew = time.Hour
)

// Subject is the owner of a certificate.
type Subject struct {
	// Name is the common name, and the base name of the files.
	Name string
	Role Role
	// Hosts are a node's DNS names and IP addresses, which generic clients such as
	// curl verify. The loopback names are always included.
	Hosts []string
}

// IssueOptions are the arguments of CreateCertificates.
type IssueOptions struct {
	Directory string
	Subjects  []Subject
	// Validity defaults to DefaultValidity.
	Validity time.Duration
	// Renew allows existing node and client certificates to be replaced. The CA never is.
	// A node without Hosts keeps those of its previous certificate.
	Renew bool
}

// GetFiles returns the paths at which CreateCertificates stores the credential called name.
func GetFiles(directory, name string) Files {
	base := filepath.Join(directory, name)
	return Files{CA: filepath.Join(directory, caName+".crt"), Certificate: base + ".crt", Key: base + ".key"}
}

// CreateCertificates writes NAME.crt and NAME.key for each subject, signed by the
// directory's ca.crt and ca.key, which it creates if both are absent.
func CreateCertificates(options IssueOptions) error {
	if err := options.validate(); err != nil {
		return err
	}
	if options.Renew {
		options.Subjects = slices.Clone(options.Subjects)
		for index := range options.Subjects {
			if err := options.Subjects[index].prepareRenewal(options.Directory); err != nil {
				return fmt.Errorf("renew certificate %q: %w", options.Subjects[index].Name, err)
			}
		}
	}
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return err
	}
	authority, err := loadOrCreateCA(GetFiles(options.Directory, caName))
	if err != nil {
		return err
	}
	for _, subject := range options.Subjects {
		template := subject.buildTemplate(cmp.Or(options.Validity, DefaultValidity))
		if err := issueCertificate(template, &authority, GetFiles(options.Directory, subject.Name)); err != nil {
			return fmt.Errorf("create certificate %q: %w", subject.Name, err)
		}
	}
	return nil
}

func (o IssueOptions) validate() error {
	if o.Validity < 0 {
		return fmt.Errorf("validity is %v, expected a positive duration", o.Validity)
	}
	names := map[string]bool{caName: true}
	for _, subject := range o.Subjects {
		if err := placement.ValidateNodeName(subject.Name); err != nil {
			return fmt.Errorf("certificate names follow the rules of node names: %w", err)
		}
		switch files := GetFiles(o.Directory, subject.Name); {
		case names[subject.Name]:
			return fmt.Errorf("certificate name %q is reserved or given twice", subject.Name)
		case subject.Role < RoleMonitor || subject.Role > RoleNode:
			return fmt.Errorf("certificate %q has no valid role", subject.Name)
		case subject.Role != RoleNode && len(subject.Hosts) > 0:
			return fmt.Errorf("client certificate %q cannot have hosts", subject.Name)
		case !o.Renew && files.exist():
			return fmt.Errorf("%s or its key already exists; request renewal to replace it", files.Certificate)
		}
		for _, host := range subject.Hosts {
			if net.ParseIP(host) == nil && !hostNamePattern.MatchString(host) {
				return fmt.Errorf("host of certificate %q is %q, expected a DNS name or an IP address, without a port", subject.Name, host)
			}
		}
		names[subject.Name] = true
	}
	return nil
}

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[\w.-]+$`)

// prepareRenewal keeps the previous hosts if s has none. It requires the CA, so
// that a mistyped directory does not yield a certificate that no node trusts.
func (s *Subject) prepareRenewal(directory string) error {
	if authority := GetFiles(directory, caName); !authority.exist() {
		return fmt.Errorf("%s does not exist, expected the directory of the cluster's CA", authority.Certificate)
	}
	encoded, _ := os.ReadFile(GetFiles(directory, s.Name).Certificate) // A lost or damaged certificate has no hosts to keep.
	block, _ := pem.Decode(encoded)
	if block == nil || len(s.Hosts) > 0 || s.Role != RoleNode {
		return nil
	}
	previous, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return err
	}
	s.Hosts = previous.DNSNames
	for _, address := range previous.IPAddresses {
		s.Hosts = append(s.Hosts, address.String())
	}
	return nil
}

func (f Files) exist() bool {
	return slices.ContainsFunc([]string{f.Certificate, f.Key}, func(path string) bool {
		_, err := os.Stat(path)
		return !errors.Is(err, fs.ErrNotExist)
	})
}

func (s Subject) buildTemplate(validity time.Duration) *x509.Certificate {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: s.Name, OrganizationalUnit: []string{s.Role.formatUnit()}},
		NotAfter:    time.Now().Add(validity),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if s.Role != RoleNode {
		return template
	}
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	hosts := append([]string{nodeServerName, "localhost", "127.0.0.1", "::1"}, s.Hosts...)
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

func loadOrCreateCA(files Files) (tls.Certificate, error) {
	if !files.exist() {
		// The unique name lets an old and a new CA share one trust file during a rotation.
		template := &x509.Certificate{
			Subject:  pkix.Name{CommonName: "wqkv CA " + rand.Text()},
			NotAfter: time.Now().Add(caValidity),
			KeyUsage: x509.KeyUsageCertSign,
			IsCA:     true, BasicConstraintsValid: true, MaxPathLenZero: true,
		}
		if err := issueCertificate(template, nil, files); err != nil {
			return tls.Certificate{}, fmt.Errorf("create CA: %w", err)
		}
	}
	authority, err := tls.LoadX509KeyPair(files.Certificate, files.Key)
	if err != nil {
		return authority, fmt.Errorf("load CA %s with key %s: %w", files.Certificate, files.Key, err)
	}
	return authority, nil
}

// issueCertificate signs template with authority, or with its own key if authority is nil.
func issueCertificate(template *x509.Certificate, authority *tls.Certificate, files Files) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-clockSkew)
	certificate, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := os.WriteFile(files.Key, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600); err != nil {
		return err
	}
	return os.WriteFile(files.Certificate, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644)
}
