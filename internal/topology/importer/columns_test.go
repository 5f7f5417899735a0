package importer

import (
	"reflect"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/must"
	"dropsight/internal/topology"
)

func TestTheExtraColumnsOfCSVFilesOutlastAnImport(t *testing.T) {
	files := map[string]string{
		"cables.csv":    "device,role,port,peer_device,peer_port,Data Hall\nA,host,eth0,tor,p1,\"1, east\"\ntor,switch,p2,b,eth0,\n",
		"addresses.csv": "device,role,port,address,data hall,owner\nA,host,eth0,192.0.2.1,3,\nb,host,eth0,192.0.2.2,2,storage\n",
	}
	o := Options{Labels: api.Labels{}}
	imported, _, err := Import([]string{"cables.csv", "addresses.csv"}, func(name string) ([]byte, error) { return []byte(files[name]), nil }, o)
	must.Do(err)
	file := must.Get(topology.WithLabels(imported.CSV(), o.Labels))
	want := api.Labels{"data_hall": {"a": "1, east", "b": "2"}, "owner": {"b": "storage"}}
	if got := must.Get(topology.ParseLabels(file)); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v in\n%s", got, file)
	}
	if again := must.Get(topology.Parse(file)); string(again.CSV()) != string(imported.CSV()) {
		t.Errorf("the labels changed the topology:\n%s", file)
	}
}
