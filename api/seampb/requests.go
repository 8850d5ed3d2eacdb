package seampb

import "fmt"

// Why a request ID is refused. A write and a transaction say the same.
const (
	WhyForgotten = "the request ID may have been used, and its record lost or forgotten: it is too old, or its span is in doubt after a salvage or an upgrade (see seam doubt)"
	WhyTooOld    = "the call is older than its range's memory of request IDs"
	WhyNamesFull = "the range has no room for another request ID until it splits, or some expire; see request.max-bytes"
)

// CheckDate refuses a request ID's date that was given in the wrong unit. A new cluster
// would take it, and refuse every such request once its first IDs had expired.
func CheckDate(date int64) error {
	const earliest = 1e17 // 1973, or in microseconds the year 5138
	if date != 0 && date < earliest {
		return fmt.Errorf("%d is not a time in Unix nanoseconds, which has 19 digits", date)
	}
	return nil
}
