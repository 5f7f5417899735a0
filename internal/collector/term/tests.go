package term

import (
	"encoding/json"
	"errors"
	"slices"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
	"dropsight/internal/topology"
)

// keptTests is how many tests of each cable are kept, whether or not it has findings.
const keptTests = 5

func testsNote(t *topology.Topology, l topology.LinkID) string {
	return "tests/" + string(min(t.StableLink(l), t.StableLink(t.Links[l].Reverse)))
}

// namedTestsNote is where releases before store format 7 saved a cable's tests.
func namedTestsNote(l api.Link) string { return "tests/" + min(l.String(), l.Reverse().String()) }

// Tests returns the latest tests of a link's cable, oldest first, under the names that a topology gives it.
func (t *Term) Tests(fabric *topology.Topology, l topology.LinkID) ([]api.Verification, error) {
	return View(t, func(tx *kv.Tx) (tests []api.Verification, err error) {
		read := func(name string, forward func(api.LinkTest) bool) error {
			var saved []api.Verification
			note := store.Note(tx, name)
			if len(note) == 0 {
				return nil
			}
			err := json.Unmarshal(note, &saved)
			for _, v := range saved {
				first := l
				if !forward(v.Directions[0]) {
					first = fabric.Links[l].Reverse
				}
				tests = append(tests, fabric.LabelTest(v, first))
			}
			return err
		}
		earliest := append(fabric.FormerNames(l), fabric.API(l))[0]
		err = errors.Join(
			read(namedTestsNote(earliest), func(d api.LinkTest) bool { return d.Link == earliest }),
			read(testsNote(fabric, l), func(d api.LinkTest) bool { return d.LinkID == fabric.StableLink(l) }))
		slices.SortStableFunc(tests, func(a, b api.Verification) int { return a.At.Compare(b.At) })
		return tests[max(len(tests)-keptTests, 0):], err
	})
}

// TestNotes returns the notes that add results, which were made under a topology, to their cables' Tests.
func (t *Term) TestNotes(fabric *topology.Topology, results []api.Verification) (map[string][]byte, error) {
	notes := map[string][]byte{}
	for _, result := range results {
		link, known := fabric.LinkByStable(result.Directions[0].LinkID)
		if !known {
			continue
		}
		tests, err := t.Tests(fabric, link)
		if err != nil {
			return nil, err
		}
		if notes[testsNote(fabric, link)], err = json.Marshal(append(tests[max(len(tests)-keptTests+1, 0):], result)); err != nil {
			return nil, err
		}
	}
	return notes, nil
}
