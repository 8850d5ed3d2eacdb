package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/seamkv/seam/client"
	"github.com/seamkv/seam/internal/ops/local"
)

type listedCursor struct{ Name, Timestamp, Position string }

// watchUntil returns what "seam watch" prints up to a line with some text.
func (s shell) watchUntil(text string, args ...string) (lines string) {
	cmd := s.command(append([]string{"watch"}, args...)...)
	out, err := cmd.StdoutPipe()
	must(s.T, err)
	must(s.T, cmd.Start())
	scanner := bufio.NewScanner(out)
	for scanner.Buffer(nil, 8<<20); !strings.Contains(lines, text) && scanner.Scan(); {
		lines += scanner.Text() + "\n"
	}
	_, _ = cmd.Process.Kill(), cmd.Wait()
	return lines
}

func TestCursorKeepsOnlyItsPrefixForItsReader(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "certs")
	newShell(t).ok("certs", "--dir", dir, "127.0.0.1")
	c, _ := startCluster(t, local.Config{Nodes: 1, Certs: dir, Settings: []string{"history.keep=1s"}})
	as := func(certs string) shell { return newShell(t, "SEAM_CERTS="+certs, "SEAM_ENDPOINTS="+c.Endpoints()[0]) }
	readerOf := func(name, prefix string) shell {
		newShell(t).ok("certs", "issue", name, "--dir", dir, "--role", "reader", "--prefix", prefix)
		return as(filepath.Join(dir, name))
	}
	admin, reader, rival, stranger := as(dir), readerOf("warehouse", "j/"), readerOf("rival", "j/"), readerOf("stranger", "k/")

	admin.ok("put", "j/1", "before")
	admin.ok("put", "k/1", "before")
	made := decode[listedCursor](reader, "timestamp", "cursor", "create", "w", "--prefix", "j/", "--ttl", "24h")
	reader.ok("cursor", "create", "brief", "--prefix", "j/brief/", "--ttl", "1s")
	eventually(t, "the range is cut at the cursor", func() bool {
		return strings.HasPrefix(admin.layout(), "-j/ ") && strings.HasSuffix(admin.layout(), " j0-")
	})
	admin.stdin = fmt.Sprintf(`{"key":"j/1","value":"%s"}`+"\n"+`{"key":"k/1","value":"%[1]s"}`, strings.Repeat("x", 1<<20))
	admin.ok("import", "--overwrite", "-")
	admin.ok("archive", "--prefix", "j/", "--to", t.TempDir())
	admin.ok("del", "k/1")
	last := decode[item](admin, "timestamp", "put", "j/last", "1").Timestamp
	collected := func(prefix string) func() bool {
		return func() bool { return admin.watchUntil("checkpoint", "--prefix", prefix, "--from", made.Timestamp) == "" }
	}
	eventually(t, "the other keys' history is collected", collected("k/"))

	reader.prints("before\n", "get", "j/1", "--at", made.Timestamp)
	if got := reader.watchUntil("j/last", "--cursor", "w", "--json"); !strings.Contains(got, made.Position) || !strings.Contains(got, `{"key":"j/1","deleted":true,"archived":true,`) {
		t.Errorf("the feed has %.300q ... %q", got, got[max(len(got)-300, 0):])
	}
	reader.prints(made.Timestamp+"\n", "cursor", "create", "w", "--prefix", "j/")
	reader.mentions(`"new":true`, "cursor", "create", "w", "--prefix", "j/", "--json")
	eventually(t, "the brief cursor expires", func() bool { return len(decode[[]listedCursor](rival, "name", "cursor", "list")) == 1 })
	stranger.prints("[]\n", "cursor", "list", "--json")
	admin.mentions(`The furthest behind is "w"`, "status")

	reader.fails(2, "other keys", "cursor", "create", "w", "--prefix", "j/2")
	reader.fails(2, "allows only", "cursor", "create", "all", "--all")
	reader.fails(2, "from 1s to 168h", "cursor", "create", "long", "--prefix", "j/", "--ttl", "200h")
	reader.fails(2, "--prefix is empty", "cursor", "create", "all", "--prefix", "")
	reader.fails(2, "cannot go back", "cursor", "advance", "w", "5")
	reader.fails(2, "in the future", "cursor", "advance", "w", fmt.Sprint(last+1e12))
	reader.fails(2, "another cluster", "cursor", "advance", "w", fmt.Sprint(last, "@OTHER"))
	reader.fails(3, "no such cursor", "watch", "--cursor", "brief")
	reader.fails(3, "drop it", "cursor", "create", "brief", "--prefix", "j/brief/")
	rival.fails(2, "belongs to", "cursor", "drop", "brief")
	reader.ok("cursor", "drop", "brief")
	rival.fails(2, "belongs to", "cursor", "advance", "w", fmt.Sprint(last))
	rival.fails(2, "belongs to", "cursor", "drop", "w")
	stranger.fails(2, "allows only", "watch", "--cursor", "w")

	reader.prints(fmt.Sprintln(last), "cursor", "advance", "w", fmt.Sprint(last))
	reader.mentions(`"new":false`, "cursor", "create", "w", "--prefix", "j/", "--json")
	eventually(t, "the history behind the cursor is collected", collected("j/"))
	admin.ok("cursor", "drop", "w")
	reader.fails(3, "no such cursor", "cursor", "drop", "w")
}

// Three readers are behind on two prefixes. Only the one that is furthest behind on the busy prefix keeps too much.
func TestCursorEndsOnceItKeepsTooManyBytes(t *testing.T) {
	t.Parallel()
	_, s := startCluster(t, local.Config{Nodes: 1, Settings: []string{"history.keep=1s", "cursor.max-bytes=2MiB"}})
	s.ok("cursor", "create", "quiet", "--prefix", "q/")
	gone := decode[listedCursor](s, "timestamp", "cursor", "create", "gone", "--prefix", "j/")
	eventually(t, "the ranges are cut at the cursors", func() bool { return strings.Contains(s.layout(), " j/-j0 ") })
	s.stdin = fmt.Sprintf(`{"key":"j/1","value":"%s"}`, strings.Repeat("x", 1<<20))
	for range 4 {
		s.ok("import", "--overwrite", "-")
	}
	s.ok("put", "j/1", "small")
	later := decode[listedCursor](s, "timestamp", "cursor", "create", "later", "--prefix", "j/")
	s.ok("put", "j/1", "last")
	names := func() string { return fmt.Sprint(decode[[]struct{ Name string }](s, "name", "cursor", "list")) }
	eventually(t, "the cursor ends", func() bool { return !strings.Contains(names(), "gone") })
	s.fails(3, "kept too much", "watch", "--cursor", "gone")
	eventually(t, "its history goes", func() bool { return s.watchUntil("checkpoint", "--prefix", "j/", "--from", gone.Timestamp) == "" })
	if s.prints("small\n", "get", "j/1", "--at", later.Timestamp); names() != "[{quiet} {later}]" {
		t.Errorf("the cursors are %s", names())
	}
	s.fails(3, "drop it", "cursor", "create", "gone", "--prefix", "j/")
	s.ok("cursor", "drop", "gone")
	s.mentions(`"new":true`, "cursor", "create", "gone", "--prefix", "j/", "--json")
}

func TestFeedAndCursorsOverHTTP(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 1})
	call := func(path, body string, status int) io.Reader {
		t.Helper()
		method := map[bool]string{true: http.MethodGet, false: http.MethodPost}[body == ""]
		req, err := http.NewRequestWithContext(t.Context(), method, "http://"+c.Node(0).HTTP+"/v1/"+path, strings.NewReader(body))
		must(t, err)
		resp, err := http.DefaultClient.Do(req)
		must(t, err)
		if t.Cleanup(func() { resp.Body.Close() }); resp.StatusCode != status {
			t.Fatalf("%s: %s, not %d", path, resp.Status, status)
		}
		return resp.Body
	}
	var made listedCursor
	must(t, json.NewDecoder(call("create-cursor", `{"name":"w","span":{"prefix":"j/"}}`, 200)).Decode(&made))
	s.stdin = `{"key":"j/big","value":"` + strings.Repeat(`\n`, 1<<19) + `"}`
	s.ok("import", "-")
	s.ok("put", "k", "elsewhere")
	s.ok("archive", "--prefix", "j/", "--to", t.TempDir())
	var first struct {
		Span struct {
			Start []byte `json:"start_bytes"`
		}
	}
	if must(t, json.NewDecoder(call("watch?cursor=w", "", 200)).Decode(&first)); string(first.Span.Start) != "j/" {
		t.Errorf("the feed of a cursor begins with the span %q", first.Span)
	}
	position := ""
	for _, query := range []string{"prefix=j/&after=" + made.Timestamp, "cursor=w", "cursor=w&position=" + made.Position} {
		lines, got := bufio.NewScanner(call("watch?"+query, "", 200)), ""
		for lines.Buffer(nil, 8<<20); !strings.Contains(got, "true") && lines.Scan(); {
			var resp struct {
				Position string
				Changes  []struct {
					Item     struct{ Key, Value string }
					Archived bool
				}
			}
			must(t, json.Unmarshal(lines.Bytes(), &resp))
			for _, change := range resp.Changes {
				got += fmt.Sprintln(change.Item.Key, len(change.Item.Value), change.Archived)
			}
			position = resp.Position
		}
		if got != "j/big 524288 false\nj/big 0 true\n" {
			t.Errorf("%s gives %q: %v", query, got, lines.Err())
		}
	}
	call("advance-cursor", `{"name":"w","position":"`+position+`"}`, 200)
	if list, _ := io.ReadAll(call("cursors", "", 200)); !strings.Contains(string(list), position) {
		t.Errorf("the list is %s", list)
	}
	for _, query := range []string{"prefix=j/&after=soon", "prefix=j/&after=0", "prefix=j/&from=5", "prefix=j/&cursor=w", "cursor=", "position=5@OTHER", "start=b&end=a"} {
		call("watch?"+query, "", 400)
	}
	call("create-cursor", `{"name":"x"}`, 400)
	call("drop-cursor", `{"name":"w"}`, 200)
	call("drop-cursor", `{"name":"w"}`, 404)
	call("watch?cursor=w", "", 404)
}

// Each call is sent again after later ones have returned, as a slow link would deliver it.
func TestLateCallsOnACursorUndoNothing(t *testing.T) {
	t.Parallel()
	c, s := startCluster(t, local.Config{Nodes: 1})
	api := "http://" + c.Node(0).HTTP + "/v1/"
	prepare := func(path, fields string) func(status int) {
		var now struct {
			AsOf string `json:"as_of"`
		}
		resp, err := http.Get(api + "cursors")
		must(t, err)
		defer resp.Body.Close()
		must(t, json.NewDecoder(resp.Body).Decode(&now))
		return func(status int) {
			t.Helper()
			resp, err := http.Post(api+path, "application/json", strings.NewReader(fmt.Sprintf(`{"name":"w","as_of":%s%s}`, now.AsOf, fields)))
			must(t, err)
			defer resp.Body.Close()
			if answer, _ := io.ReadAll(resp.Body); resp.StatusCode != status {
				t.Fatalf("%s: %s", path, answer)
			}
		}
	}
	create := prepare("create-cursor", `,"span":{"prefix":"j/"},"ttl_seconds":600`)
	create(200)
	s.ok("cursor", "create", "w", "--prefix", "j/", "--ttl", "1h")
	listed := s.ok("cursor", "list")
	create(200)
	s.prints(listed, "cursor", "list")

	drop := prepare("drop-cursor", "")
	drop(200)
	drop(200)
	prepare("drop-cursor", "")(404)
	create(404)
	for i := range 20 { // so that the log forgets the drop
		s.ok("cursor", "create", fmt.Sprint(i), "--prefix", "j/")
		s.ok("cursor", "drop", fmt.Sprint(i))
	}
	create(404)
	s.prints("[]\n", "cursor", "list", "--json")

	s.ok("cursor", "create", "w", "--prefix", "j/")
	listed = s.ok("cursor", "list")
	drop(200)
	s.prints(listed, "cursor", "list")
}

// A reader that creates its cursor at each start may reach a new cluster before the restore does.
func TestRestoreDropsEarlierCursors(t *testing.T) {
	t.Parallel()
	_, old := startCluster(t, local.Config{Nodes: 1})
	_, s := startCluster(t, local.Config{Nodes: 1})
	place := t.TempDir()
	old.ok("put", "j/1", "paid")
	old.ok("backup", "--to", place)
	s.ok("cursor", "create", "w", "--prefix", "j/")
	s.ok("restore", "--from", place)
	s.prints("[]\n", "cursor", "list", "--json")
	s.fails(3, "before a restore", "cursor", "create", "w", "--prefix", "j/")
	s.ok("cursor", "drop", "w")
	s.prints("paid\n", "get", "j/1", "--at", strings.TrimSpace(s.ok("cursor", "create", "w", "--prefix", "j/")))
}

func TestCursorThatIsAheadMovesNobodysClock(t *testing.T) {
	t.Parallel()
	cluster, _ := startCluster(t, local.Config{Nodes: 1})
	c, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Insecure: true})
	must(t, err)
	defer c.Close()
	_, err = c.CreateCursor(t.Context(), "w", []byte("a"), []byte("b"), 0)
	must(t, err)
	_, err = c.AdvanceCursor(t.Context(), "w", fmt.Sprint(c.Now()+4e9))
	must(t, err)
	_, err = c.Get(t.Context(), []byte("a"), client.At(c.Now()))
	must(t, err)
}
