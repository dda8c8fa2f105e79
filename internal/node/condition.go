package node

import "bunting.example/wqkv/internal/health"

// GetOwnCondition returns the node's verdict on itself. It does not wait for the event loop.
func (n *Node) GetOwnCondition() health.OwnCondition {
	if condition := n.loop.ownCondition.Load(); condition != nil {
		return *condition
	}
	return health.OwnCondition{}
}

func (l *eventLoop) publishOwnCondition() {
	if condition := l.engine.GetOwnCondition(); condition != l.node.GetOwnCondition() {
		l.ownCondition.Store(new(condition))
	}
}
