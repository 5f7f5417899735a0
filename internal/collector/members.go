package collector

import (
	"fmt"
	"net"
	"net/http"
	"strconv"
	"strings"

	"dropsight/internal/collector/httpapi"
)

func (l *Leader) serveAddMember(w http.ResponseWriter, r *http.Request) error {
	address := r.PathValue("address")
	if err := CheckAddress(address); err != nil {
		return httpapi.BadRequest("%v", err)
	}
	if err := CheckAddress(l.cfg.Address); err != nil {
		return httpapi.Refuse(http.StatusConflict, "others cannot reach this node: %v. Restart it with --advertise", err)
	}
	return httpapi.Done(w, l.Raft.Add(r.Context(), address))
}

func (l *Leader) serveRemoveMember(w http.ResponseWriter, r *http.Request) error {
	return httpapi.Done(w, l.Raft.Remove(r.Context(), r.PathValue("address")))
}

// CheckAddress returns an error unless address is one that another node could dial.
func CheckAddress(address string) error {
	host, port, _ := net.SplitHostPort(address)
	n, err := strconv.ParseUint(port, 10, 16)
	if err != nil || n == 0 || host == "" || net.ParseIP(host).IsUnspecified() || strings.ContainsAny(host, "/?#@ ") {
		return fmt.Errorf("%q is not the HOST:PORT of one machine (an IPv6 address goes in brackets)", address)
	}
	return nil
}
