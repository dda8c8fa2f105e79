package transport

import (
	"net/http"
	"strconv"

	"bunting.example/wqkv/internal/base/protocol"
)

// versionHeader carries the caller's highest protocol version in a request, and the negotiated one in
// the response. Version 1 neither sends nor reads it, and refuses any other Upgrade header than its own.
const versionHeader = "Wqkv-Protocol-Version"

// NegotiateVersion returns the highest version that both this binary and the sender of header support.
func NegotiateVersion(header http.Header) protocol.Version {
	offered, err := strconv.ParseUint(header.Get(versionHeader), 10, 64)
	if err != nil {
		return protocol.Version1
	}
	return protocol.Version(min(max(offered, uint64(protocol.Version1)), uint64(protocol.Latest)))
}

// SetVersion offers version in a request header. Dial and Fetch offer protocol.Latest otherwise.
func SetVersion(header http.Header, version protocol.Version) {
	header.Set(versionHeader, strconv.Itoa(int(version)))
}

// GetVersion returns the negotiated protocol version, which is equal at both ends.
func (c *Conn) GetVersion() protocol.Version { return c.version }
