package checker

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

const fileVersion = 1

// line is one line of a history file: a JSON object with one field set. The
// header comes first. Each operation has a line, so grep finds a key's story.
type line struct {
	Header    *header    `json:"header,omitempty"`
	Fault     *Fault     `json:"fault,omitempty"`
	Aftermath *Aftermath `json:"aftermath,omitempty"`
	Op        *Op        `json:"op,omitempty"`
}

type header struct {
	Version int       `json:"version"`
	Began   time.Time `json:"began"`
	Demands Demands   `json:"demands"`
}

// Write saves the history in the form that Read takes.
func (h *History) Write(w io.Writer) error {
	lines := []line{{Header: &header{fileVersion, h.Began, h.Demands}}}
	for i := range h.Faults {
		lines = append(lines, line{Fault: &h.Faults[i]})
	}
	for _, op := range h.Ops {
		lines = append(lines, line{Op: op})
	}
	// The aftermath comes last, so that a file cut short cannot pass.
	if h.Aftermath != nil {
		lines = append(lines, line{Aftermath: h.Aftermath})
	}
	buffered := bufio.NewWriter(w)
	encoder := json.NewEncoder(buffered)
	for _, l := range lines {
		if err := encoder.Encode(l); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// Read loads a saved history.
func Read(r io.Reader) (*History, error) {
	decoder := json.NewDecoder(r)
	decoder.DisallowUnknownFields()
	var first line
	if err := decoder.Decode(&first); err != nil || first.Header == nil {
		return nil, errors.New("not a history: it does not begin with a header")
	}
	if v := first.Header.Version; v != fileVersion {
		return nil, fmt.Errorf("the history has format %d, and this program reads format %d", v, fileVersion)
	}
	h := &History{Began: first.Header.Began, Demands: first.Header.Demands}
	for n := 2; ; n++ {
		var l line
		err := decoder.Decode(&l)
		switch {
		case err == io.EOF:
			return h, nil
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", n, err)
		case l.Op != nil && l.Op.valid():
			h.Ops = append(h.Ops, l.Op)
		case l.Fault != nil:
			h.Faults = append(h.Faults, *l.Fault)
		case l.Aftermath != nil:
			h.Aftermath = l.Aftermath
		default:
			return nil, fmt.Errorf("line %d is not an operation, a fault or an aftermath", n)
		}
	}
}

func (op *Op) valid() bool {
	for _, l := range slices.Concat(op.If, op.Then, op.Else) {
		if !slices.Contains([]Kind{Get, Scan, Put, Delete, DeleteSpan, Add}, l.Kind) {
			return false
		}
	}
	switch op.Kind {
	case Put, Swap, Create, Delete, DeleteSpan, Add, Get, Scan, Txn:
	default:
		return false
	}
	switch op.Outcome {
	case OK, Refused, Failed, Unknown:
		return op.Call <= op.Return
	}
	return false
}
