package linux

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/google/nftables"

	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/fabric"
)

// fault is a fabric.Fault in force: one nftables table in each switch that it concerns.
type fault struct {
	fabric.Fault
	links    []int
	table    *nftables.Table
	switches []int

	converge  *time.Timer // of a link_down
	converged bool
}

// hook returns the switch that watches a link, and a chain that sees the link's packets there.
// That is where they arrive, unless they arrive at a host.
func (f *linuxFabric) hook(link int, table *nftables.Table, priority int) (int, *nftables.Chain) {
	port, hook := f.clos.Links[link^1], nftables.ChainHookIngress
	if f.toHost(link) {
		port, hook = f.clos.Links[link], nftables.ChainHookEgress
	}
	return port.From, &nftables.Chain{
		Name: fmt.Sprint("link", link), Table: table, Type: nftables.ChainTypeFilter,
		Hooknum: hook, Device: port.Port, Priority: nftables.ChainPriorityRef(nftables.ChainPriority(priority)),
	}
}

func (f *linuxFabric) toHost(link int) bool {
	return f.clos.Devices[f.clos.Links[link].To].Tier == clos.Host
}

// Start begins a fault. Faults on one link act in the order they were started.
func (f *linuxFabric) Start(spec fabric.Fault) (time.Time, error) {
	links, err := f.config.Links(spec)
	if err == nil {
		err = Check(spec)
	}
	// The nftables library asks for the UDP checksum to be mended only along with an IP header's, and IPv6 has none.
	if (spec.Field == "ip_src" || spec.Field == "ip_dst") && spec.Checksum == "recomputed" && slices.Contains(f.families(), ipv6) {
		err = cannot("a flip of an IPv6 address with a recomputed checksum")
	}
	if err != nil {
		return time.Time{}, fmt.Errorf("fault %s: %w", spec.ID, err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed || f.faults[spec.ID] != nil {
		return time.Time{}, fmt.Errorf("fault %s is already in force, or the fabric is closed", spec.ID)
	}
	active := &fault{Fault: spec, links: slices.DeleteFunc(links, func(link int) bool { return f.ifindex[link] == 0 })}
	f.stage(active)
	now := time.Now()
	err = f.commit(active)
	if spec.Do == "flip" && errors.Is(err, os.ErrPermission) {
		err = fmt.Errorf("flips on the Linux fabric need root, since the kernel lets no user namespace rewrite packets: %w", err)
	}
	f.faults[spec.ID] = active
	if err == nil && spec.Do == "link_down" {
		err = f.converge(active)
	}
	if err != nil {
		_ = f.remove(active) // from the switches that took it
		return time.Time{}, fmt.Errorf("fault %s: %w", spec.ID, err)
	}
	return now, nil
}

// stage prepares a fault's rules: one for each link and family. They share its count evenly.
func (f *linuxFabric) stage(active *fault) {
	number := f.truth.register(active.Fault)
	active.table = &nftables.Table{Family: nftables.TableFamilyNetdev, Name: fmt.Sprint("fault", number)}
	families := slices.DeleteFunc(f.families(), func(fam family) bool { return active.Do == "flip" && active.Targets(fam.ipv6) == nil })
	unspent, rules := active.Count, len(active.links)*len(families)
	for _, link := range active.links {
		d, chain := f.hook(link, active.table, number)
		nft := f.nodes[d].nft
		if !slices.Contains(active.switches, d) {
			active.switches = append(active.switches, d)
			nft.AddTable(active.table)
		}
		nft.AddChain(chain)
		for _, fam := range families {
			count := (unspent + rules - 1) / rules
			unspent, rules = unspent-count, rules-1
			exprs := faultRule(active.Fault, fam, uint32(f.config.Salt(active.Fault)), uint32(count), logRule(number, link))
			nft.AddRule(&nftables.Rule{Table: active.table, Chain: chain, Exprs: exprs})
		}
	}
}

func (f *linuxFabric) commit(active *fault) error {
	var errs []error
	for _, d := range active.switches {
		errs = append(errs, f.nodes[d].nft.Flush())
	}
	return errors.Join(errs...)
}

// converge moves the routes of a link_down, now or in due course.
func (f *linuxFabric) converge(active *fault) error {
	if active.converged = active.ConvergeMS == 0; active.converged {
		return f.reroute()
	}
	active.converge = time.AfterFunc(fabric.Millis(active.ConvergeMS), func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		if active.converged = true; !f.closed {
			f.fail(f.reroute())
		}
	})
	return nil
}

// Stop ends a fault.
func (f *linuxFabric) Stop(id string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed || f.faults[id] == nil {
		return fmt.Errorf("no fault %s is in force", id)
	}
	return f.remove(f.faults[id])
}

func (f *linuxFabric) remove(active *fault) error {
	delete(f.faults, active.ID)
	if active.converge != nil {
		active.converge.Stop()
	}
	for _, d := range active.switches {
		f.nodes[d].nft.DelTable(active.table)
	}
	return errors.Join(f.commit(active), f.reroute())
}

func (f *linuxFabric) reroute() error {
	down := map[int]fabric.Rehash{}
	for _, active := range f.faults {
		if active.converged {
			active.Withdraws(active.links, down)
		}
	}
	f.routes.Withdraw(down)
	return f.installRoutes()
}
