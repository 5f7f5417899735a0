package topology

import "strings"

// unknownPrefix marks a port whose name nobody has told. Traces show switches, and seldom their ports.
const unknownPrefix = "unknown-"

// UnknownPort returns the name that stands in for that of a port which leads to the given device.
func UnknownPort(peer string) string {
	name := unknownPrefix + peer
	return strings.ToValidUTF8(name[:min(len(name), maxName)], "")
}

// PortIsUnknown reports whether a name is one of UnknownPort's.
func PortIsUnknown(port string) bool { return strings.HasPrefix(port, unknownPrefix) }
