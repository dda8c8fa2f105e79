package command

// SetError overwrites r with an error that has only status and message.
func (r *Result) SetError(status Status, message string) {
	*r = Result{Status: status, Message: message}
}
