package scenario

import (
	"bytes"
	"encoding/csv"
	"errors"
	"maps"
	"slices"
	"strings"

	"dropsight/internal/lab/clos"
)

// Stale says how the collectors' topology file differs from the fabric.
type Stale struct {
	// Swapped are two cables whose upper ends the file has the wrong way round.
	Swapped []clos.PortSelector `yaml:"swapped"`
	// Unlisted are cables that the file lacks.
	Unlisted *clos.PortSelector `yaml:"unlisted"`
	// WrongRows is the share of the cables that have errors of every kind, drawn by the seed. It stands alone.
	WrongRows float64 `yaml:"wrong_rows"`
}

// end is one end of a cable: a device and a port.
type end [2]string

// uncabled is across from a port that the file has, but without its cable.
var uncabled = end{"", "-"}

// apply returns the topology file. A nil Stale gives the true one.
func (s *Stale) apply(c *clos.Clos, seed uint64) ([]byte, error) {
	if s == nil {
		return c.CSV(), nil
	}
	peers, err := s.wrongPeers(c, seed)
	if err != nil {
		return nil, err
	}
	rows, err := csv.NewReader(bytes.NewReader(c.CSV())).ReadAll()
	if err != nil {
		return nil, err
	}
	const device, port, peerDevice, peerPort = 0, 2, 4, 5
	rows = slices.DeleteFunc(rows, func(row []string) bool {
		peer, changed := peers[end{row[device], row[port]}]
		if peer == uncabled {
			row[peerDevice], row[peerPort] = "", ""
		} else if changed {
			row[peerDevice], row[peerPort] = peer[0], peer[1]
		}
		return changed && peer == end{}
	})
	for _, spare := range slices.SortedFunc(maps.Keys(peers), func(a, b end) int { return slices.Compare(a[:], b[:]) }) {
		if peer := peers[spare]; strings.HasPrefix(spare[1], sparePrefix) {
			rows = append(rows, []string{spare[0], "switch", spare[1], "", peer[0], peer[1]})
		}
	}
	var file bytes.Buffer
	err = csv.NewWriter(&file).WriteAll(rows)
	return file.Bytes(), err
}

// wrongPeers maps ends to what the file says is across from them, which is nothing for an unlisted cable.
func (s *Stale) wrongPeers(c *clos.Clos, seed uint64) (map[end]end, error) {
	if s.WrongRows > 0 && s.WrongRows <= 1 && s.Swapped == nil && s.Unlisted == nil {
		return drawWrongPeers(c, s.WrongRows, seed)
	}
	if s.WrongRows != 0 || len(s.Swapped) != 2 && (len(s.Swapped) != 0 || s.Unlisted == nil) {
		return nil, errors.New("it needs swapped with two ports, or unlisted, or else only wrong_rows from 0 to 1")
	}
	peers := map[end]end{}
	var lower, upper []end
	for _, selector := range s.Swapped {
		selector.Direction = clos.List[string]{"up"}
		l, err := c.SelectPort(selector)
		if err != nil {
			return nil, err
		}
		lower, upper = append(lower, end{l.FromDevice, l.FromPort}), append(upper, end{l.ToDevice, l.ToPort})
	}
	for i := range lower {
		peers[lower[i]], peers[upper[1-i]] = upper[1-i], lower[i]
	}
	if s.Unlisted != nil {
		links, err := c.SelectPorts(*s.Unlisted)
		if err != nil {
			return nil, err
		}
		for _, l := range links {
			peers[end{l.FromDevice, l.FromPort}], peers[end{l.ToDevice, l.ToPort}] = end{}, end{}
		}
	}
	return peers, nil
}
