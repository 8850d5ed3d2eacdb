package client

import (
	"fmt"

	"github.com/seamkv/seam/api/seampb"
)

// ErrAppendOnly means that a put found a value under a prefix where the certificate may only create keys. It is also an ErrRefused.
// It is an answer, so a repeat under the same [RequestID] gets it again.
var ErrAppendOnly = fmt.Errorf("%w: the key exists, and the certificate is append-only there", ErrRefused)

// StepsOf returns those of both branches, for a node that holds a caller's transaction to its certificate.
func StepsOf(t *Txn) []*seampb.Step { return t.steps }
