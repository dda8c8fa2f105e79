package command

// hasOperatorMark reports that a Restore, Snapshot or ResetLinks command uses an addition of protocol version 4.
func (c *Command) hasOperatorMark() bool {
	switch c.Kind {
	case Restore:
		return c.RestoreStep >= RestoreRequestIDs
	case Snapshot:
		request, _ := DecodeSnapshotRequest(c.Value) // Validate refuses a malformed Value
		return request.IsBackup
	case ResetLinks:
		reset, _ := DecodeLinkReset(c.Value)
		return reset.getFlags() != 0
	}
	return false
}
