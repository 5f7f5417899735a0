package api

// The collector's HTTP routes. All need a client certificate.
//
// Any node takes them, and passes on what needs the leader. If that fails, it gives an agent
// 503 with LeaderHeader. A node that knows no leader gives 503. Every error body is an Error.
const (
	// POST, agent: a Heartbeat for a HeartbeatReply. 404 if no host of the topology fits.
	PathHeartbeat = "/v1/heartbeat"
	// POST, agent: an Upload, as CBOR or JSON by Content-Type. 204 acknowledges all of it.
	// GET, viewer: []SavedReport in Seq order. Query: after (Seq), limit, agent, finding.
	PathReports = "/v1/reports"
	// POST, agent: an Upload that is a Part of a larger one. Query: upload, part, of. Only 204 for the last part
	// acknowledges any report, and 409 asks for all parts again. 404 until every collector has this route.
	PathReportParts = "/v1/reports/parts"
	// GET, viewer: []Finding. Query: since, until (RFC 3339), device, kind, state, limit;
	// after (Revision) for changes only, with wait (a duration) to block until there is one.
	// Without after, the newest change comes first, and before (Revision) pages on. A Link header says that more follow.
	// GET /{id} gives one finding, and POST /{id}/ack takes an Acknowledgement from an operator.
	PathFindings = "/v1/findings"
	// GET, viewer: Status.
	PathStatus = "/v1/status"
	// GET, viewer: Fabric.
	PathFabric = "/v1/fabric"
	// GET, viewer: the []Mute in force, or with ended=true the latest others.
	// POST, operator: a Mute; one that has ended lifts all of its target's.
	PathMutes = "/v1/silences"

	// LeaderHeader holds the leader's address. In a good reply to an agent, it says which leader dealt with the request.
	LeaderHeader = "Dropsight-Leader"
	// MoveHeader holds the address of a node that an agent had better use from now on.
	MoveHeader = "Dropsight-Move"
	// SpreadHeader holds a duration. A node that has many agents asks each to wait a random part of it longer before it asks a second node.
	SpreadHeader = "Dropsight-Spread"
	// SecretHeader is any text that only one agent knows, and keeps across restarts. It lets nobody else pass for that agent.
	SecretHeader = "Dropsight-Secret"
	// TimelineHeader is an agent's reading of the fleet timeline.
	// Version 0.4.0 sends it only while it finds no leader.
	TimelineHeader = "Dropsight-Timeline"
	// ContentCBOR is the media type of agents' requests and replies.
	ContentCBOR = "application/cbor"
	// MaxUpload is the largest request body, in bytes.
	MaxUpload = 1 << 20
	// MaxWholeUpload replaces it for reports in CBOR. A client without parts sends a backlog in one request.
	MaxWholeUpload = 16 << 20
	// MaxParts is the most parts that an upload has.
	MaxParts = 512
)

// Part is a request's place in an upload that is saved whole or not at all.
type Part struct {
	Upload uint64 // drawn at random, and not 0
	N, Of  int    // N counts from 1
}

// Upload is a batch of reports. Sending a report again is harmless.
type Upload struct {
	Reports []Report `json:"reports"`
}

// Error is the body of every refusal.
type Error struct {
	Message string `json:"error"`
}
