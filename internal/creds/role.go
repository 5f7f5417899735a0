// Package creds issues and loads the credentials that collectors, agents and people present to each other.
//
// A credentials file is PEM: the role's certificate, its key, and the authorities that it trusts.
// It is valid at any address and at any time, because hosts' clocks cannot be relied on.
package creds

import "crypto/x509"

// Role is what the holder of a credentials file may do.
type Role string

// The roles.
const (
	Collector Role = "collector"
	Agent     Role = "agent"
	Viewer    Role = "viewer"
	Operator  Role = "operator"
)

var roles = [...]Role{Collector, Agent, Viewer, Operator}

// File is the name under which Init writes the role's credentials.
func (r Role) File() string { return string(r) + ".pem" }

// Can reports whether r may do what need may. Collectors may also operate, and operators may also view.
func (r Role) Can(need Role) bool {
	switch need {
	case Viewer:
		return r == Viewer || r.Can(Operator)
	case Operator:
		return r == Operator || r == Collector
	default:
		return r == need && r != ""
	}
}

func roleOf(cert *x509.Certificate) Role {
	for _, role := range roles {
		if units := cert.Subject.OrganizationalUnit; len(units) == 1 && units[0] == string(role) {
			return role
		}
	}
	return ""
}
