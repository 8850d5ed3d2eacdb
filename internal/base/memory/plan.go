// Package memory owns node.memory. A Plan divides it among a node's parts, and a Pool
// holds the node's clients to their share.
package memory

const (
	// program is what a node takes whatever it does: its code, its stacks and the log's buffers.
	program = 64 << 20
	// engineWork is what the engine takes beside its caches, to compact and to read large values.
	engineWork = 80 << 20
	// leastHeap is the lowest limit under which Go's collector can keep up with a busy node.
	leastHeap = 48 << 20

	// MemTables is how many times Plan.MemTable the engine's write buffers take.
	MemTables = 4
	// ConnectionBytes is what a client's connection takes before it has asked for anything.
	ConnectionBytes = 64 << 10
	// Overdraft is how many times its share a Pool, the requests in flight, or the holds may come to hold.
	Overdraft = 2

	// Smallest is the least node.memory for which a plan adds up. Below it, the shares
	// that must hold a few of the largest requests stop shrinking.
	Smallest = 512 << 20
)

// A Plan is the bytes that each part of a node may take.
type Plan struct {
	// EngineCache is for all of the engine's caches, filters and indexes. MemTable is half of a write buffer.
	EngineCache, MemTable int64
	// Unapplied is for log entries that wait to be applied.
	Unapplied int64
	// Reads is for the answers that wait for a majority to confirm them.
	Reads int64
	// Requests is for those that the store has yet to answer.
	Requests int64
	// Clients is for the Pool: messages that are arriving, gRPC calls, and unsent responses.
	Clients int64
	// Holds is for the locks and batches of transactions, in all of the node's ranges.
	Holds int64
	// SpanDeletes is for those that await collection, in all of the node's ranges.
	SpanDeletes int64
	// Connections is how many clients may connect.
	Connections int
}

// PlanFor divides a node's memory.
func PlanFor(total int64) Plan {
	return Plan{
		EngineCache: max(total*3/8-engineWork, total/8),
		MemTable:    min(total/32, 128<<20),
		Unapplied:   total / 16,
		Reads:       max(total, Smallest) / 32,
		Requests:    max(total, Smallest) / 32,
		Clients:     max(total, Smallest) / 16,
		Holds:       max(total, Smallest) / 16,
		SpanDeletes: max(total, Smallest) / 16,
		Connections: int(max(total, Smallest) / 8 / ConnectionBytes),
	}
}

// Most is what a node takes if every part is full at once.
func (p Plan) Most() int64 { return program + p.engine() + p.heap() }

func (p Plan) engine() int64 { return p.EngineCache + engineWork + MemTables*p.MemTable }

// heap is the parts that are always in Go's heap.
func (p Plan) heap() int64 {
	return p.Unapplied + p.Reads + p.SpanDeletes + p.Requests/2 + Overdraft*(p.Requests+p.Clients+p.Holds) + int64(p.Connections)*ConnectionBytes
}

// HeapLimit is the size to which Go's collector should hold its heap. The cache of newest versions, up to a third, and
// the write buffers are outside it. With cgo so is Pebble's cache, which makes nearly half, and what malloc keeps.
func HeapLimit(total int64, cgo bool) int64 {
	if cgo {
		return max(total/2-program, total/4, leastHeap)
	}
	return max(total*2/3-MemTables*PlanFor(total).MemTable, leastHeap)
}

// These bound what one range can be made to hold. They are no shares that are set aside.

// SpanDeletes is the most that a range's span deletes may take while they await collection.
func SpanDeletes(total int64) int64 { return max(total/16, 8<<20) }

// Holds is the most that transactions' locks and batches may take in a range.
func Holds(total int64) int64 { return max(total/64, 8<<20) }
