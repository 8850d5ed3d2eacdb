package cli

import (
	"errors"
	"io/fs"
	"testing"
)

func TestStallKeepsItsCausePastAStepThatFindsNothing(t *testing.T) {
	var stuck stall
	stuck.note(fs.ErrNotExist)
	stuck.note(nil)
	if err := stuck.cause(1); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the cause is %v", err)
	}
}
