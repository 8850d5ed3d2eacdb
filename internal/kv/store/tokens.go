package store

import (
	"bytes"
	"errors"

	"github.com/seamkv/seam/api/seampb"
)

var tokensKey = []byte("farewell tokens")

// Tokens is the record of what a store keeps for its peers' farewells (R46). Like a vote, it must not be forgotten within an incarnation.
type Tokens struct{ store *Store }

// Tokens may be used from anywhere, by one goroutine at a time.
func (s *Store) Tokens() Tokens { return Tokens{s} }

// Load returns what was last saved, or nil.
func (t Tokens) Load() (record []byte, err error) {
	err = t.store.whileOpen(func() error {
		return t.store.env.Engine.ScanMeta(tokensKey, func(_, value []byte) error {
			record = bytes.Clone(value)
			return nil
		})
	})
	return record, err
}

// Save returns once no disk without the record could pass for current. The log's next sync vouches for
// the engine's (R21), and raises the sync counter (R19).
func (t Tokens) Save(record []byte) error {
	s := t.store
	if s.Ended() {
		return seampb.ErrEnded
	}
	return s.whileOpen(func() error {
		b := s.env.Engine.NewBatch()
		b.SetMeta(tokensKey, record)
		err := errors.Join(b.Commit(), s.env.Engine.SyncUndeferred())
		if err == nil {
			err = s.env.Log.Sync()
		}
		if err != nil {
			s.fail(err)
		}
		return err
	})
}
