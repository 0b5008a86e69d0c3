package rpc

// The paths that nodes serve beside the API's procedures.
const (
	// MetricsPath gives a node's metrics, and ProfilesPath is the prefix of its Go profiles.
	MetricsPath  = "/metrics"
	ProfilesPath = "/debug/pprof/"
	// HealthPath answers 200 while a node can do its job, and otherwise 503 with the reason.
	HealthPath = "/healthz"
	// RevokedPath is where a controller gives an egress node the revocations that it knows of.
	RevokedPath = "/revoked"
	// StoredQuery, at RevokedPath, has the controller first read the store's list of all but workers, or fail.
	StoredQuery = "stored"
	// ContentPath is where a controller reads and writes an actor's files as HTTP bodies.
	ContentPath = "/stet.v1.FileService/Content"
)
