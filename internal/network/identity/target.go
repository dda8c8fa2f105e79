package identity

import (
	"context"
	"fmt"
	"net/http"

	"bunting.example/wqkv/internal/core/command"
	"bunting.example/wqkv/internal/core/placement"
	"bunting.example/wqkv/internal/network/transport"
)

// Target is a node to call, and the address at which it is expected.
type Target struct {
	Identity
	Address string
}

// NewTarget returns the target for a node of clusterMap. A node with only an Address selects any member there.
func NewTarget(clusterMap *placement.Map, node *placement.Node) Target {
	return Target{Identity{ClusterID(clusterMap.ClusterID), node.Name, node.ID}, node.Address}
}

// DialSession opens a client session, on which nothing has been sent if the wrong node answers.
// header contains further request headers.
func (t Target) DialSession(ctx context.Context, dialer transport.Dialer, header http.Header) (*transport.Conn, error) {
	conn, responseHeader, err := dialer.Dial(ctx, t.Address, transport.SessionPath, t.SetHeader(header))
	if err != nil {
		return nil, fmt.Errorf("connect to node %s: %w", t.NodeName, err)
	}
	if err := t.checkResponse(responseHeader); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func (t Target) checkResponse(header http.Header) error {
	actual, err := ParseHeader(header)
	if err == nil && actual.ClusterID == 0 && t.ClusterID != 0 {
		// An empty node of a later version refuses a request that names a cluster.
		err = fmt.Errorf("%w: the response names no cluster; if the node has protocol version 1, upgrade its cluster", ErrMismatch)
	} else if err == nil {
		err = t.CheckMatch(actual)
	}
	if err != nil {
		return fmt.Errorf("address %s: %w", t.Address, err)
	}
	return nil
}

// HTTPClient sends requests to one Target. It implements connect.HTTPClient.
type HTTPClient struct {
	Target Target
	Client *http.Client
}

// Do returns an error in place of the successful response of another node.
func (c HTTPClient) Do(request *http.Request) (*http.Response, error) {
	c.Target.SetHeader(request.Header)
	response, err := c.Client.Do(request)
	if err != nil || response.StatusCode != http.StatusOK || c.Target.ClusterID == 0 {
		return response, err
	}
	if err := c.Target.checkResponse(response.Header); err != nil {
		response.Body.Close()
		return nil, err
	}
	return response, nil
}

// FetchMap returns the cluster map of the node at address. A nonzero clusterID is the only cluster accepted.
func FetchMap(ctx context.Context, dialer transport.Dialer, address string, clusterID ClusterID) (*placement.Map, error) {
	expected := Identity{ClusterID: clusterID}
	encoded, err := dialer.Fetch(ctx, address, transport.Request{Path: transport.MapPath, Header: expected.SetHeader(http.Header{})}, command.MaxMapBytes)
	if err != nil {
		return nil, err
	}
	fetched, err := placement.Decode(encoded)
	if err == nil {
		err = expected.CheckMatch(Identity{ClusterID: ClusterID(fetched.ClusterID)})
	}
	if err != nil {
		return nil, fmt.Errorf("cluster map from %s: %w", address, err)
	}
	return fetched, nil
}
