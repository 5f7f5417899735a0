package term

import (
	"encoding/json"

	"dropsight/internal/api"
	"dropsight/internal/collector/store"
	"dropsight/internal/collector/store/kv"
)

// keptTests is how many tests of each cable are kept, whether or not it has findings.
const keptTests = 5

func testsNote(l api.Link) string { return "tests/" + min(l.String(), l.Reverse().String()) }

// Tests returns the latest tests of a link's cable, oldest first.
func (t *Term) Tests(l api.Link) ([]api.Verification, error) {
	return View(t, func(tx *kv.Tx) (tests []api.Verification, err error) {
		if note := store.Note(tx, testsNote(l)); len(note) > 0 {
			err = json.Unmarshal(note, &tests)
		}
		return tests, err
	})
}

// TestNotes returns the notes that add results to their cables' Tests.
func (t *Term) TestNotes(results []api.Verification) (map[string][]byte, error) {
	notes := map[string][]byte{}
	for _, result := range results {
		if len(result.Directions) == 0 {
			continue
		}
		link := result.Directions[0].Link
		tests, err := t.Tests(link)
		if err != nil {
			return nil, err
		}
		if notes[testsNote(link)], err = json.Marshal(append(tests[max(len(tests)-keptTests+1, 0):], result)); err != nil {
			return nil, err
		}
	}
	return notes, nil
}
