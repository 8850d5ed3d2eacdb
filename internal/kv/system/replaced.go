package system

// A cluster that has been replaced must not go on serving whoever still asks it. The two share only the backup's place,
// so the new one leaves a mark there, if its operator says so, and the old one's job looks for that.

import (
	"slices"

	"github.com/seamkv/seam/api/seampb"
)

// ReplacedKey is only in what a store saves, so that it refuses from its start. Once it has polled, the jobs decide.
const ReplacedKey = "replaced"

const whyReplaced = "another cluster has replaced this one: use that one's endpoints"

// ToSave returns a poll's records, with ReplacedKey if some job has found that mark.
func (c *Copy) ToSave() Records {
	if !c.Replaced {
		return c.Records
	}
	return append(slices.Clip(c.Records), &seampb.SystemRecord{Key: ReplacedKey, Value: []byte{1}})
}

// Refuses returns the refusal of a request that would change a replaced cluster's keys, or show them to an application.
// What has begun may finish, and backups and feeds go on, so that they have the last writes. The copy may be nil.
func (c *Copy) Refuses(r *seampb.Request) *seampb.Error {
	if c == nil || !c.Replaced {
		return nil
	}
	readsKeys := r.Read != nil && r.Read.Shape <= seampb.Read_COUNT
	if r.Txn != nil || r.Write.Kind() == seampb.MutationWrite || readsKeys && !r.Admin {
		return &seampb.Error{Code: seampb.Error_REFUSED, Message: whyReplaced}
	}
	return nil
}
