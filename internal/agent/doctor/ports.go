package doctor

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/rotation"
)

func portRange(ports rotation.Ports) string {
	return fmt.Sprintf("%d-%d", ports.First, int(ports.First)+api.PortSpan-1)
}

// agentPorts lists the ports that an agent binds.
func agentPorts(ports rotation.Ports) (all []int) {
	for _, r := range []rotation.Range{ports.Sinks(), ports.Sources()} {
		for i := range uint32(r.Count) {
			all = append(all, int(r.At(i)))
		}
	}
	return append(all, int(ports.Messages()))
}

// checkPorts takes it for an agent if every one of an agent's ports is in use.
func checkPorts(ports rotation.Ports) (r Result, agentRuns bool) {
	const check = "ports"
	bound, needed := boundPorts(), agentPorts(ports)
	taken := slices.DeleteFunc(slices.Clone(needed), func(port int) bool { return !bound[port] })
	switch len(taken) {
	case 0:
		return Result{check, OK, "UDP " + portRange(ports) + " is free", ""}, false
	case len(needed):
		return Result{check, OK, "an agent holds UDP " + portRange(ports), ""}, true
	}
	return Result{check, Warn, fmt.Sprintf("another program holds %d of the agent's UDP ports, the first being %d: the agent works, but that program may get probes", len(taken), taken[0]),
		"find it with ss -ulpn, or move the fleet's range with the collectors' --probe-port"}, false
}

func boundPorts() map[int]bool {
	bound := map[int]bool{}
	for _, table := range []string{"udp", "udp6"} {
		text, _ := os.ReadFile("/proc/thread-self/net/" + table) // a kernel may lack IPv6
		for line := range strings.Lines(string(text)) {
			if fields := strings.Fields(line); len(fields) > 1 {
				_, hex, _ := strings.Cut(fields[1], ":")
				port, _ := strconv.ParseUint(hex, 16, 16)
				bound[int(port)] = true
			}
		}
	}
	return bound
}

// checkEphemeral looks for ports that the kernel may hand to another program while no agent holds them.
func checkEphemeral(ports rotation.Ports) Result {
	const check = "ephemeral ports"
	ephemeral := strings.Join(strings.Fields(sysctl("net/ipv4/ip_local_port_range")), "-")
	reserved := sysctl("net/ipv4/ip_local_reserved_ports")
	if slices.ContainsFunc(agentPorts(ports), func(port int) bool { return inRanges(port, ephemeral) && !inRanges(port, reserved) }) {
		return Result{check, Warn, fmt.Sprintf("the range %s overlaps the agent's, so any program may be given one of its ports", ephemeral),
			"sysctl -w net.ipv4.ip_local_reserved_ports=" + strings.TrimPrefix(reserved+","+portRange(ports), ",")}
	}
	return Result{check, OK, "the kernel hands out none of the agent's", ""}
}

// inRanges reads a list such as "53,1000-2000".
func inRanges(port int, list string) bool {
	for part := range strings.SplitSeq(list, ",") {
		ends := strings.Split(part, "-")
		low, _ := strconv.Atoi(ends[0])
		high, _ := strconv.Atoi(ends[len(ends)-1])
		if low <= port && port <= high {
			return true
		}
	}
	return false
}
