package client

// CountQueuedUpdates returns the number of Update calls on key that wait for the next batch.
func (c *Client) CountQueuedUpdates(key string) int {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	return len(c.updateQueues[key].calls)
}
