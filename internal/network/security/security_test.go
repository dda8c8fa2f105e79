package security

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"
	"time"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// createDirectory issues the credentials n1 and app under a new CA.
func createDirectory(t *testing.T) string {
	directory := t.TempDir()
	subjects := []Subject{{Name: "n1", Role: RoleNode, Hosts: []string{"n1.example", "192.0.2.1"}}, {Name: "app", Role: RoleWrite}}
	requireNoError(t, CreateCertificates(IssueOptions{Directory: directory, Subjects: subjects}))
	return directory
}

func loadCredential(t *testing.T, files Files) *Credential {
	credential, err := newCredential(files.load, slog.New(slog.DiscardHandler))
	requireNoError(t, err)
	return credential
}

// runHandshake returns the role that the server sees.
func runHandshake(t *testing.T, serverConfig, clientConfig *tls.Config) (Role, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	clientSocket, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	defer clientSocket.Close()
	serverSocket, err := listener.Accept()
	requireNoError(t, err)
	defer serverSocket.Close()

	clientError := make(chan error, 1)
	go func() { clientError <- tls.Client(clientSocket, clientConfig).Handshake() }()
	server := tls.Server(serverSocket, serverConfig)
	err = errors.Join(server.Handshake(), <-clientError)
	_, role := Identify(new(server.ConnectionState()))
	return role, err
}

func TestHandshakeVerifiesBothSides(t *testing.T) {
	own, foreign := createDirectory(t), createDirectory(t)
	requireNoError(t, CreateCertificates(IssueOptions{Directory: own, Validity: time.Nanosecond, Subjects: []Subject{{Name: "expired", Role: RoleAdmin}}}))
	withOwnCA := func(files Files) Files {
		files.CA = GetFiles(own, caName).CA
		return files
	}
	for name, test := range map[string]struct {
		server, client Files
		expectedRole   Role
	}{
		"client":                       {GetFiles(own, "n1"), GetFiles(own, "app"), RoleWrite},
		"peer":                         {GetFiles(own, "n1"), GetFiles(own, "n1"), RoleNode},
		"expired client":               {GetFiles(own, "n1"), GetFiles(own, "expired"), RoleNone},
		"client of another CA":         {GetFiles(own, "n1"), withOwnCA(GetFiles(foreign, "app")), RoleNone},
		"server of another CA":         {withOwnCA(GetFiles(foreign, "n1")), GetFiles(own, "app"), RoleNone},
		"client certificate as server": {GetFiles(own, "app"), GetFiles(own, "n1"), RoleNone},
	} {
		role, err := runHandshake(t, loadCredential(t, test.server).BuildServerConfig(), loadCredential(t, test.client).BuildClientConfig())
		if role != test.expectedRole || (err == nil) != (role != RoleNone) {
			t.Errorf("%s: role %s and error %v, expected role %s", name, role, err, test.expectedRole)
		}
	}
}

func TestGenericClientsVerifyHosts(t *testing.T) {
	node := loadCredential(t, GetFiles(createDirectory(t), "n1"))
	for host, isValid := range map[string]bool{"n1.example": true, "192.0.2.1": true, "localhost": true, "n2.example": false} {
		role, err := runHandshake(t, node.BuildServerConfig(), &tls.Config{RootCAs: node.current.roots, ServerName: host})
		if (err == nil) != isValid || role != RoleNone {
			t.Errorf("host %s: role %s, error %v", host, role, err)
		}
	}
}

func TestReloadReplacesCertificateAndCA(t *testing.T) {
	directory, replacement := createDirectory(t), createDirectory(t)
	files := GetFiles(directory, "n1")
	node, oldClient, newClient := loadCredential(t, files), loadCredential(t, GetFiles(directory, "app")), loadCredential(t, GetFiles(replacement, "app"))
	serverConfig, peerConfig := node.BuildServerConfig(), node.BuildClientConfig()
	expectHandshake := func(server, client *tls.Config, isValid bool) {
		t.Helper()
		node.loadedAt = time.Time{}
		if _, err := runHandshake(t, server, client); (err == nil) != isValid {
			t.Errorf("handshake returned %v, expected success = %t", err, isValid)
		}
	}
	requireNoError(t, os.Rename(GetFiles(replacement, "n1").Key, files.Key))
	expectHandshake(serverConfig, oldClient.BuildClientConfig(), true) // The mismatched pair is ignored.
	expectHandshake(serverConfig, newClient.BuildClientConfig(), false)

	requireNoError(t, os.Rename(GetFiles(replacement, "n1").Certificate, files.Certificate))
	requireNoError(t, os.Rename(GetFiles(replacement, "n1").CA, files.CA))
	expectHandshake(serverConfig, newClient.BuildClientConfig(), true)
	expectHandshake(serverConfig, oldClient.BuildClientConfig(), false)
	expectHandshake(serverConfig, peerConfig, true)
}

func TestRenewalKeepsHostsAndRequiresTheCA(t *testing.T) {
	options := IssueOptions{Directory: createDirectory(t), Renew: true, Subjects: []Subject{{Name: "n1", Role: RoleNode}}}
	requireNoError(t, CreateCertificates(options))
	renewed := loadCredential(t, GetFiles(options.Directory, "n1")).getMaterial().certificate.Leaf
	requireNoError(t, errors.Join(renewed.VerifyHostname("n1.example"), renewed.VerifyHostname("192.0.2.1")))

	options.Directory = t.TempDir()
	if err := CreateCertificates(options); err == nil || GetFiles(options.Directory, caName).exist() {
		t.Errorf("renewal in an empty directory returned %v, expected an error and no new CA", err)
	}
}

func TestCreateCertificatesProtectsExistingFiles(t *testing.T) {
	directory := createDirectory(t)
	for substring, subject := range map[string]Subject{
		"already exists": {Name: "n1", Role: RoleNode},
		"reserved":       {Name: "ca", Role: RoleNode},
		"invalid":        {Name: "../n2", Role: RoleNode},
		"without a port": {Name: "n2", Role: RoleNode, Hosts: []string{"192.0.2.2:7400"}},
		"no valid role":  {Name: "n2"},
		"cannot have":    {Name: "n2", Role: RoleRead, Hosts: []string{nodeServerName}},
	} {
		if err := CreateCertificates(IssueOptions{Directory: directory, Subjects: []Subject{subject}}); err == nil || !strings.Contains(err.Error(), substring) {
			t.Errorf("subject %+v: error %v, expected %q", subject, err, substring)
		}
	}

	node := loadCredential(t, GetFiles(directory, "n1"))
	requireNoError(t, CreateCertificates(IssueOptions{Directory: directory, Renew: true, Subjects: []Subject{{Name: "app", Role: RoleRead}}}))
	if role, err := runHandshake(t, node.BuildServerConfig(), loadCredential(t, GetFiles(directory, "app")).BuildClientConfig()); role != RoleRead {
		t.Errorf("renewed certificate has role %s and error %v, expected read", role, err)
	}
	info, err := os.Stat(GetFiles(directory, "app").Key)
	requireNoError(t, err)
	if mode := info.Mode().Perm(); mode != 0o600 {
		t.Errorf("key mode is %o, expected 600", mode)
	}

	requireNoError(t, os.Remove(GetFiles(directory, caName).Key))
	if err := CreateCertificates(IssueOptions{Directory: directory}); err == nil {
		t.Error("a CA without its key was replaced")
	}
}
