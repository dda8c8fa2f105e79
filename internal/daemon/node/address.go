package node

// A node dials its peers, so it can be a full member while nobody can dial it. Only a peer can
// tell: a node asks one to connect to an address and to report which process answers there.

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"bunting.example/wqkv/internal/core/engine"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/core/quorum"
	"bunting.example/wqkv/internal/network/transport"
)

const (
	// dialBackStagger is the head start of each peer over the next one.
	dialBackStagger = 200 * time.Millisecond
	// dialBackTimeout covers the request and the peer's own connection.
	dialBackTimeout = 2 * handshakeTimeout
	// maxFailedDialBacks keeps one peer with a bad link from deciding.
	maxFailedDialBacks       = 3
	maxDialBackResponseBytes = 4 << 10
)

// Errors of CheckAddress.
var (
	ErrUnreachable = errors.New("the peers cannot reach this node")
	ErrDuplicate   = errors.New("another process runs under this node's name")
	ErrIsolated    = errors.New("no peer accepts this node")
)

// dialBackResult is the response of peerDialBackPath.
type dialBackResult struct {
	// BootID is that of the process that answered as the caller's node. If there was none, Error says why.
	BootID uint64 `json:"boot_id"`
	Error  string `json:"error"`
	// CallerHost is the IP address that the request came from.
	CallerHost string `json:"caller_host"`
	// RegisteredAddress is the caller's address in the peer's map, which has MapVersion. Earlier releases omit both.
	RegisteredAddress string `json:"registered_address"`
	MapVersion        uint64 `json:"map_version"`
}

// CheckAddress returns nil if a peer reaches this process at address. The node must have a map.
// sourceHost is this node's IP address as a peer sees it, or empty if none has said.
func (n *Node) CheckAddress(ctx context.Context, address string) (sourceHost string, err error) {
	type outcome struct {
		dialBackResult
		err error
	}
	peers := n.ClusterMap().ListPeers(n.id)
	rand.Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	ctx, cancel := context.WithTimeout(ctx, dialBackTimeout)
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()
	outcomes := make(chan outcome, len(peers))
	var unreachable, isolated error = nil, ErrIsolated
	for startedCount, endedCount, failedCount := 0, 0, 0; endedCount < len(peers) && failedCount < maxFailedDialBacks; {
		var stagger <-chan time.Time
		if startedCount < len(peers) {
			peer := peers[startedCount]
			requests.Go(func() {
				result, err := n.requestDialBack(ctx, peer, address)
				outcomes <- outcome{result, err}
			})
			startedCount, stagger = startedCount+1, time.After(dialBackStagger)
		}
		select {
		case <-stagger:
		case answer := <-outcomes:
			endedCount, sourceHost = endedCount+1, cmp.Or(answer.CallerHost, sourceHost)
			switch {
			case answer.err != nil:
				// A refusal, such as that of a removed node, says more than a failed dial.
				if !transport.IsDenial(isolated) {
					isolated = fmt.Errorf("%w: %w", ErrIsolated, answer.err)
				}
			case answer.BootID == n.bootID:
				return sourceHost, nil
			case answer.BootID != 0:
				return sourceHost, fmt.Errorf("%w %q, at %s", ErrDuplicate, n.config.Name, address)
			default:
				failedCount, unreachable = failedCount+1, fmt.Errorf("%w at %s: %s", ErrUnreachable, address, answer.Error)
			}
		}
	}
	return sourceHost, cmp.Or(unreachable, isolated)
}

func (n *Node) requestDialBack(ctx context.Context, id quorum.NodeID, address string) (result dialBackResult, err error) {
	peer, err := n.findPeer(id)
	if err != nil {
		return result, err
	}
	encoded, err := n.fetchFromPeer(ctx, peer, peerDialBackPath+"?address="+url.QueryEscape(address), maxDialBackResponseBytes)
	if err != nil {
		return result, err
	}
	return result, json.Unmarshal(encoded, &result)
}

func (n *Node) serveDialBack(writer http.ResponseWriter, request *http.Request, from *peerIdentity) {
	ctx, cancel := context.WithTimeout(request.Context(), handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(n.ctx, cancel)()
	var result dialBackResult
	result.CallerHost, _, _ = net.SplitHostPort(request.RemoteAddr)
	caller := &placement.Node{ID: from.FromID, Name: from.From, Address: request.URL.Query().Get("address")}
	if clusterMap := n.ClusterMap(); clusterMap != nil {
		if member := clusterMap.FindNode(caller.ID); member != nil {
			result.RegisteredAddress, result.MapVersion = member.Address, clusterMap.Version
		}
	}
	// The caller's own connections can work while the path to its address, which routers use, drops full-size packets.
	probe := transport.Request{Path: peerBootIDPath, Header: padHandshake(n.buildPeerHeader(caller))}
	encoded, err := n.getDialer(caller.ID).Fetch(ctx, caller.Address, probe, maxDialBackResponseBytes)
	if err == nil {
		result.BootID, err = strconv.ParseUint(string(encoded), 10, 64)
	}
	if err != nil {
		result.Error = err.Error()
	}
	_ = json.NewEncoder(writer).Encode(result) // it fails only if the caller has disconnected
}

// SetUnreachable keeps the node from leading, or ends that.
func (n *Node) SetUnreachable(isUnreachable bool) {
	n.inbox.pushCall(func(e *engine.Engine) { e.SetUnreachable(isUnreachable) })
}

// NoteUnconfirmedAddress keeps the node from leading, unless a partition explains the check that took duration.
func (n *Node) NoteUnconfirmedAddress(duration time.Duration) {
	n.inbox.pushCall(func(e *engine.Engine) { e.NoteUnconfirmedAddress(duration) })
}
