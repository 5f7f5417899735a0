package api

// The routes with which operators change the collectors.
const (
	// GET, viewer: the topology in use, as CSV. PUT, operator: a topology file, for a TopologyLoaded.
	PathTopology = "/v1/topology"
	// PUT, operator: answers as PathTopology would, and changes nothing. Older releases lack it, so none takes it for a load.
	PathTopologyDryRun = PathTopology + "/dry-run"
	// PUT /{address} adds a node, and DELETE /{address} removes one. Status lists them.
	PathMembers = "/v1/members"
	// GET, operator: KeyStatus. POST starts a rotation unless one is under way; with force=true it does not wait for silent agents.
	PathKey = "/v1/key"
	// GET, operator: a copy of the store.
	PathBackup = "/v1/backup"
)

// TopologyLoaded describes the topology that the collectors now use.
type TopologyLoaded struct {
	Hosts    int  `json:"hosts"`
	Switches int  `json:"switches"`
	Changed  bool `json:"changed"`
	// Revoked are the hosts that the load added, and that a revocation of another or former host covers.
	Revoked []string `json:"revoked,omitempty"`
}

// KeyPhase is a step in the rotation of the probe key.
type KeyPhase string

// A rotation goes from steady through the other two and back.
const (
	KeySteady    KeyPhase = "steady"
	KeyAccepting KeyPhase = "accepting" // agents sign with the old key, and accept both
	KeySigning   KeyPhase = "signing"   // agents sign with the new key, and accept both
)

// KeyStatus is how far the rotation of the probe key has got.
type KeyStatus struct {
	Phase   KeyPhase `json:"phase"`
	Waiting []string `json:"waiting,omitempty"` // the agents that have not reached it
}
