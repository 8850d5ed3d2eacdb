package server

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/net/certs"
)

// A step of a transaction acts on all that its attempt has in a range, whatever keys it names, and
// leaders go on to finish the attempt in other ranges. So whoever can name an attempt has power
// over all its keys, and only its coordinator and the nodes may be able to (R25).

// recovers reports whether the stream's caller may finish other callers' transactions.
// Without certificates nothing tells a node from anyone else.
func (st *stream) recovers() bool { return st.grant.Role == certs.Node || st.s.cfg.Certs == nil }

// No coordinator sends an Inquire. It leaves a record however full the disk is, since holds wait for it.
var errInquire = errors.New("only a node may ask what became of a transaction")

// admitStep makes a step that was permitted into what the ranges are given.
func (st *stream) admitStep(w *seampb.Write) error {
	if w.Txn.Scope = nil; st.recovers() {
		return nil
	} else if w.Txn.Kind == seampb.TxnCommand_INQUIRE {
		return errInquire
	}
	// A hold's recovery leaves a bar at its home, and the empty key is within nobody's prefix.
	if w.Txn.Kind == seampb.TxnCommand_PREPARE && len(w.Txn.Home) == 0 && !st.grant.SeesAll() {
		w.Txn.Home = w.Key
	}
	w.Nonce = publicNonce(w.Nonce, w.Born)
	for _, closed := range w.Txn.Closed {
		closed.Nonce = publicNonce(closed.Nonce, closed.Born)
	}
	return nil
}

// publicNonce returns the nonce by which the ranges know a caller's attempt, and list its holds.
// The caller's own cannot be found from it. It does not depend on the certificate, which may
// be replaced between two steps.
func publicNonce(secret uint64, born int64) uint64 {
	if secret == 0 {
		return 0 // which is still invalid
	}
	var both [16]byte
	binary.BigEndian.PutUint64(both[:], secret)
	binary.BigEndian.PutUint64(both[8:], uint64(born))
	sum := sha256.Sum256(both[:])
	return max(binary.BigEndian.Uint64(sum[:]), 1)
}
