package transactions

import (
	"context"
	"errors"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/txn/recovery"
)

// busyPatience is how much longer a reminder waits for a node that is only busy. The client gives up
// at once on one that refuses the connection, and within a second on one that answers no ping.
const busyPatience = 5 * time.Second

// Recoverer returns one for the node's store.
func (s *Service) Recoverer() *recovery.Recoverer {
	return recovery.New(recovering{s, &reminders{send: s.ask, waiting: map[sessionName][]reminder{}}})
}

// recovering is the service as a recovery.Cluster. It is called inside the store, which it must not call back.
type recovering struct {
	*Service
	plain *reminders
}

func (r recovering) Send(w *seampb.Write, then func(*seampb.Response, error)) {
	go r.cfg.Client.GoStep(&seampb.Request{Write: w, Admin: true}, nil, func(resp *seampb.Response) {
		if e := resp.Error; e != nil {
			then(nil, errors.New(e.Message))
		} else {
			then(resp, nil)
		}
	})
}

func (r recovering) Remind(reminder *seampb.Reminder, timeout time.Duration, then func(keep bool)) {
	if reminder.Overdue || reminder.Awaited || len(reminder.Parts) == 0 {
		go func() { then(r.ask(reminder, timeout)) }()
	} else {
		r.plain.add(reminder, timeout, then)
	}
}

func (s *Service) ask(reminder *seampb.Reminder, timeout time.Duration) (keep bool) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout+busyPatience)
	defer cancel()
	addr := s.cfg.AddressOf(reminder.Session.Coordinator)
	return addr != "" && s.cfg.Client.Remind(ctx, addr, reminder)
}
