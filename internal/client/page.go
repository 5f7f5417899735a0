package client

import (
	"bytes"
	"encoding/json"
	"runtime"

	"golang.org/x/sync/errgroup"

	"dropsight/internal/api"
)

// decodeFindings reads a JSON array that has line breaks only between its elements.
// Decoding takes far longer than fetching, so all processors share it.
func decodeFindings(array []byte) (page []api.Finding, err error) {
	array = bytes.TrimSpace(array)
	lines := bytes.Split(array, []byte(",\n"))
	if len(lines) == 1 {
		err = json.Unmarshal(array, &page)
		return page, err
	}
	last := len(lines) - 1
	lines[0], lines[last] = bytes.TrimPrefix(lines[0], []byte("[")), bytes.TrimSuffix(lines[last], []byte("]"))
	page = make([]api.Finding, len(lines))
	var group errgroup.Group
	workers := runtime.GOMAXPROCS(0)
	for first := range workers {
		group.Go(func() (err error) {
			for i := first; i < len(lines) && err == nil; i += workers {
				err = json.Unmarshal(lines[i], &page[i])
			}
			return err
		})
	}
	return page, group.Wait()
}
