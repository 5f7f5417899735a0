// Package fast is a fabric of the lab.
package fast

import (
	"errors"

	"dropsight/internal/lab/fabric"
)

// New builds the fabric.
func New(fabric.Config) (fabric.Fabric, error) {
	return nil, errors.New("the fast fabric is not built yet")
}
