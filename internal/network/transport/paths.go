package transport

const (
	// SessionPath upgrades to a framed client connection.
	SessionPath = "/session"
	// MapPath returns the encoded cluster map, or status 503 before init.
	MapPath = "/cluster-map"
)
