package cli

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"golang.org/x/net/dns/dnsmessage"
)

const loopbackHost = "n0.invalid"

// serveLoopbackRecord answers one DNS query on a stream connection. Only loopbackHost exists, at 127.0.0.1.
func serveLoopbackRecord(connection net.Conn) error {
	defer connection.Close()
	var sizeBytes uint16
	if err := binary.Read(connection, binary.BigEndian, &sizeBytes); err != nil {
		return err
	}
	query := make([]byte, sizeBytes)
	if _, err := io.ReadFull(connection, query); err != nil {
		return err
	}
	var message dnsmessage.Message
	if err := message.Unpack(query); err != nil {
		return err
	}
	message.Response, message.Authoritative = true, true
	if question := message.Questions[0]; question.Name.String() != loopbackHost+"." {
		message.RCode = dnsmessage.RCodeNameError
	} else if question.Type == dnsmessage.TypeA {
		message.Answers = []dnsmessage.Resource{{
			Header: dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}},
		}}
	}
	response, err := message.Pack()
	if err == nil {
		_, err = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(response))), response...))
	}
	return err
}

// The test binary's lookups go to serveLoopbackRecord, or fail while isDNSDown is set. A lookup can
// outlive its test, so the resolver is replaced once.
var isDNSDown atomic.Bool

func init() {
	net.DefaultResolver.PreferGo = true
	net.DefaultResolver.Dial = func(context.Context, string, string) (net.Conn, error) {
		if isDNSDown.Load() {
			return nil, errors.New("the DNS server is down")
		}
		local, remote := net.Pipe()
		go func() { _ = serveLoopbackRecord(remote) }() // An error fails the lookup.
		return local, nil
	}
}

func TestAdminCallUsesLastAddressDuringDNSOutage(t *testing.T) {
	_, port, err := net.SplitHostPort(startFakeAdminNodes(t, &fakeAdminNode{})[0])
	failOnError(t, err)
	endpoint := net.JoinHostPort(loopbackHost, port)
	runCommand(t, exitSuccess, "status", "--endpoints", endpoint)
	isDNSDown.Store(true)
	defer isDNSDown.Store(false)
	runCommand(t, exitSuccess, "status", "--endpoints", endpoint)
}
