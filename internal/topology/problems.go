package topology

import (
	"errors"
	"fmt"
	"slices"
)

// mostProblems are listed of one file. The rest of it is then not read.
const mostProblems = 20

var errTooManyProblems = fmt.Errorf("there may be more than these %d errors", mostProblems)

// problems is what is wrong with a file's rows, so that one try shows it all.
type problems struct {
	found []error
	// excused devices, by folded name, lack a row for a reason that is among those found.
	excused map[string]bool
}

// add returns errTooManyProblems once there are enough.
func (p *problems) add(err error, device string) error {
	if p.excused == nil {
		p.excused = map[string]bool{}
	}
	p.found, p.excused[fold(device)] = append(p.found, err), true
	if len(p.found) == mostProblems {
		return errTooManyProblems
	}
	return nil
}

// err has a line for each, and then one for what stopped the reading, if anything did.
func (p *problems) err(stop error) error { return errors.Join(append(slices.Clone(p.found), stop)...) }
