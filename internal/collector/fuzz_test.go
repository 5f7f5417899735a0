package collector

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/alert"
	"dropsight/internal/creds"
	"dropsight/internal/lab/clos"
	"dropsight/internal/lab/clos/clostest"
	"dropsight/internal/topology"
)

// nonsense makes up messages that are well formed, and near enough to the truth to get past the first checks.
type nonsense struct {
	*rand.Rand
	topology *topology.Topology
	hosts    []topology.Device
	now      func() api.Instant
	words    []string
	sends    bool // the host is the sender of the five-tuples in hand
}

func oneOf[T any](n *nonsense, from ...T) T { return from[n.IntN(len(from))] }

func newNonsense(seed uint64, t *topology.Topology, now func() api.Instant) *nonsense {
	n := &nonsense{Rand: rand.New(rand.NewPCG(seed, 0)), topology: t, now: now}
	n.words = strings.Fields("\x1b[2J & : udp tcp ip payload loss corruption delay open paused restarted overload true")
	for _, d := range t.Devices {
		if n.words = append(n.words, d.Name); d.Host {
			n.hosts = append(n.hosts, d)
		}
	}
	return n
}

func (n *nonsense) number() int64 {
	if n.IntN(8) > 0 {
		return oneOf[int64](n, 1, 1, 2, 3, 15, 64, 128, 1500)
	}
	return oneOf[int64](n, -1, 1<<16, 1<<31, 1<<40, math.MaxInt64, math.MinInt64)
}

func (n *nonsense) address() netip.Addr {
	if n.IntN(10) == 0 {
		return oneOf(n, netip.Addr{}, netip.IPv6Loopback(), netip.MustParseAddr("198.51.100.1"))
	}
	return oneOf(n, oneOf(n, n.topology.Devices...).Addrs...)
}

func (n *nonsense) word() string {
	link := n.topology.API(topology.LinkID(n.IntN(len(n.topology.Links))))
	word := oneOf(n, n.words...)
	return oneOf(n, word, word, word, link.FromPort, link.FromDevice+":"+link.FromPort)
}

func (n *nonsense) wall() time.Time {
	return oneOf(n, time.Now(), time.Now().Add(-time.Hour), time.Now().Add(time.Hour), time.Unix(0, 0), time.Unix(1<<37, 0))
}

// fill sets about half of the fields of a value. The host has the addresses that its reports may speak for.
func (n *nonsense) fill(v reflect.Value, host *topology.Device) {
	switch p := v.Addr().Interface().(type) {
	case *api.Instant:
		if *p = n.now().Add(-time.Duration(n.IntN(3000)) * time.Millisecond); n.IntN(20) == 0 {
			*p = api.Instant(n.number())
		}
	case *api.Kind:
		*p = oneOf(n, api.Loss, api.Loss, api.Corruption, api.Delay, api.Kind(n.word()))
	case *api.Tuple:
		own, other := host.Addrs[0], oneOf(n, oneOf(n, n.hosts...).Addrs[0], oneOf(n, n.hosts...).Addrs[0], n.address())
		if p.Src, p.Dst = other, own; n.sends {
			p.Src, p.Dst = own, other
		}
		p.Proto, p.SrcPort, p.DstPort = "udp", api.DefaultPort, uint16(n.number())
	case *api.Survey, *api.Silence, *api.Unanswered:
		n.sends = true
		n.fillByKind(v, host)
		n.sends = false
	case *netip.Addr:
		*p = n.address()
	case *time.Time:
		*p = n.wall()
	default:
		n.fillByKind(v, host)
	}
}

func (n *nonsense) fillByKind(v reflect.Value, host *topology.Device) {
	switch kind := v.Kind(); {
	case kind == reflect.Bool:
		v.SetBool(n.IntN(3) == 0)
	case v.CanInt():
		v.SetInt(n.number())
	case v.CanUint():
		v.SetUint(uint64(n.number()))
	case v.CanFloat():
		v.SetFloat(float64(n.number()))
	case kind == reflect.String:
		v.SetString(n.word())
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		n.fill(v.Elem(), host)
	case kind == reflect.Slice:
		length := oneOf(n, 1, 1, 2, 3, 5, 17)
		v.Set(reflect.MakeSlice(v.Type(), length, length))
		for i := range length {
			n.fill(v.Index(i), host)
		}
	case kind == reflect.Struct:
		for field, value := range v.Fields() {
			optional := strings.Contains(field.Tag.Get("json"), ",omit")
			if field.IsExported() && n.IntN(10) > 0 && (!optional || n.IntN(2) == 0) {
				n.fill(value, host)
			}
			if field.Name == "Addr" || field.Name == "Dst" {
				value.Set(reflect.ValueOf(host.Addrs[0]))
			}
		}
	}
}

func madeUp[T any](n *nonsense, host *topology.Device) *T {
	var message T
	n.fill(reflect.ValueOf(&message).Elem(), host)
	return &message
}

func (n *nonsense) query(names string) string {
	q, link := url.Values{}, n.topology.API(topology.LinkID(n.IntN(len(n.topology.Links))))
	for name := range strings.FieldsSeq(names) {
		value := oneOf(n, n.word(), n.word(), n.address().String())
		switch name {
		case "since", "until":
			value = n.wall().UTC().Format(time.RFC3339)
		case "after", "before", "limit":
			value = fmt.Sprint(n.number())
		case "a", "b", "agent":
			value = oneOf(n, n.hosts...).Name
		case "from", "to":
			value = fmt.Sprint(oneOf(n, n.hosts...).Name, ":", n.number())
		case "proto":
			value = oneOf(n, "tcp", "udp")
		case "device":
			value = oneOf(n, link.FromDevice, link.FromDevice, value)
		case "port":
			value = link.FromPort
		}
		if n.IntN(10) > 0 {
			q.Set(name, value)
		}
	}
	return q.Encode()
}

// file returns the topology with a few rows lost, or with cells of others.
func (n *nonsense) file() []byte {
	rows := strings.SplitAfter(string(n.topology.CSV()), "\n")
	for range n.IntN(4) {
		i := 1 + n.IntN(len(rows)-2)
		cells, other := strings.Split(rows[i], ","), strings.Split(rows[1+n.IntN(len(rows)-2)], ",")
		column := n.IntN(min(len(cells), len(other)))
		cells[column] = other[column]
		rows[i] = oneOf(n, "", strings.Join(cells, ","))
	}
	return topology.MarkWhole([]byte(strings.Join(rows, "")))
}

var queries = []struct{ path, names string }{
	{api.PathFindings, "since until device"}, {api.PathFindings, "q before limit"}, {api.PathReports, "after agent limit"},
	{api.PathBetween, "a b since until"}, {api.PathFlow, "proto from to"}, {api.PathImpact, "device port"},
	{api.PathReview, "since until"}, {api.PathCoverage, "device port"}, {api.PathLatency, "rack"}, {api.PathLatency, ""},
	{api.PathStatus, ""}, {api.PathOverview, ""}, {api.PathFabric, ""}, {api.PathLoss, ""}, {api.PathMutes, ""},
	{api.PathObservedTopology, ""}, {api.PathTopologyDiff, ""}, {api.PathPause, ""},
}

// request returns the next one, with a body that is bytes or is to be sent as JSON.
func (n *nonsense) request(number uint64) (role creds.Role, method, target string, body any) {
	i := n.IntN(len(n.hosts))
	host, run := &n.hosts[i], uint64(i+1)
	switch kind := n.IntN(20); {
	case kind < 6:
		hb := madeUp[api.Heartbeat](n, host)
		hb.Name, hb.Run, hb.Addresses, hb.Goodbye = host.Name, run, host.Addrs, hb.Goodbye && n.IntN(10) == 0
		return creds.Agent, http.MethodPost, api.PathHeartbeat, hb
	case kind < 12:
		report := madeUp[api.Report](n, host)
		report.Agent, report.ID, report.Replaces = host.Name, api.ReportID{Run: run, N: number}, nil
		return creds.Agent, http.MethodPost, api.PathReports, api.Upload{Reports: []api.Report{*report}}
	case kind < 18:
		q := oneOf(n, queries...)
		return creds.Viewer, http.MethodGet, q.path + "?" + n.query(q.names), nil
	case kind < 19:
		return creds.Operator, http.MethodPut, oneOf(n, api.PathTopologyDryRun, api.PathTopology), n.file()
	}
	commands := map[string]any{
		api.PathMutes: madeUp[api.Mute](n, host), api.PathAcks: madeUp[api.AckRequest](n, host),
		api.PathPause: madeUp[api.PauseRequest](n, host), api.PathVerify: madeUp[api.VerifyRequest](n, host),
		api.PathVerifyBatch: madeUp[api.BatchRequest](n, host),
	}
	target = oneOf(n, api.PathMutes, api.PathAcks, api.PathPause, api.PathVerify, api.PathVerifyBatch)
	return creds.Operator, http.MethodPost, target, commands[target]
}

// panicLog fails a test at any line with a stack, but for the locator's. That is replaced when it fails, and what it
// weighs within a second depends on the machine.
type panicLog struct{ *testing.T }

func (l panicLog) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("goroutine ")) && !bytes.Contains(line, []byte("the locator failed")) {
		l.Error(strings.NewReplacer(`\n`, "\n", `\t`, "\t").Replace(string(line)))
	}
	return len(line), nil
}

func FuzzNoRequestMakesACollectorPanic(f *testing.F) {
	const requests, patience = 600, 200 * time.Millisecond
	for seed := range uint64(4) {
		f.Add(seed)
	}
	fabric := clostest.Topology(f, clos.Spec{Hosts: [][][]int{{{2, 2}, {2, 1}}}, ECMP: 2})
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		c := newCluster(t, 1, []string{string(fabric.CSV()), ""}[seed%4/3])
		c.nodes[0].Log = slog.New(slog.NewTextHandler(panicLog{t}, &slog.HandlerOptions{Level: slog.LevelDebug}))
		alerts, err := alert.New(alert.Config{PageURL: "http://127.0.0.1:8460"})
		c.must(err)
		c.nodes[0].extend = OnCall(alerts)
		c.start(c.nodes...)
		_, leader := c.leader()
		n, transports := newNonsense(seed, fabric, leader.Timeline.Now), map[creds.Role]*http.Transport{}
		for _, role := range []creds.Role{creds.Agent, creds.Viewer, creds.Operator} {
			transports[role] = &http.Transport{TLSClientConfig: c.credentials(role).ClientTLS()}
			defer transports[role].CloseIdleConnections()
		}
		for number := range uint64(requests) {
			role, method, target, message := n.request(number + 1)
			body, plain := message.([]byte)
			if !plain && message != nil {
				body, _ = json.Marshal(message)
			}
			ctx, cancel := context.WithCancel(t.Context())
			if slices.ContainsFunc([]string{api.PathVerify, api.PathFlow}, func(p string) bool { return strings.HasPrefix(target, p) }) {
				time.AfterFunc(patience, cancel) // no agent carries out their tasks
			}
			r, err := http.NewRequestWithContext(ctx, method, "https://"+c.nodes[0].Address+target, bytes.NewReader(body))
			c.must(err)
			if reply, err := transports[role].RoundTrip(r); err == nil {
				text, _ := io.ReadAll(reply.Body)
				if reply.Body.Close(); reply.StatusCode == http.StatusInternalServerError {
					t.Errorf("%s %s: %s", method, target, text)
				}
			}
			cancel()
		}
		if len(c.reports()) < requests/10 {
			t.Error("few of the reports were taken, so they tried little")
		}
	})
}
