package node

import (
	"bytes"
	"errors"
	"io"
	"io/fs"

	"github.com/seamkv/seam/internal/base/diskfile"
	"github.com/seamkv/seam/internal/base/sleep"
	"github.com/seamkv/seam/internal/kv/store"
	"github.com/seamkv/seam/internal/net/certs"
)

// revocationsFile has every revocation that was ever in force on the node, if need be none. It is beside the store, and so outlasts that.
const revocationsFile = "revocations.pem"

// markFolder comes before a store is made, and before any start without TLS, so that loadCerts takes neither for release 0.4's.
// Such a node has no revocation of that release to keep. A full disk does not stop the start.
func markFolder(cfg Config) {
	path := cfg.FS.PathJoin(cfg.Dir, revocationsFile)
	if _, err := cfg.FS.Stat(path); !errors.Is(err, fs.ErrNotExist) || cfg.CertsDir != "" && hasStore(cfg) {
		return
	}
	if err := saveRevocations(cfg, nil); err != nil {
		cfg.Logger.Warn("cannot create the file of revocations", "err", err)
	}
}

func hasStore(cfg Config) bool {
	_, err := cfg.FS.Stat(cfg.FS.PathJoin(cfg.Dir, storeFolder))
	return err == nil
}

// loadCerts comes before the store opens, which ends the trace that release 0.4 has left in it. One without the file last ran that too.
func (n *Node) loadCerts() (*certs.Source, error) {
	kept, errKept := n.keptRevocations()
	if errKept != nil && !errors.Is(errKept, fs.ErrNotExist) {
		n.cfg.Logger.Warn("cannot read the revocations that the node has kept, so it goes by revoked.crt and its peers", "err", errKept)
	}
	source, err := certs.LoadNode(n.cfg.CertsDir, kept)
	if err != nil {
		return nil, err
	}
	_, noTrace := n.cfg.FS.Stat(n.cfg.FS.PathJoin(n.cfg.Dir, storeFolder, store.OldStagingFolder))
	if noTrace == nil || hasStore(n.cfg) && errors.Is(errKept, fs.ErrNotExist) {
		if names := source.RevokeChains(); len(names) > 0 {
			n.cfg.Logger.Warn("the data folder is of release 0.4, so authorities that follow their holders in revoked.crt stay revoked", "authorities", names)
			_ = saveRevocations(n.cfg, source.Revocations()) // keepRevocations tries again, and warns
		}
	}
	return source, nil
}

func saveRevocations(cfg Config, all []byte) error {
	path := cfg.FS.PathJoin(cfg.Dir, revocationsFile)
	return diskfile.Replace(cfg.FS, path, path+".new", bytes.Clone(all))
}

func (n *Node) keptRevocations() ([]byte, error) {
	f, err := n.cfg.FS.Open(n.path(revocationsFile))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}

// keepRevocations saves them apart from their use, so that a slow disk holds up none.
func (n *Node) keepRevocations() {
	saved, unsaved := n.keptRevocations()
	for warned := false; ; {
		_, changed := n.certs.RevocationSum()
		if all := n.certs.Revocations(); unsaved != nil || !bytes.Equal(all, saved) {
			if err := saveRevocations(n.cfg, all); err != nil {
				if !warned {
					n.cfg.Logger.Warn("cannot save the revocations, and will keep trying", "err", err)
				}
				warned = true
				if !sleep.For(n.ctx, certificateEvery) {
					return
				}
				continue
			}
			saved, unsaved, warned = all, nil, false
		}
		select {
		case <-changed:
		case <-n.ctx.Done():
			return
		}
	}
}
