package linux

import (
	"fmt"
	"maps"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/fabric"
)

// sampleEvery is no longer than the shortest train, so every train's five-tuple is logged as it enters.
const sampleEvery = 16

var (
	portTable  = &nftables.Table{Family: nftables.TableFamilyNetdev, Name: "ports"}
	replyTable = &nftables.Table{Family: nftables.TableFamilyINet, Name: "replies"}
)

func (f *linuxFabric) families() []family {
	return map[string][]family{"ipv4": {ipv4}, "ipv6": {ipv6}, "dual": {ipv4, ipv6}}[f.clos.Spec.Family]
}

// installCounters makes switch d count the probes on the links that it watches,
// the packets that expire in it, and its replies. A silent switch drops those.
func (f *linuxFabric) installCounters(d int) error {
	nft := f.nodes[d].nft
	add := func(chain *nftables.Chain, parts ...rule) {
		nft.AddRule(&nftables.Rule{Table: chain.Table, Chain: chain, Exprs: slices.Concat(parts...)})
	}
	counter := func(table *nftables.Table, name string) rule {
		nft.AddObj(&nftables.CounterObj{Table: table, Name: name})
		return rule{&expr.Objref{Type: unix.NFT_OBJECT_COUNTER, Name: name}}
	}
	nft.AddTable(portTable)
	for _, out := range f.cabled(d) {
		for _, link := range []int{out, out ^ 1} {
			watcher, chain := f.hook(link, portTable, 0)
			if watcher != d {
				continue
			}
			nft.AddChain(chain)
			tally := counter(portTable, chain.Name)
			if f.toHost(link ^ 1) {
				tally = slices.Concat(tally, firstOfEach(1, sampleEvery), logRule(sample, link))
			}
			onward := &expr.Verdict{Kind: expr.VerdictAccept}
			if f.toHost(link) {
				onward.Kind = expr.VerdictDrop
			}
			for _, fam := range f.families() {
				add(chain, fam.packets(), fam.tracers(expr.CmpOpEq), logRule(tracer, link), rule{onward})
				add(chain, fam.probes(), tally)
			}
		}
	}

	nft.AddTable(replyTable)
	in := nft.AddChain(&nftables.Chain{Name: "in", Table: replyTable, Hooknum: nftables.ChainHookPrerouting, Priority: nftables.ChainPriorityFilter})
	out := nft.AddChain(&nftables.Chain{Name: "out", Table: replyTable, Hooknum: nftables.ChainHookOutput, Priority: nftables.ChainPriorityFilter})
	if slices.Contains(f.config.Silent, f.clos.Devices[d].Name) {
		add(out, rule{&expr.Verdict{Kind: expr.VerdictDrop}})
		return nft.Flush()
	}
	for _, fam := range f.families() {
		icmp, timeExceeded := byte(unix.IPPROTO_ICMP), byte(11)
		if fam.ipv6 {
			icmp, timeExceeded = unix.IPPROTO_ICMPV6, 3
		}
		add(in, fam.udp(), test(fam.ttl, expr.CmpOpLte, 1), counter(replyTable, "expired"))
		add(out, fam.packets(), test(fam.proto, expr.CmpOpEq, icmp), test(fam.header, expr.CmpOpEq, timeExceeded), counter(replyTable, "sent"))
	}
	return nft.Flush()
}

// Counts returns totals since the fabric was built. Every send is a single packet.
func (f *linuxFabric) Counts() fabric.Counts {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.closed {
		f.readCounts()
	}
	counts := f.counts
	counts.Drops = map[string]uint64{"the log of harmed packets": f.lost.Load()}
	for _, err := range f.errs {
		counts.Drops[err.Error()]++
	}
	for port, n := range f.counts.Drops {
		counts.Drops[port] = n - f.unplugged[port]
	}
	maps.DeleteFunc(counts.Drops, func(_ string, n uint64) bool { return n == 0 })
	return counts
}

func (f *linuxFabric) readCounts() {
	f.counts = fabric.NewCounts()
	for d, n := range f.nodes {
		if n == nil {
			continue
		}
		ports, err := n.links.LinkList()
		f.fail(err)
		cabled := f.cabled(d)
		for _, port := range ports {
			if slices.ContainsFunc(cabled, func(link int) bool { return f.ifindex[link] == port.Attrs().Index }) {
				f.counts.Drops[f.clos.Devices[d].Name+":"+port.Attrs().Name] = port.Attrs().Statistics.TxDropped
			}
		}
		if f.clos.Devices[d].Tier != clos.Host {
			f.fail(f.readCounters(d, portTable))
			f.fail(f.readCounters(d, replyTable))
		}
	}
	f.counts.Sends = f.counts.Probes
}

func (f *linuxFabric) readCounters(d int, table *nftables.Table) error {
	objects, err := f.nodes[d].nft.GetObjects(table)
	named := map[string]uint64{}
	for _, o := range objects {
		c := o.(*nftables.CounterObj)
		named[c.Name] = c.Packets
		var link int
		if _, err := fmt.Sscanf(c.Name, "link%d", &link); err != nil || f.clos.Serves(link) {
			continue
		}
		f.counts.PerLink[f.clos.API(link)] = c.Packets
		if f.toHost(link ^ 1) {
			f.counts.Probes += c.Packets
			f.counts.Bytes += c.Bytes
		}
	}
	if sent, ok := named["sent"]; ok {
		name := f.clos.Devices[d].Name
		f.counts.Replies[name], f.counts.Limited[name] = sent, max(sent, named["expired"])-sent
	}
	return err
}
