package transfer

import "time"

const (
	minWindow, firstWindow, maxWindow = 32 << 10, 1 << 20, 16 << 20
	chunksInWindow                    = 4
	// The window grows while chunks come this soon after they are asked for, and
	// shrinks while they come this late.
	promptChunk, lateChunk = 400 * time.Millisecond, time.Second
	maxChunkTimeout        = time.Minute
)

// window is how many bytes a receiver may have asked for and not yet got. It
// follows the link's speed, so that a chunk never waits for long behind others.
type window struct {
	bytes int64
	// timeout is how long a chunk is waited for. It rises only when one has in
	// fact come late: on a link that loses chunks, waiting longer would not help.
	timeout time.Duration
}

func newWindow() window { return window{firstWindow, stallTimeout} }

func (w *window) chunkBytes() int64 { return w.bytes / chunksInWindow }

func (w *window) arrived(bytes int64, took time.Duration) {
	switch {
	case took < promptChunk:
		w.bytes = min(w.bytes+bytes/2, maxWindow)
	case took > lateChunk:
		w.bytes = max(w.bytes/4*3, minWindow)
	}
	w.timeout = min(max(stallTimeout, w.timeout/64*63, 2*took), maxChunkTimeout)
}

// stalled takes it that the chunk is still on its way, with all that was asked for behind it.
func (w *window) stalled() { w.bytes = minWindow }
