// Package linux is a fabric of the lab.
package linux

import (
	"errors"

	"dropsight/internal/lab/fabric"
)

// New builds the fabric.
func New(fabric.Config) (fabric.Fabric, error) {
	return nil, errors.New("the linux fabric is not built yet")
}
