package importer

import (
	"cmp"
	"fmt"
	"strings"
)

// tellNamesakesApart labels the devices that share a name. NetBox's names are unique only within a site and a tenant.
// Its list of cables does not give a device's tenant unless somebody adds that, but a device is in only one rack.
func (d *draft) tellNamesakesApart() error {
	if err := d.tellApart("site", func(c *netboxCable) [2]string { return c.sites }); err != nil {
		return err
	}
	if err := d.tellApart("tenant", func(c *netboxCable) [2]string { return c.tenants }); err != nil {
		return err
	}
	if err := d.tellApart("rack", func(c *netboxCable) [2]string { return c.racks }); err != nil {
		return err
	}
	return d.checkCableTenants()
}

// namesInSeveral returns the names of the devices for which the cables give more than one value.
func (d *draft) namesInSeveral(values func(*netboxCable) [2]string) map[string]bool {
	first, several := map[string]string{}, map[string]bool{}
	for _, c := range d.netbox.cables {
		for i, value := range values(&c) {
			if name := key(c.ends[i].device); !blank(value) {
				first[name] = cmp.Or(first[name], key(value))
				several[name] = several[name] || first[name] != key(value)
			}
		}
	}
	return several
}

// tellApart labels each device whose name is in several places of one kind with its place.
func (d *draft) tellApart(kind string, places func(*netboxCable) [2]string) error {
	shared := d.namesInSeveral(places)
	const unsure = "several %ss have a device named %s, and %s does not say which is meant; export one %[1]s at a time"
	for _, f := range d.netbox.fronts {
		if shared[key(f.device)] {
			return fmt.Errorf(unsure, kind, f.device, "the list of front ports")
		}
	}
	for n := range d.netbox.cables {
		c := &d.netbox.cables[n]
		for i, place := range places(c) {
			device := c.ends[i].device
			if !shared[key(device)] {
				continue
			}
			if blank(place) {
				return fmt.Errorf(unsure, kind, device, fmt.Sprint(c.file, " line ", c.line))
			}
			d.note("several "+kind+"s have a device named %s, so each is called NAME ("+strings.ToUpper(kind)+")", device)
			c.ends[i].device += " (" + place + ")"
		}
	}
	return nil
}

// checkCableTenants looks at the devices that only their cables' tenants might tell apart. Tenants often share a switch,
// so such a device is taken for one, unless two tenants use the same port.
func (d *draft) checkCableTenants() error {
	const remedy = "export one tenant at a time, or add the columns Tenant A and Tenant B"
	doubtful := d.namesInSeveral(func(c *netboxCable) [2]string { return [2]string{c.tenant, c.tenant} })
	users := map[end]string{}
	for _, c := range d.netbox.cables {
		for i, e := range c.ends {
			if !doubtful[key(e.device)] || !blank(c.tenants[i]) || blank(c.tenant) {
				continue
			}
			users[e.key()] = cmp.Or(users[e.key()], key(c.tenant))
			if users[e.key()] != key(c.tenant) {
				return fmt.Errorf("several tenants have a device named %s, since each has a cable on %s; %s",
					e.device, e.port, remedy)
			}
			d.note("took each of these for one device, although several tenants have cables on it: %s; if it is several, "+
				remedy, e.device)
		}
	}
	return nil
}
