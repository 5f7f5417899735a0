package openapi

import (
	"dropsight/internal/api"
	"dropsight/internal/collector/metrics"
	"dropsight/internal/collector/web"
	"dropsight/internal/creds"
)

// media stands for a body of that type, which has no schema.
type media string

type route struct {
	name, pattern string
	role          creds.Role
	summary       string
	query         string // the parameters' names, with a ! after each that is required
	body, reply   any    // a value of the type, or nil for none
}

// routes are all but the page's files, Go's profiles, and those that collectors use among themselves.
var routes = []route{
	{"listFindings", "GET " + api.PathFindings, creds.Viewer, "A page of findings; the Link header leads to the next",
		"after before limit since until device q kind state wait", nil, []api.Finding{}},
	{"getFinding", "GET " + api.PathFindings + "/{id}", creds.Viewer, "One finding", "", nil, api.Finding{}},
	{"listReports", "GET " + api.PathReports, creds.Viewer, "A page of saved reports",
		"after agent finding limit brief", nil, []api.SavedReport{}},
	{"getBetween", "GET " + api.PathBetween, creds.Viewer, "Whether the network harmed a pair of hosts",
		"a! b! since until", nil, api.Between{}},
	{"getPath", "GET " + api.PathFlow, creds.Viewer, "The links of one connection, whose ends are HOST:PORT",
		"proto! from! to!", nil, api.FlowPath{}},
	{"getImpact", "GET " + api.PathImpact, creds.Viewer, "Whose traffic crosses a place, and what a drain would leave",
		"finding device port without within reserve", nil, api.Impact{}},
	{"getReview", "GET " + api.PathReview, creds.Viewer, "What failed during a span", "since until by", nil, api.Review{}},
	{"getStatus", "GET " + api.PathStatus, creds.Viewer, "The health of collectors and agents", "", nil, api.Status{}},
	{"getOverview", "GET " + api.PathOverview, creds.Viewer, "The fleet in brief", "", nil, api.Overview{}},
	{"getFabric", "GET " + api.PathFabric, creds.Viewer, "How well each port is watched", "", nil, api.Fabric{}},
	{"getLoss", "GET " + api.PathLoss, creds.Viewer, "Recent loss between racks", "", nil, api.Fabric{}},
	{"getCoverage", "GET " + api.PathCoverage, creds.Viewer, "Poorly watched ports, or one cable with its tests",
		"device port", nil, api.Coverage{}},
	{"getLatency", "GET " + api.PathLatency, creds.Viewer, "Round trips between racks", "rack", nil, api.Latency{}},
	{"getObservedTopology", "GET " + api.PathObservedTopology, creds.Viewer, "The cabling that traces have shown",
		"", nil, api.Cabling{}},
	{"listSilences", "GET " + api.PathMutes, creds.Viewer, "The silences in force", "ended", nil, []api.Mute{}},
	{"getPauses", "GET " + api.PathPause, creds.Viewer, "The pauses in force", "", nil, api.PauseStatus{}},
	{"getTopology", "GET " + api.PathTopology, creds.Viewer, "The topology in use", "", nil, media("text/csv")},
	{"getTopologyDiff", "GET " + api.PathTopologyDiff, creds.Viewer, "How the cabling differs from the topology file",
		"", nil, api.TopologyDiff{}},
	{"getSession", "GET " + web.PathSession, creds.Viewer, "What the caller may do", "", nil, web.Session{}},
	{"getMetrics", "GET " + metrics.Path, creds.Viewer, "This node's metrics", "", nil, media("text/plain")},
	{"getDescription", "GET " + Path, creds.Viewer, "This description", "", nil, media("application/json")},

	{"acknowledge", "POST " + api.PathFindings + "/{id}/ack", creds.Operator, "Take a finding on",
		"", api.Acknowledgement{}, nil},
	{"acknowledgeSeveral", "POST " + api.PathAcks, creds.Operator, "Take several on", "", api.AckRequest{}, nil},
	{"silence", "POST " + api.PathMutes, creds.Operator, "Add a silence, or lift those of a place", "", api.Mute{}, nil},
	{"verify", "POST " + api.PathVerify, creds.Operator, "Test cables", "", api.VerifyRequest{}, []api.Verification{}},
	{"verifyBatch", "POST " + api.PathVerifyBatch, creds.Operator, "Test the next few cables of switches, ports and findings",
		"", api.BatchRequest{}, api.Batch{}},
	{"pause", "POST " + api.PathPause, creds.Operator, "Pause or resume", "", api.PauseRequest{}, api.PauseStatus{}},
	{"listRevocations", "GET " + api.PathRevocations, creds.Operator, "What is revoked", "", nil, []api.Revocation{}},
	{"revoke", "POST " + api.PathRevocations, creds.Operator, "Revoke credentials, or lift that",
		"", api.RevokeRequest{}, []api.Revocation{}},
	{"loadTopology", "PUT " + api.PathTopology, creds.Operator, "Load a topology",
		"", media("text/csv"), api.TopologyLoaded{}},
	{"tryTopology", "PUT " + api.PathTopologyDryRun, creds.Operator, "Answer as a load would, and change nothing",
		"", media("text/csv"), api.TopologyLoaded{}},
	{"applyTopologyDiff", "POST " + api.PathTopologyDiff, creds.Operator, "Load the corrected topology",
		"", nil, api.TopologyDiff{}},
	{"loadLabels", "PUT " + api.PathLabels, creds.Operator, "Replace the devices' labels", "", api.Labels{}, nil},
	{"getLabels", "GET " + api.PathLabels, creds.Viewer, "The devices' labels", "", nil, api.Labels{}},
	{"addMember", "PUT " + api.PathMembers + "/{address}", creds.Operator, "Add a collector", "", nil, nil},
	{"removeMember", "DELETE " + api.PathMembers + "/{address}", creds.Operator, "Remove a collector", "", nil, nil},
	{"getKey", "GET " + api.PathKey, creds.Operator, "How far a rotation has got", "", nil, api.KeyStatus{}},
	{"rotateKey", "POST " + api.PathKey, creds.Operator, "Rotate the probe key", "force", nil, nil},
	{"backUp", "GET " + api.PathBackup, creds.Operator, "A backup", "", nil, media("application/octet-stream")},

	{"heartbeat", "POST " + api.PathHeartbeat, creds.Agent, "Check in", "", api.Heartbeat{}, api.HeartbeatReply{}},
	{"upload", "POST " + api.PathReports, creds.Agent, "Save reports", "", api.Upload{}, nil},
	{"uploadPart", "POST " + api.PathReportParts, creds.Agent, "Stage a part of an upload",
		"upload! part! of!", api.Upload{}, nil},
	{"awaitNews", "GET " + api.PathWake, creds.Agent, "Wait until there is news for an agent", "name! after", nil, nil},
}
