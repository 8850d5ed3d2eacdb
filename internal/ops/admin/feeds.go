package admin

import (
	"fmt"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

// LaggingFeeds has a sentence for the slowest feed of each node that knows of a slow one.
func LaggingFeeds(status *seampb.StatusResponse) (lines []string) {
	for _, n := range status.Nodes {
		if f := n.LaggingFeed; f != nil {
			lines = append(lines, fmt.Sprintf("A feed of %v, read by %s, is %v behind.", keys.Span{Start: f.Start, End: f.End}, f.Reader, time.Duration(f.Lag)))
		}
	}
	return lines
}
