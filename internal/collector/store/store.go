// Package store is the collectors' replicated state: reports, findings, silences and notes.
//
// It changes only through Apply, whose result depends on nothing but the state and the command.
package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"dropsight/internal/api"
	"dropsight/internal/collector/store/kv"
)

// Format is the newest version of the tables and commands below. Those back to OldestFormat are read as they are.
const (
	Format       = Format9
	OldestFormat = 2
)

// Format6 is the first format that version 0.4.0 cannot read. Commands in an old log apply as they did in their format.
const Format6 = 6

// Format7 is the same for version 0.5.0.
const Format7 = 7

// Format8 is the same for version 0.6.0.
const Format8 = 8

// Format9 is the same for version 0.7.0.
const Format9 = 9

// The tables, by the first byte of their keys.
const (
	ageTable     = "a" // Totals.Ran: where the timeline stood then
	totalsKey    = "c" // Totals
	idTable      = "d" // run, last N of a range of saved ids: its first N
	endedTable   = "e" // number: a silence that has ended, as JSON
	findingTable = "f" // id: JSON
	indexTable   = "i" // term, revision: summary
	muteTable    = "m" // hash of the device, number (none in format 2): JSON
	noteTable    = "n" // hash of the name, number: a piece of the value
	pinTable     = "p" // Seq, hash of a finding's id: a chunk of one report
	reportTable  = "r" // last Seq: chunk
	stagedTable  = "s" // when, upload, number: the name of the note that holds that part
)

// A command's first byte says how the rest is encoded.
const (
	batchCommand   = 'B'
	changeCommand  = 'D'
	format2Command = 'C' // a Change that keeps the meaning that it had in format 2
)

// Totals are the state's counters.
type Totals struct {
	Seq          uint64      `json:"seq"`      // of the last report saved
	Revision     uint64      `json:"revision"` // of the last change to a finding
	Located      uint64      `json:"located"`  // the Seq up to which a locator is known to have weighed the reports
	Latest       api.Instant `json:"latest"`   // the latest moment that a command was made at
	ReportBytes  int64       `json:"report_bytes"`
	FindingBytes int64       `json:"finding_bytes"` // their reports included

	RareBytes int64  `json:"rare_bytes,omitempty"` // the part of ReportBytes that is rare, and outlived its chunks
	RareFrom  uint64 `json:"rare_from,omitempty"`  // the first Seq of those

	Onset TierTotals `json:"onset,omitzero"` // see tiers.go
	Later TierTotals `json:"later,omitzero"`

	StagedBytes int64 `json:"staged_bytes,omitempty"` // see staged.go

	Ran      time.Duration `json:"ran,omitempty"`      // see age.go
	Restored bool          `json:"restored,omitempty"` // from a backup, with no change since

	Silences      uint64 `json:"silences,omitempty"`       // ever made
	SilencesEnded uint64 `json:"silences_ended,omitempty"` // ever moved to endedTable
}

// Change is any command that saves no reports. Its parts take effect together.
type Change struct {
	At       api.Instant   `json:"at"`
	Format   int           `json:"format,omitempty"` // in force when it was made; programs before format 4 do not say
	Findings []api.Finding `json:"findings,omitempty"`
	// Checkpoints are those of Findings, by id. Command fills them in.
	Checkpoints map[string][]byte `json:"checkpoints,omitempty"`
	Located     uint64            `json:"located,omitempty"`
	Ack         *Ack              `json:"ack,omitempty"`
	Verified    []Verified        `json:"verified,omitempty"`
	Silence     *api.Mute         `json:"silence,omitempty"` // made at its Since
	Lifts       []api.Mute        `json:"lifts,omitempty"`   // each as Silence; from Format7 on
	Notes       map[string][]byte `json:"notes,omitempty"`   // an empty value deletes
	Ran         time.Duration     `json:"ran,omitempty"`     // running time by which all data ages
	Prune       *Prune            `json:"prune,omitempty"`

	// Only commands of format 2 have these.
	Mutes  []api.Mute `json:"mutes,omitempty"`  // each replaces the device's
	Unmute []string   `json:"unmute,omitempty"` // devices
}

// Command encodes the change for Apply.
func (c *Change) Command() ([]byte, error) {
	c.Checkpoints = map[string][]byte{}
	for i := range c.Findings {
		if f := &c.Findings[i]; f.Checkpoint != nil {
			c.Checkpoints[f.ID] = f.Checkpoint
		}
	}
	data, err := json.Marshal(c)
	return append([]byte{changeCommand}, data...), err
}

// writer is a transaction with its totals at hand.
type writer struct {
	*kv.Tx
	Totals
	format2 bool
}

// Apply carries out a command from Packed.Command or Change.Command.
func Apply(tx *kv.Tx, command []byte) (err error) {
	w := &writer{Tx: tx}
	if w.Totals, err = ReadTotals(tx); err != nil {
		return err
	}
	switch command[0] {
	case batchCommand:
		err = w.saveReports(command[1:])
	case changeCommand, format2Command:
		w.format2 = command[0] == format2Command
		err = w.change(command[1:])
	default:
		err = fmt.Errorf("unknown command %q: another node runs a newer dropsight", command[0])
	}
	if err != nil {
		return err
	}
	return w.write(tx)
}

func (t Totals) write(tx *kv.Tx) error {
	data, err := api.Marshal(t)
	tx.Put(kv.Key(totalsKey), data)
	return err
}

func (w *writer) change(data []byte) error {
	var c Change
	err := json.Unmarshal(data, &c)
	w.Latest, w.Located = max(w.Latest, c.At), max(w.Located, c.Located)
	if w.Restored {
		w.Seq = seqAfterRestore(w.Seq, w.Latest, c.Format)
		w.Revision, w.Restored = revisionAfterRestore(w.Revision, w.Latest, c.Format), false
	}
	if c.Ran > 0 {
		w.ran(c.Ran)
	}
	for i := range c.Findings {
		err = errors.Join(err, w.saveFinding(&c.Findings[i], c.Format))
		w.saveCheckpoint(c.Findings[i].ID, c.Checkpoints[c.Findings[i].ID])
	}
	if c.Ack != nil {
		err = errors.Join(err, w.acknowledge(c.Ack))
	}
	for _, device := range c.Unmute {
		w.Delete(muteKey(device))
	}
	for _, mute := range c.Mutes {
		err = errors.Join(err, w.putJSON(muteKey(mute.Device), mute))
	}
	if c.Silence != nil {
		err = errors.Join(err, w.silence(*c.Silence, c.Format))
	}
	for _, lift := range c.Lifts {
		err = errors.Join(err, w.silence(lift, c.Format))
	}
	for _, v := range c.Verified {
		err = errors.Join(err, w.verified(v, c.Format))
	}
	for name, value := range c.Notes {
		w.saveNote(name, value)
	}
	if c.Prune != nil {
		err = errors.Join(err, w.prune(*c.Prune, c.Format))
	}
	return err
}

// ReadTotals returns the state's counters.
func ReadTotals(tx *kv.Tx) (t Totals, err error) {
	if data := tx.Get(kv.Key(totalsKey)); data != nil {
		err = api.Unmarshal(data, &t)
	}
	return t, err
}
