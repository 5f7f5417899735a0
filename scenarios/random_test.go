package scenarios

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"dropsight/internal/lab/random"
)

// TestRealRandom plays as many runs of lab random as DROPSIGHT_RANDOM_RUNS says, and judges each by itself.
func TestRealRandom(t *testing.T) {
	const seed = 1
	runs, _ := strconv.Atoi(os.Getenv("DROPSIGHT_RANDOM_RUNS"))
	if runs == 0 {
		t.Skip("needs DROPSIGHT_RANDOM_RUNS")
	}
	for i := range runs {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			s, err := random.Draw(seed, i)
			if err != nil {
				t.Fatal(err)
			}
			out, cores := outputDir(t), 4
			if random.Middling(s) {
				cores = 8
			}
			runLab(t, cores, filepath.Join(out, s.Name), dropsight(t, "lab", "random", "--seed", fmt.Sprint(seed), "--first", fmt.Sprint(i), "--runs", "1", "--out", out))
		})
	}
}
