package wire

const (
	// TargetsPath is where a controller lists the nodes for Prometheus's HTTP service discovery.
	TargetsPath = "/nodes"
	// NodePath is the pattern below which it serves the metrics and profiles of one node.
	NodePath = TargetsPath + "/{node}"
)

// TermHeader names the leader's term as an announcing controller's own etcd has it.
const TermHeader = "Stet-Term"
