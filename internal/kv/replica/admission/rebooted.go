package admission

import "github.com/seamkv/seam/api/seampb"

// A coordinator can outlive a restore of the whole cluster, which no store can tell from a power cut. It then has votes
// whose holds are gone, or a decision that its home never made. But every restore begins an incarnation, and nobody
// can name one before it has begun. So what was asked for after this store's was heard of is from the present history (R30).

// predatesStore reports whether a step passes on what may have been said before the store's incarnation began.
func (q *Queue) predatesStore(request *seampb.Request) bool {
	return request.Incarnation != nil && *request.Incarnation != q.env.Incarnation && request.Write.Txn != nil
}

// toLog returns what a request puts in the log. A Commit that predates the store must not commit, but a copy may have,
// so it becomes an Inquire. The Closes that it carries predate the store too, and are dropped.
func (q *Queue) toLog(request *seampb.Request) *seampb.Write {
	w := request.Write
	if w.Txn.GetKind() != seampb.TxnCommand_COMMIT || !q.predatesStore(request) {
		return w
	}
	step := &seampb.TxnCommand{Kind: seampb.TxnCommand_INQUIRE}
	return &seampb.Write{Key: w.Key, Mutation: w.Mutation, Nonce: w.Nonce, Born: w.Born, Replay: w.Replay, Txn: step}
}

// tellOfReboot completes the response to a step that predates the store.
func (q *Queue) tellOfReboot(response *seampb.Response) *seampb.Response {
	if response.Txn.Outcome == nil {
		response.Txn.Status = seampb.TxnReply_REBOOTED
	}
	response.Incarnation = q.env.Incarnation
	return response
}
