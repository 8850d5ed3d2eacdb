package eval

import (
	"fmt"
	"testing"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// BenchmarkScanAmongRequestIDs counts 100 accounts that have 1,000 request IDs each. It
// is why a write's record stays under its key: a scan steps over those at once (journal/decisions/locks-in-the-ranges.md).
func BenchmarkScanAmongRequestIDs(b *testing.B) {
	for _, place := range []string{"under the key", "as keys"} {
		b.Run(place, func(b *testing.B) {
			r := newReplica(b)
			for account := range 100 {
				r.do(numbered(account), add(1))
				for i := range 1000 {
					record := mvcc.Record{Key: []byte(numbered(account)), ID: requestRecordID(fmt.Append(nil, i)), Timestamp: 1, Data: make([]byte, 24)}
					if place == "as keys" {
						record.Key, record.ID = append(append(record.Key, 0), record.ID.ID[:]...), TransactionRecordID
					}
					r.PutRequestRecord(r.batch, record)
				}
				check(b, r.batch.Commit())
			}
			check(b, r.engine.Sync())
			for b.Loop() {
				v, err := r.engine.PinForScan(r.bounds, r.Tombstones)
				check(b, err)
				check(b, Scan(v, r.bounds, r.Closed, &seampb.Read{Shape: seampb.Read_COUNT}, new(seampb.Response)))
				v.Close()
			}
		})
	}
}
