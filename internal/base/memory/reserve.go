package memory

// A Reservation is room for the response to a change, taken before the change is made. The caller could not
// ask for that response again, so the pool does not drop its connection to make room for others.
// It is for one goroutine at a time.
type Reservation struct {
	account *Account
	bytes   int64
	// unused is the part of the account's balance that stands for the response, until that exists.
	unused int64
	// spare is set if the size is only a bound, which says nothing of how much the connection asks for.
	spare bool
}

// Reserve makes a reservation, or reports that there is no room. It drops no connection.
func (a *Account) Reserve(bytes int64) (Reservation, bool) {
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	used := p.Used()
	alone := used <= p.limit/4 && bytes <= p.Largest()
	little := a.Held()-a.spareBytes.Load()+bytes <= allowance && used+bytes <= Overdraft*p.limit
	if used+bytes > p.limit && !alone && !little {
		a.NoteRefusal()
		return Reservation{}, false
	}
	return a.reserve(bytes, false), true
}

// ReserveSpare is Reserve for a caller that could find out how much less it needs.
func (a *Account) ReserveSpare(bytes int64) (Reservation, bool) {
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.Used()+bytes > p.limit/2 {
		return Reservation{}, false
	}
	return a.reserve(bytes, true), true
}

func (a *Account) reserve(bytes int64, spare bool) Reservation {
	r := Reservation{account: a, spare: spare}
	r.change(bytes, bytes)
	return r
}

// Bytes is the reservation's size.
func (r *Reservation) Bytes() int64 { return r.bytes }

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
	if a.add(unused); r.spare {
		a.spareBytes.Add(unused)
	}
}

// unreserved is what counts against a connection when one must be dropped to make room.
func (a *Account) unreserved() int64 {
	if reserved := a.reservedBytes.Load(); reserved > 0 {
		return max(a.Held()-reserved-min(reserved, allowance), 0) // its output takes some more
	}
	return a.Held()
}
