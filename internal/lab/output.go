package lab

import (
	"bytes"
	"encoding/json"
	"errors"

	"dropsight/internal/lab/score"
)

// What a run leaves in its output folder, beside topology.csv and logs.
const (
	ScoreFile    = "score.json"
	findingsFile = "findings.json"
	ScenarioFile = "scenario.yaml"
	truthFile    = "truth.jsonl"
	storyFile    = "story.txt" // the true events beside every version of each finding
)

func (l *lab) save(run *score.Run, result *score.Score) error {
	var story bytes.Buffer
	score.Narrate(&story, run, result)
	return errors.Join(l.record.flush(true), l.write(findingsFile, run.Findings), l.write(ScoreFile, result), l.out.WriteFile(storyFile, story.Bytes(), 0o644))
}

func (l *lab) write(name string, v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return l.out.WriteFile(name, append(text, '\n'), 0o644)
}
