package client

// CountQueuedUpdates returns the number of Update calls on key that wait for the next batch.
func (c *Client) CountQueuedUpdates(key string) int {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	if queue := c.updateQueues[key]; queue != nil {
		return len(queue.calls)
	}
	return 0
}
