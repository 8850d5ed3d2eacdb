// Package trial switches the options of journal/crowded-ranges.md.
package trial

import (
	"os"
	"strings"
)

var on = os.Getenv("TRIAL")

// On reports whether an option's letter is in $TRIAL.
func On(letter string) bool { return strings.Contains(on, letter) }
