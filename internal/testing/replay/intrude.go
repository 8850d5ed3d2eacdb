package replay

import (
	"context"
	"errors"

	"github.com/seamkv/seam/client"
)

// intrude reaches for an account with a certificate that allows only the entries. No such call
// may succeed. The model has none of its writes, so one that happened unanswered shows too.
func (c caller) intrude() {
	via := c.cfg().Intruder
	if via == nil {
		return
	}
	o, entry, account, value := c.newOp(commit, "intrusion"), c.entry(c.IntN(entries)), c.account(), []byte("intruder")
	own := func() *client.Txn { return client.NewTxn().Put(entry, value) }
	c.within(callTimeout, o, func(ctx context.Context) {
		var err error
		way := c.IntN(10)
		switch way {
		case 0:
			_, err = via.Get(ctx, account, client.Recent())
		case 1:
			_, err = via.Scan(ctx, account, entry)
		case 2:
			_, _, err = via.Count(ctx, entry, []byte(keysEnd), client.Snapshot())
		case 3:
			_, err = via.Put(ctx, account, value)
		case 4:
			_, err = via.DeleteSpan(ctx, account, []byte(accountsEnd))
		case 5:
			_, err = via.Commit(ctx, own().Get(account))
		case 6:
			_, err = via.Commit(ctx, own().Add(account, 1))
		case 7:
			_, err = via.Commit(ctx, own().If(account, client.VersionIs(0)))
		case 8:
			_, err = via.Commit(ctx, own().If(entry, client.VersionIs(0)).Else().Delete(account))
		case 9:
			_, err = via.Commit(ctx, own(), client.RequestID(string(account)))
		}
		if errors.Is(err, client.ErrRefused) {
			c.tally("intrusion that was refused")
		} else if !mayHappen(err) {
			c.fail(checkAccess, "at %.3fs intrusion %d, with %q and %q, was not refused: %v", o.call.Seconds(), way, entry, account, err)
		}
	})
}
