package collector

import (
	"context"
	"net/http"
	"net/http/pprof"

	"dropsight/internal/api"
	"dropsight/internal/collector/fleet"
	"dropsight/internal/collector/httpapi"
	"dropsight/internal/collector/records"
	"dropsight/internal/collector/replica"
	"dropsight/internal/collector/timeline"
	"dropsight/internal/creds"
)

func (c *Collector) routes() {
	c.handleStreamed("POST "+api.PathHeartbeat, c.fromAgent(c.serveHeartbeat))
	c.handleStreamed("POST "+api.PathReports, c.fromAgent(c.serveUpload))
	c.Handle("POST "+api.PathReportParts, creds.Agent, c.fromAgent(c.serveUploadPart))
	c.handleStreamed("GET "+api.PathWake, answering(c.fleet.ServeWake))
	c.Handle("POST "+fleet.PathRelayWake, creds.Collector, answering(c.fleet.ServeRelayedWake))

	c.HandleLeader("GET "+api.PathPause, creds.Viewer, onFleet(query((*fleet.Manager).PauseStatus)))
	c.HandleLeader("GET "+api.PathLatency+withQuery, creds.Viewer, onFleet((*fleet.Manager).ServeLatency))
	c.HandleLeader("POST "+api.PathVerify, creds.Operator, onFleet((*fleet.Manager).ServeVerify))
	c.HandleLeader("POST "+api.PathVerifyBatch, creds.Operator, onFleet((*fleet.Manager).ServeVerifyBatch))
	c.HandleLeader("POST "+api.PathPause, creds.Operator, onFleet((*fleet.Manager).ServePause))
	c.HandleLeader("GET "+api.PathRevocations, creds.Operator, onFleet(query((*fleet.Manager).Revocations)))
	c.HandleLeader("POST "+api.PathRevocations, creds.Operator, onFleet((*fleet.Manager).ServeRevoke))

	c.HandleLeader("GET "+api.PathReports+withQuery, creds.Viewer, onRecords((*records.Service).ServeReports))
	c.HandleLeader("GET "+api.PathFindings+withQuery, creds.Viewer, onRecords((*records.Service).ServeFindings))
	c.HandleLeader("GET "+api.PathFindings+"/{id}", creds.Viewer, onFleet((*fleet.Manager).ServeFinding))
	c.HandleLeader("GET "+api.PathBetween+withQuery, creds.Viewer, onFleet((*fleet.Manager).ServeBetween))
	c.HandleLeader("GET "+api.PathImpact+withQuery, creds.Viewer, onFleet((*fleet.Manager).ServeImpact))
	c.HandleLeader("GET "+api.PathFlow+withQuery, creds.Viewer, onFleet((*fleet.Manager).ServeFlow))
	c.HandleLeader("GET "+api.PathReview+withQuery, creds.Viewer, onFleet((*fleet.Manager).ServeReview))
	c.HandleLeader("GET "+api.PathObservedTopology, creds.Viewer, onFleet(query((*fleet.Manager).ObservedTopology)))
	c.HandleLeader("GET "+api.PathStatus, creds.Viewer, onFleet(query((*fleet.Manager).Status)))
	c.HandleLeader("GET "+api.PathFabric, creds.Viewer, onFleet(query((*fleet.Manager).Fabric)))
	c.HandleLeader("GET "+api.PathMutes+withQuery, creds.Viewer, onRecords((*records.Service).ServeMutes))
	c.HandleLeader("GET "+api.PathTopology, creds.Viewer, onFleet((*fleet.Manager).ServeTopology))
	c.HandleLeader("GET "+api.PathTopologyDiff, creds.Viewer, onFleet(query((*fleet.Manager).TopologyDiff)))

	c.HandleLeader("POST "+api.PathFindings+"/{id}/ack", creds.Operator, onRecords((*records.Service).ServeAck))
	c.HandleLeader("POST "+api.PathAcks, creds.Operator, onRecords((*records.Service).ServeAcks))
	c.HandleLeader("POST "+api.PathMutes, creds.Operator, onRecords((*records.Service).ServeMute))
	c.HandleLeader("PUT "+api.PathTopology, creds.Operator, onFleet((*fleet.Manager).ServeLoadTopology))
	c.HandleLeader("PUT "+api.PathTopologyDryRun, creds.Operator, onFleet((*fleet.Manager).ServeDryRun))
	c.HandleLeader("POST "+api.PathTopologyDiff, creds.Operator, onFleet((*fleet.Manager).ServeApplyDiff))
	c.HandleLeader("PUT "+api.PathLabels, creds.Operator, onFleet((*fleet.Manager).ServeLabels))
	c.HandleLeader("GET "+api.PathLabels, creds.Viewer, onFleet(query((*fleet.Manager).Labels)))
	c.HandleLeader("PUT "+api.PathMembers+"/{address}", creds.Operator, (*Leader).serveAddMember)
	c.HandleLeader("DELETE "+api.PathMembers+"/{address}", creds.Operator, (*Leader).serveRemoveMember)
	c.HandleLeader("GET "+api.PathKey, creds.Operator, onFleet(query((*fleet.Manager).KeyStatus)))
	c.HandleLeader("POST "+api.PathKey+withQuery, creds.Operator, onFleet((*fleet.Manager).ServeRotateKey))
	c.HandleLeader("GET "+api.PathBackup, creds.Operator, onRecords((*records.Service).ServeBackup))

	c.Handle("GET /debug/pprof/", creds.Operator, http.HandlerFunc(pprof.Index))
	c.Handle("GET /debug/pprof/profile", creds.Operator, http.HandlerFunc(pprof.Profile))

	c.Handle("POST "+replica.PathPrefix, creds.Collector, c.node)
	c.Handle("GET "+timeline.Path, creds.Collector, c.keeper)
	c.HandleLeader("POST "+pathOffer, creds.Collector, onFleet((*fleet.Manager).ServeOffer))
	c.HandleLeader("POST "+pathRelayHeartbeats, creds.Collector, (*Leader).serveRelayedHeartbeats)
	c.HandleLeader("POST "+pathRelayApplied, creds.Collector, (*Leader).serveApplied)
	c.HandleLeader("POST "+pathRelayTurn, creds.Collector, (*Leader).serveTurn)
	c.HandleLeader("POST "+pathRelayReports, creds.Collector, (*Leader).serveRelayedReports)
}

func answering(h func(http.ResponseWriter, *http.Request) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := h(w, r); err != nil {
			httpapi.WriteError(w, err)
		}
	})
}

func onFleet(h func(*fleet.Manager, http.ResponseWriter, *http.Request) error) func(*Leader, http.ResponseWriter, *http.Request) error {
	return func(l *Leader, w http.ResponseWriter, r *http.Request) error { return h(l.manager, w, r) }
}

func onRecords(h func(*records.Service, http.ResponseWriter, *http.Request) error) func(*Leader, http.ResponseWriter, *http.Request) error {
	return func(l *Leader, w http.ResponseWriter, r *http.Request) error { return h(l.records, w, r) }
}

// query makes a handler of a method that needs nothing from the request.
func query[R, T any](get func(R, context.Context) (T, error)) func(R, http.ResponseWriter, *http.Request) error {
	return func(receiver R, w http.ResponseWriter, r *http.Request) error {
		v, err := get(receiver, r.Context())
		if err != nil {
			return err
		}
		return httpapi.WriteJSON(w, v)
	}
}
