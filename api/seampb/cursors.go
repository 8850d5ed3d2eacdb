package seampb

import "github.com/seamkv/seam/internal/base/keys"

// Span returns the keys whose history the cursor keeps.
func (c *Cursor) Span() keys.Span { return keys.Span{Start: c.Start, End: c.End} }

// Expires is when the cursor ends, unless it is advanced.
func (c *Cursor) Expires() int64 { return c.Timestamp + c.Ttl }
