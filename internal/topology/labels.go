package topology

import (
	"bytes"
	"encoding/csv"
	"maps"
	"slices"
	"strings"

	"dropsight/internal/api"
	"dropsight/internal/topology/table"
)

// ParseLabels returns the extra columns of a file that Parse or ParsePartialRows takes.
// A device has the first value on any of its rows.
// Labels are kept apart from the Topology, since they must not change its digest.
func ParseLabels(data []byte) (api.Labels, error) {
	text, err := Text(data)
	if err != nil {
		return nil, err
	}
	t, err := table.Find(text, columns, "role", "address", "peer_device", "peer_port", "vrf")
	if err != nil {
		return nil, err
	}
	labels, extra := api.Labels{}, t.AddOtherColumns(api.MostLabelColumns)
	t.TrailingComments = true
	err = t.Each(func(r table.Record) error {
		device := fold(r.Cells[slices.Index(columns, "device")])
		for i, value := range r.Cells[len(columns):] {
			value = remark.ReplaceAllString(value, "")
			if value == "" || len(value) > maxName || labels[extra[i]][device] != "" {
				continue
			}
			if labels[extra[i]] == nil {
				labels[extra[i]] = map[string]string{}
			}
			labels[extra[i]][device] = strings.Clone(value)
		}
		return nil
	})
	return labels, err
}

// WithLabels adds a column for each label to a file that CSV has written. A device has its values on all its rows.
func WithLabels(file []byte, labels api.Labels) ([]byte, error) {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(labels)), func(name string) bool { return slices.Contains(columns, name) })
	if len(names) == 0 {
		return file, nil
	}
	records, err := csv.NewReader(bytes.NewReader(file)).ReadAll()
	if err != nil {
		return nil, err
	}
	for i, record := range records {
		for _, name := range names {
			if i > 0 {
				name = labels[name][fold(record[0])]
			}
			records[i] = append(records[i], name)
		}
	}
	var out bytes.Buffer
	err = csv.NewWriter(&out).WriteAll(records)
	return out.Bytes(), err
}
