package node

import (
	"bytes"
	"errors"
	"io"
	"io/fs"

	"github.com/seamkv/seam/internal/base/diskfile"
	"github.com/seamkv/seam/internal/base/sleep"
)

// revocationsFile has every revocation that was ever in force on the node. It is beside the store, and so outlasts that.
const revocationsFile = "revocations.pem"

// keptRevocations returns what it can. The list and the peers make up for the rest.
func (n *Node) keptRevocations() (kept []byte) {
	f, err := n.cfg.FS.Open(n.path(revocationsFile))
	if err == nil {
		defer f.Close()
		kept, err = io.ReadAll(f)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.cfg.Logger.Warn("cannot read the revocations that the node has kept, so it goes by revoked.crt and its peers", "err", err)
	}
	return kept
}

// keepRevocations saves them apart from their use, so that a slow disk holds up none.
func (n *Node) keepRevocations() {
	path := n.path(revocationsFile)
	for saved, warned := n.keptRevocations(), false; ; {
		_, changed := n.certs.RevocationSum()
		if all := n.certs.Revocations(); !bytes.Equal(all, saved) {
			if err := diskfile.Replace(n.cfg.FS, path, path+".new", bytes.Clone(all)); err != nil {
				if !warned {
					n.cfg.Logger.Warn("cannot save the revocations, and will keep trying", "err", err)
				}
				warned = true
				if !sleep.For(n.ctx, certificateEvery) {
					return
				}
				continue
			}
			saved, warned = all, false
		}
		select {
		case <-changed:
		case <-n.ctx.Done():
			return
		}
	}
}
