package termtest

// Topology files of one rack, with hosts a and b, and with c too.
const (
	TwoHosts = `device,role,port,address,peer_device,peer_port
a,host,eth0,198.18.0.2,tor,swp1
b,host,eth0,198.18.0.4,tor,swp2
tor,switch,swp1,198.18.0.3,,
tor,switch,swp2,198.18.0.5,,
`
	ThreeHosts = TwoHosts + "c,host,eth0,198.18.0.6,tor,swp3\ntor,switch,swp3,198.18.0.7,,\n"
)
