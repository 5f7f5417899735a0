package scenario

// Target is what a kind of event acts on.
type Target int

// The targets.
const (
	Ports Target = iota + 1
	Agents
	Collectors
)

// kind describes one value of an event's do.
type kind struct {
	target Target
	fields string // its own, beside those of its target
	// instant: without for, it is over at once. Other kinds then last to the end.
	instant bool
	// blinds: while it lasts, the agent is no witness of the fabric.
	blinds bool
}

const commonFields = "id at for do repeat"

var targetFields = map[Target]string{
	Ports:      "port ports switch pick jitter before_start expect within closes",
	Agents:     "agent agents pick jitter stagger cause",
	Collectors: "node",
}

var kinds = map[string]kind{
	"drop":      {target: Ports, fields: "rate per_bit burst min_bytes tuple_share pair_share dscp"},
	"delay":     {target: Ports, fields: "ms jitter_ms rate min_bytes tuple_share dscp"},
	"reorder":   {target: Ports, fields: "rate hold_ms min_bytes tuple_share dscp"},
	"duplicate": {target: Ports, fields: "rate min_bytes tuple_share dscp"},
	"flip":      {target: Ports, fields: "rate count offset offsets field bit mode checksum min_bytes tuple_share dscp"},
	"link_down": {target: Ports, fields: "converge_ms rehash"},
	"drain":     {target: Ports, fields: "rehash"},
	"congest":   {target: Ports, fields: "load queue_ms"},
	"blackhole": {target: Ports, fields: "to pair_share"},

	"agent_kill":  {target: Agents, fields: "empty_disk", blinds: true},
	"agent_stop":  {target: Agents, fields: "empty_disk", blinds: true},
	"agent_pause": {target: Agents, blinds: true},
	"agent_join":  {target: Agents, instant: true, blinds: true},
	"overload":    {target: Agents, fields: "pps share", blinds: true},
	"shaper":      {target: Agents, fields: "mbit", blinds: true},
	"firewall":    {target: Agents, fields: "direction share", blinds: true},
	"clock_skew":  {target: Agents, fields: "offset_s spread_s drift_ppm"},
	"clock_jump":  {target: Agents, fields: "by_s", instant: true},
	"partition":   {target: Agents, fields: "lose"},

	"collector_kill":       {target: Collectors},
	"collector_pause":      {target: Collectors},
	"collector_partition":  {target: Collectors, fields: "direction from"},
	"collector_disk_full":  {target: Collectors},
	"collector_wipe":       {target: Collectors, instant: true},
	"collector_rollback":   {target: Collectors, instant: true},
	"collector_corrupt":    {target: Collectors, instant: true},
	"collector_power_loss": {target: Collectors, instant: true},
	"collector_clock_skew": {target: Collectors, fields: "offset_s spread_s drift_ppm"},
	"collector_clock_jump": {target: Collectors, fields: "by_s", instant: true},
}

// Target returns what the event acts on.
func (e *Event) Target() Target { return kinds[e.Do].target }

// Blinds reports whether the event keeps its agents from witnessing the fabric.
func (e *Event) Blinds() bool { return kinds[e.Do].blinds }

// Lasts reports whether the event goes on to the end of the run.
func (e *Event) Lasts() bool { return e.For == 0 && !kinds[e.Do].instant }

// SetsClock reports whether the event is a clock's skew, as opposed to a jump.
func (e *Event) SetsClock() bool { return e.Do == "clock_skew" || e.Do == "collector_clock_skew" }
