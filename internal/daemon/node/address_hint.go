package node

// A node commits its new address through the system shard, which nobody can reach if all its members have moved.
// Until then it dials an operator's hints. They are safe because every connection checks the node's name and cluster ID.

import (
	"time"

	"bunting.example/wqkv/internal/core/placement"
)

const addressHintLifetime = time.Minute

// addressHint applies while the cluster map has the address registered.
type addressHint struct {
	registered, actual string
	expiresAt          time.Time
}

// SetAddressHints makes the node dial members at addresses, by name, until the cluster map has new ones.
func (n *Node) SetAddressHints(addresses map[string]string) {
	clusterMap := n.ClusterMap()
	if clusterMap == nil { // the node is about to be opened under another ID
		return
	}
	for name, address := range addresses {
		if member := clusterMap.FindNodeByName(name); member != nil {
			n.maps.addressHints.Store(member.ID, addressHint{member.Address, address, time.Now().Add(addressHintLifetime)})
		}
	}
}

// ApplyAddressHint returns member, which may be nil, or a copy with the address to dial.
func (n *Node) ApplyAddressHint(member *placement.Node) *placement.Node {
	if member == nil {
		return nil
	}
	stored, _ := n.maps.addressHints.Load(member.ID)
	if hint, found := stored.(addressHint); found && hint.registered == member.Address && time.Now().Before(hint.expiresAt) {
		member = new(*member)
		member.Address = hint.actual
	}
	return member
}
