package evidence

import "dropsight/internal/api"

// SumFlips returns one entry for each distinct flip.
func SumFlips(flips []api.Flip) []api.Flip { return sumFlips(flips) }
