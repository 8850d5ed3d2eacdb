package memory

// SmallResponse is the size up to which a response is not refused for what else its connection holds.
// That may be only room that other calls were spared, before someone else made the pool tight.
const SmallResponse = 16 << 10

// A Reservation is room for the response to a change, taken before the change is made. The caller could not
// ask for that response again, so the pool does not drop its connection to make room for others.
// It is for one goroutine at a time.
type Reservation struct {
	account *Account
	bytes   int64
	// unused is the part of the account's balance that stands for the response, until that exists.
	unused int64
}

// Reserve makes a reservation, or reports that there is no room. It drops no connection.
func (a *Account) Reserve(bytes int64) (Reservation, bool) {
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	used := p.Used()
	alone := used <= p.limit/4 && bytes <= p.Largest()
	little := (bytes <= SmallResponse || a.Held()+bytes <= allowance) && used+bytes <= Overdraft*p.limit
	if used+bytes > p.limit && !alone && !little {
		a.NoteRefusal()
		return Reservation{}, false
	}
	return a.reserve(bytes), true
}

// ReserveSpare is Reserve for a caller that could find out how much less it needs.
// own is what its request takes, as in TakeSpareBeside.
func (a *Account) ReserveSpare(own, bytes int64) (Reservation, bool) {
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.spares(own, bytes) {
		return Reservation{}, false
	}
	return a.reserve(bytes), true
}

// spares leaves out what the call's own request takes, or a large one would wait for itself, however often it was repeated.
func (p *Pool) spares(own, bytes int64) bool {
	used := p.Used() + bytes
	return used-own <= p.limit/2 && used <= Overdraft*p.limit
}

func (a *Account) reserve(bytes int64) Reservation {
	r := Reservation{account: a}
	r.change(bytes, bytes)
	return r
}

// Bytes is the reservation's size.
func (r *Reservation) Bytes() int64 { return r.bytes }

// Resize is for a caller that has found the room by itself. It must come before Use.
func (r *Reservation) Resize(bytes int64) { r.change(bytes-r.bytes, bytes-r.unused) }

// Use is called once the response exists, and is about to be charged.
func (r *Reservation) Use() { r.change(0, -r.unused) }

// Close ends the reservation. It may be called again, and on the zero Reservation.
func (r *Reservation) Close() { r.change(-r.bytes, -r.unused) }

func (r *Reservation) change(bytes, unused int64) {
	if bytes == 0 && unused == 0 {
		return
	}
	a := r.account
	r.bytes, r.unused = r.bytes+bytes, r.unused+unused
	a.pool.reserved.Add(bytes)
	a.reservedBytes.Add(bytes)
	a.unusedBytes.Add(unused)
	a.add(unused)
}

// unreserved is what counts against a connection when one must be dropped to make room.
func (a *Account) unreserved() int64 {
	if reserved := a.reservedBytes.Load(); reserved > 0 {
		return max(a.Held()-reserved-min(reserved, allowance), 0) // its output takes some more
	}
	return a.Held()
}
