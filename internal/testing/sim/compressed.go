package sim

import (
	"bytes"
	"encoding/binary"

	"github.com/klauspost/compress/s2"

	"github.com/seamkv/seam/internal/kv/wire"
)

// A compressed entry hides its nonces from the watch. So in a run that may have such entries,
// a write also counts as durable where the whole of an entry that carried it is.
type compressed struct {
	// entries maps those that were sent to what they expand to.
	entries map[string][]byte
	synced  map[*Node][]byte
}

func (c *compressed) sent(b *wire.Batch) {
	for _, m := range b.Messages {
		for _, e := range m.Entries {
			if body, is := bytes.CutPrefix(e, []byte{3}); is {
				c.entries[string(e)], _ = s2.Decode(nil, body)
			}
		}
	}
}

// reveal tells the watch where a write is durable in that form.
func (c *compressed) reveal(w *watch, nonce uint64) {
	mark := binary.LittleEndian.AppendUint64(nil, nonce)
	for entry, expanded := range c.entries {
		if !bytes.Contains(expanded, mark) {
			continue
		}
		for n, synced := range c.synced {
			if bytes.Contains(synced, []byte(entry)) {
				w.findNonces(n, mark)
			}
		}
	}
}
