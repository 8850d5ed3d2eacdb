package client

import (
	"context"
	"fmt"

	"github.com/seamkv/seam/api/seampb"
)

// MaxLegs is how many different keys and spans a transaction may name.
const MaxLegs = 128

// ErrRequestIDReused means that the request ID names a different transaction. It
// is also an ErrInvalid.
var ErrRequestIDReused = fmt.Errorf("%w: the request ID was already used for a different transaction", ErrInvalid)

// Transact runs a transaction and waits for its result. A failed check or a
// decline is a result, not an error.
func (c *Client) Transact(ctx context.Context, txn *seampb.Txn) (result *seampb.TxnResult, err error) {
	done := make(chan struct{})
	c.GoTransact(ctx, txn, func(r *seampb.TxnResult, e error) {
		result, err = r, e
		close(done)
	})
	<-done
	return result, err
}

// GoTransact is to [Client.Transact] what [Client.Go] is to [Client.Do].
func (c *Client) GoTransact(ctx context.Context, txn *seampb.Txn, done func(*seampb.TxnResult, error)) {
	done(nil, fmt.Errorf("%w: this version has no transactions", ErrRefused))
}
