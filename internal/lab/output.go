package lab

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"dropsight/internal/lab/score"
)

// What a run leaves in its output folder, beside topology.csv, truth.jsonl and logs.
const (
	ScoreFile    = "score.json"
	findingsFile = "findings.json"
	ScenarioFile = "scenario.yaml"
	RunFile      = "run.gob.gz" // all that the scorer needs
	RecordDir    = "record"     // the inputs of each leader's locator
)

func (l *lab) save(run *score.Run, result *score.Score) error {
	return errors.Join(l.record.flush(true), l.write(findingsFile, run.Findings), l.write(ScoreFile, result))
}

func (l *lab) write(name string, v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return l.out.WriteFile(name, append(text, '\n'), 0o644)
}

// saveForReplay needs the fabric to be closed.
func (l *lab) saveForReplay(run *score.Run) error {
	if !l.recordLocator {
		return nil
	}
	file, err := l.out.Create(RunFile)
	if err != nil {
		return err
	}
	err = errors.Join(run.Write(file), file.Close(), l.out.WriteFile(ScenarioFile, l.scenario.Text, 0o644), l.out.Mkdir(RecordDir, 0o755))
	recordings, _ := filepath.Glob(inside(RecordDir, "*")) // the pattern is sound
	for _, path := range recordings {
		content, readErr := os.ReadFile(path)
		err = errors.Join(err, readErr, l.out.WriteFile(filepath.Join(RecordDir, filepath.Base(path)), content, 0o644))
	}
	return err
}
