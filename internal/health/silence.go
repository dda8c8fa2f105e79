package health

// IsSilent reports that no frames arrive from a Down node.
func (v Verdict) IsSilent() bool { return v.Cause == causeNoFrames }
