package transport

import (
	"fmt"
	"net/http"
	"strconv"

	"bunting.example/wqkv/internal/base/protocol"
)

// versionHeader carries the caller's highest protocol version in a request, and the negotiated one in
// the response. Version 1 does not send it.
const versionHeader = "Wqkv-Protocol-Version"

// NegotiateVersion returns the highest version that both this binary and the sender of header support.
func NegotiateVersion(header http.Header) (protocol.Version, error) {
	offered, err := strconv.ParseUint(header.Get(versionHeader), 10, 64)
	if err != nil || offered < uint64(protocol.Oldest) {
		return 0, fmt.Errorf("the protocol version is no longer supported: header %s is %.8q, expected at least %d; "+
			"upgrade the older client or cluster to commit cc1d362a or later", versionHeader, header.Get(versionHeader), protocol.Oldest)
	}
	return protocol.Version(min(offered, uint64(protocol.Latest))), nil
}

// AcceptVersion is NegotiateVersion for a handler. If it fails, it has already answered.
func AcceptVersion(writer http.ResponseWriter, request *http.Request) (protocol.Version, error) {
	version, err := NegotiateVersion(request.Header)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusUpgradeRequired)
	}
	return version, err
}

func setVersion(header http.Header, version protocol.Version) {
	header.Set(versionHeader, strconv.Itoa(int(version)))
}

// GetVersion returns the negotiated protocol version, which is equal at both ends.
func (c *Conn) GetVersion() protocol.Version { return c.version }
