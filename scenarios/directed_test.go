package scenarios

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"dropsight/internal/lab"
	"dropsight/internal/lab/score"
)

// Routine probes alone would name this fault too, but only after it has ended.
const directed = "testdata/directed/named-while-on.yaml"

func TestAFloorFaultIsNamedWhileItIsOn(t *testing.T) {
	out := filepath.Join(outputDir(t), "named-while-on")
	runLab(t, 4, out, dropsight(t, "lab", "run", directed, "--out", out))
	checkHarmThenLoss(t, out)
}

func TestVirtualFloorFaultIsNamedWhileItIsOn(t *testing.T) {
	out := filepath.Join(outputDir(t), "virtual", "named-while-on")
	runLab(t, 1, out, virtual(t, "run", directed, "--out", out))
	checkHarmThenLoss(t, out)
}

// checkHarmThenLoss checks that a run's one fault was first saved as harm on its link while it was on, and that the same finding paged as loss.
func checkHarmThenLoss(t *testing.T, dir string) {
	t.Helper()
	story, storyErr := os.ReadFile(filepath.Join(dir, "story.txt"))
	text, scoreErr := os.ReadFile(filepath.Join(dir, lab.ScoreFile))
	var result score.Score
	if err := errors.Join(storyErr, scoreErr, json.Unmarshal(text, &result)); err != nil || len(result.Faults) != 1 {
		t.Fatalf("%d faults: %v", len(result.Faults), err)
	}
	event := regexp.MustCompile(`EVENT \S+ drop \S+\.\.(\S+)`).FindSubmatch(story)
	versions := regexp.MustCompile(`(?m)^ *(\S+) +(\S+) open (\S+ \S+) \S+ (\[.*?\]|.*)`).FindAllStringSubmatch(string(story), -1)
	if event == nil || versions == nil {
		t.Fatalf("no fault or no finding in the story:\n%s", story)
	}
	const at, id, grade, place = 1, 2, 3, 4
	first, link := versions[0], "["+result.Faults[0].Link.String()+"]"
	saved, savedErr := strconv.ParseFloat(first[at], 64)
	ended, endedErr := strconv.ParseFloat(string(event[1]), 64)
	if err := errors.Join(savedErr, endedErr); err != nil {
		t.Fatal(err)
	}
	if first[grade] != "warning harm" || first[place] != link || saved >= ended {
		t.Fatalf("the first finding must be harm on %s, before %.2f s:\n%s", link, ended, story)
	}
	if !slices.ContainsFunc(versions, func(v []string) bool { return v[id] == first[id] && v[grade] == "critical loss" && v[place] == link }) {
		t.Errorf("finding %s never paged as loss on %s:\n%s", first[id], link, story)
	}
}
