package console

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/seamkv/seam/internal/ops/admin"
)

// recollection is the nodes' history, which pages share for a while.
type recollection struct {
	mu   sync.Mutex
	view *historyView
	at   time.Time
}

type historyView struct {
	// Times are in milliseconds.
	Interval int64        `json:"interval"`
	Period   int64        `json:"period"`
	Samples  []sampleView `json:"samples"`
	Events   []eventView  `json:"events"`
}

type sampleView struct {
	Time           int64   `json:"time"`
	Reads          float32 `json:"reads"`
	Writes         float32 `json:"writes"`
	Errors         float32 `json:"errors"`
	ReadP99        float32 `json:"readP99,omitempty"`
	WriteP99       float32 `json:"writeP99,omitempty"`
	Unavailable    uint32  `json:"unavailable"`
	Transactions   float32 `json:"transactions"`
	TransactionP99 float32 `json:"transactionP99,omitempty"`
}

type eventView struct {
	Time    int64    `json:"time"`
	Level   string   `json:"level"`
	Message string   `json:"message"`
	Detail  string   `json:"detail"`
	Nodes   []string `json:"nodes"`
	audited bool
}

func (c *console) serveHistory(w http.ResponseWriter, r *http.Request) {
	view, err := c.recall()
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	if !c.isAdmin(r) {
		shown := *view
		shown.Events = slices.DeleteFunc(slices.Clone(view.Events), func(e eventView) bool { return e.audited })
		view = &shown
	}
	writeJSON(w, r, view)
}

// recall asks the nodes a fifth as often as a survey does.
func (c *console) recall() (*historyView, error) {
	every, past := 5*interval(c.look().survey), &c.past
	past.mu.Lock()
	defer past.mu.Unlock()
	if past.view != nil && time.Since(past.at) < every {
		return past.view, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), surveyTimeout)
	defer cancel()
	history, err := c.cluster.History(ctx)
	if err != nil {
		return nil, err
	}
	past.view, past.at = viewHistory(history, every), time.Now()
	return past.view, nil
}

func viewHistory(h *admin.History, every time.Duration) *historyView {
	v := &historyView{Interval: every.Milliseconds(), Period: h.Period.Milliseconds(), Samples: []sampleView{}, Events: []eventView{}}
	for _, s := range h.Samples {
		v.Samples = append(v.Samples, sampleView{s.Time / 1e6, s.Reads, s.Writes, s.Errors, s.ReadP99, s.WriteP99, s.Unavailable, s.Transactions, s.TransactionP99})
	}
	for _, e := range h.Events {
		v.Events = append(v.Events, eventView{e.Time / 1e6, e.Level, e.Message, e.Detail, e.Nodes, e.Audited})
	}
	return v
}
