package memory

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// allowance is what a connection may hold and still be given more, however tight the pool is.
	allowance = 1 << 20
	// While the pool is tight, a connection that gives nothing back for patience is dropped.
	patience = 2 * time.Second
	// ReviewEvery is how often the owner of a pool calls Review.
	ReviewEvery = patience / 2
	// idleAfter is how long a connection must have done nothing to lose its place to its own client's next.
	idleAfter = 10 * time.Second
)

// A Pool bounds what a node's clients make it hold. Each connection has an account, which is
// charged for bytes when they exist, and never on an announcement.
//
//   - Above its limit the pool is tight. Connections that hold much are refused more, and
//     those that make no progress are dropped.
//   - Above half of it there is none to spare. If someone goes short, those that hold much and have long made no progress are dropped.
//   - Above Overdraft times the limit, the largest connection of the largest client is dropped at once.
//
// So a client that holds little is served, whatever the others do.
type Pool struct {
	limit       int64
	connections int
	used        atomic.Int64
	reserved    atomic.Int64
	dropped     atomic.Uint64
	turnedAway  atomic.Uint64
	refused     atomic.Bool
	// short is set if someone has been refused, or has waited, since the last Review.
	short atomic.Bool
	// stalls counts the connections that were dropped for making no progress.
	stalls atomic.Uint64
	line   line

	mu      sync.Mutex
	clients map[string]map[*Account]bool
	open    int
}

// NewPool returns a pool of so many bytes and connections.
func NewPool(limit int64, connections int) *Pool {
	return &Pool{limit: limit, connections: connections, clients: map[string]map[*Account]bool{}}
}

// Used is the sum of all accounts.
func (p *Pool) Used() int64 { return p.used.Load() }

// Dropped counts the connections that were closed to make room.
func (p *Pool) Dropped() uint64 { return p.dropped.Load() }

// Shed counts the calls of NoteShed.
func (p *Pool) Shed() uint64 { return p.turnedAway.Load() }

// Refused reports whether an account has been refused bytes since the last call.
func (p *Pool) Refused() bool { return p.refused.Swap(false) }

// An Account is what one connection holds.
type Account struct {
	pool   *Pool
	client string
	drop   func()
	// reserved is set for a connection that keeps its place when there are too many.
	reserved bool
	// These are the sums over its reservations.
	reservedBytes, unusedBytes atomic.Int64
	// inLine counts its drafts that wait for room.
	inLine atomic.Int64

	mu     sync.Mutex
	held   int64
	closed bool
	// progressed is set when bytes are given back, and cleared by Review.
	progressed bool
	// activeAt is when Review last saw progress, and stuckAt when it first saw bytes held with none.
	activeAt, stuckAt time.Time
}

// Client names a certificate on a machine. More machines buy a certificate no more of a pool.
func Client(certificate, machine string) string { return certificate + " " + machine }

func certificateOf(client string) string {
	certificate, _, _ := strings.Cut(client, " ")
	return certificate
}

// heaviest returns the clients of the certificate whose accounts weigh most, and that weight.
func (p *Pool) heaviest(weigh func(*Account) int64) (clients []map[*Account]bool, most int64) {
	sums, top := map[string]int64{}, ""
	for client, accounts := range p.clients {
		certificate, sum := certificateOf(client), int64(0)
		for a := range accounts {
			sum += weigh(a)
		}
		if sums[certificate] += sum; sums[certificate] > most {
			top, most = certificate, sums[certificate]
		}
	}
	for client, accounts := range p.clients {
		if certificateOf(client) == top {
			clients = append(clients, accounts)
		}
	}
	return clients, most
}

// Open returns an account for a client's new connection, or nil if there is no place for it. drop
// must close the connection without waiting. A reserved connection always has a place.
func (p *Pool) Open(client string, reserved bool, drop func(), now time.Time) *Account {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open >= p.connections && !reserved && !p.makePlace(client, now) {
		return nil
	}
	a := &Account{pool: p, client: client, drop: drop, reserved: reserved, activeAt: now}
	if p.clients[client] == nil {
		p.clients[client] = map[*Account]bool{}
	}
	p.clients[client][a] = true
	p.open++
	return a
}

// makePlace drops the idlest connection of the client that has most, under the certificate that has most. Unless
// that leaves the certificate or else the client with more than the newcomer's, the connection must be quite idle.
func (p *Pool) makePlace(client string, now time.Time) bool {
	var idlest *Account
	var since time.Time
	clients, theirs := p.heaviest(func(a *Account) int64 {
		if a.reserved {
			return 0
		}
		return 1
	})
	most := 0
	for _, accounts := range clients {
		if len(accounts) < most {
			continue
		}
		for a := range accounts {
			if at := a.lastActive(now); !a.reserved && (len(accounts) > most || at.Before(since)) {
				idlest, since, most = a, at, len(accounts)
			}
		}
	}
	if idlest == nil {
		return false
	}
	own := len(p.clients[client])
	if certificate := certificateOf(client); certificate != certificateOf(idlest.client) {
		most, own = int(theirs), 0
		for other, accounts := range p.clients {
			if certificateOf(other) == certificate {
				own += len(accounts)
			}
		}
	}
	if most <= own+1 && now.Sub(since) < idleAfter {
		return false
	}
	p.shed(idlest)
	return true
}

func (a *Account) lastActive(now time.Time) time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.progressed {
		return now
	}
	return a.activeAt
}

// largest returns the largest account of the client that holds most, under the certificate that does.
func (p *Pool) largest() (largest *Account) {
	var most int64
	clients, _ := p.heaviest((*Account).unreserved)
	for _, accounts := range clients {
		var top *Account
		var sum, topHeld int64
		for a := range accounts {
			held := a.unreserved()
			if sum += held; held > topHeld {
				top, topHeld = a, held
			}
		}
		if sum > most {
			largest, most = top, sum
		}
	}
	return largest
}

// shed counts an account's bytes as free at once, though its connection takes a moment to let go of them.
func (p *Pool) shed(a *Account) {
	p.remove(a)
	p.dropped.Add(1)
	a.drop()
}

func (p *Pool) remove(a *Account) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.closed {
		return
	}
	p.used.Add(-a.held)
	a.held, a.closed = 0, true
	if delete(p.clients[a.client], a); len(p.clients[a.client]) == 0 {
		delete(p.clients, a.client)
	}
	p.open--
}

// Review notes which connections have made progress, and drops the stuck ones while the pool is tight, or others go short.
func (p *Pool) Review(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	short := p.short.Swap(false) && p.Used() > p.limit/2
	for _, accounts := range p.clients {
		for a := range accounts {
			switch stuck := a.stuck(now); {
			case stuck && p.Used() > p.limit && a.Held()-a.unusedBytes.Load() > p.limit/int64(p.open),
				stuck && short && now.Sub(a.stuckAt) >= 2*patience && p.Used() > p.limit/4 && a.unreserved() > allowance/2:
				p.shed(a)
				p.stalls.Add(1)
			}
		}
	}
}

func (a *Account) stuck(now time.Time) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.progressed {
		a.activeAt = now
	}
	if a.progressed || a.held == 0 || a.stuckAt.IsZero() {
		a.stuckAt = now
	}
	a.progressed = false
	return now.Sub(a.stuckAt) >= patience
}

// Held is the account's balance.
func (a *Account) Held() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.held
}

// Crowded reports whether the connection holds so much, of a tight pool, that it should be given no more.
func (a *Account) Crowded() bool { return a.CrowdedBy(a.Held()) }

// CrowdedBy is Crowded for a caller that knows what is held.
func (a *Account) CrowdedBy(held int64) bool { return held > allowance && a.pool.Used() > a.pool.limit }

// Roomy reports whether the pool is still some way from dropping connections at once.
func (a *Account) Roomy() bool { return a.pool.Used() < a.pool.Largest() }

// Limit is that of the account's pool.
func (a *Account) Limit() int64 { return a.pool.limit }

// Charge counts bytes that exist already. It may drop a connection, this one included.
func (a *Account) Charge(bytes int64) {
	if p := a.pool; a.add(bytes) > Overdraft*p.limit {
		p.mu.Lock()
		defer p.mu.Unlock()
		for victim := p.largest(); victim != nil && p.Used() > Overdraft*p.limit; victim = p.largest() {
			p.shed(victim)
		}
	}
}

// Take counts bytes that are about to exist, or reports that they must not. It drops only a
// connection of a client that holds more, or one that holds more than this one would.
func (a *Account) Take(bytes int64) bool { return a.TakeBeside(a.Held(), bytes) }

// TakeBeside is Take for one of a connection's streams, which is judged by what it holds itself.
func (a *Account) TakeBeside(held, bytes int64) bool {
	p := a.pool
	if a.CrowdedBy(held) || bytes > p.Largest() || bytes > max(p.Largest()-p.reserved.Load(), allowance) {
		a.NoteRefusal()
		return false
	}
	if p.Used()+bytes > Overdraft*p.limit {
		p.mu.Lock()
		defer p.mu.Unlock()
		for p.Used()+bytes > Overdraft*p.limit {
			victim := p.largest()
			if victim == nil || victim.client == a.client && victim.unreserved() <= a.Held()+bytes {
				a.NoteRefusal()
				return false
			}
			p.shed(victim)
		}
	}
	a.add(bytes)
	return true
}

// NoteRefusal is for a caller that turns a request away for want of memory, and has not asked to Take it.
func (a *Account) NoteRefusal() {
	a.pool.refused.Store(true)
	a.pool.short.Store(true)
}

// NoteShed counts a call whose caller is told that the node is overloaded. a may be nil.
func (a *Account) NoteShed() {
	if a != nil {
		a.pool.turnedAway.Add(1)
		a.pool.refused.Store(true)
	}
}

// TakeSpare is Take for work that can be done without. It never makes the pool tight,
// unless the connection holds little.
func (a *Account) TakeSpare(bytes int64) bool { return a.TakeSpareBeside(0, bytes) }

// TakeSpareBeside is TakeSpare for a call whose request takes own of the account.
func (a *Account) TakeSpareBeside(own, bytes int64) bool {
	if p := a.pool; !p.spares(own, bytes) && (p.Used()+bytes > Overdraft*p.limit || a.Held()+bytes > allowance) {
		p.short.Store(true)
		return false
	}
	a.add(bytes)
	return true
}

// Largest is the most that can be taken at once.
func (p *Pool) Largest() int64 { return p.limit * 3 / 2 }

// Release gives bytes back, which shows that the connection makes progress.
func (a *Account) Release(bytes int64) { a.add(-bytes) }

// NoteProgress says that the connection is not stuck, although it gives nothing back.
func (a *Account) NoteProgress() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.progressed = true
}

// add returns the pool's new total.
func (a *Account) add(bytes int64) int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.closed {
		return 0
	}
	a.held, a.progressed = a.held+bytes, a.progressed || bytes < 0
	return a.pool.used.Add(bytes)
}

// Close gives everything back. Nothing counts after it.
func (a *Account) Close() {
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	a.pool.remove(a)
}

type accountKey struct{}

// WithAccount returns the context of a connection's calls.
func WithAccount(ctx context.Context, a *Account) context.Context {
	return context.WithValue(ctx, accountKey{}, a)
}

// AccountOf returns the account of the connection that a call came by, or nil if it came by none.
func AccountOf(ctx context.Context) *Account {
	a, _ := ctx.Value(accountKey{}).(*Account)
	return a
}
