// Package scenario runs scripts on a simulated cluster. A script forces one
// schedule by holding messages and work, and its output reads as a transcript.
// The simulator's checks are on throughout.
//
// A script has one command on a line. Nodes are A, B, C and so on. The keys are
// a to z and a0 to z9, values are numbers, and "-" is either end of the keyspace.
// A PATTERN is a regular expression, and takes the rest of the line.
//
// Requests are routed, retried and waited for. After "on NODE" one is tried once,
// there. After "on NODE with A,B N" a read is also witnessed by those nodes, as one of
// range N. After "begin NAME" a request is not waited for.
//
//	put KEY VALUE          add KEY DELTA          delete KEY
//	delete-span FROM TO    get KEY [WHEN]         scan FROM TO [WHEN]
//	split KEY              merge KEY              transfer KEY NODE
//	keep KEY NODE          ends the dispute of the key's range in favor of that node
//	scan-all FROM TO [snapshot] [reverse]
//	                              the Go client's current scan, over any number of ranges
//	bounds FROM TO [snapshot]     one range's current timestamp
//	look FROM TO           fence FROM TO ID HOLD  seal FROM TO ID SINCE AT [HOLD]
//	                       its steps, one range at a time; an ID of 0 is no fence
//	fill FROM TO BYTES     writes every key of the span
//	mark NAME [DURATION]   names the last response's timestamp, or one that much later;
//	                       WHEN is such a name, or "recent"
//	wait NAME              waits for a request that was begun
//	pending NAME           fails if that has been answered
//	answered NAME          is wait, but fails if it would have to
//
// A transaction is "txn" and any of these. It runs in a process that "begin" names, and "kill NAME" ends.
//
//	if KEY VALUE    if-empty FROM TO    else    id NAME    by NAME, for the process of another    on NODE
//	get KEY         put KEY VALUE       delete-span FROM TO    add KEY DELTA [floor N]
//	decided NAME           waits until it has heard that it has committed; its answer comes later
//	locks FROM TO          is a request for those of one range
//
// Each of these lasts until "release NAME...". A packet meets the rules in the
// order in which they were made.
//
//	hold NAME PATTERN      keeps back packets, as sim.Packet describes them
//	drop NAME PATTERN      loses them
//	watch NAME PATTERN     lets them by
//	stall NAME NODE TASK   keeps back one kind of store.Task, or "loop0", "loop1"...
//	pause NAME NODE
//	hush NAME NODE N       keeps gossip about range N from it
//	cut NAME A,B C         cuts those links both ways; "A,B > C" loses only that direction
//	partition NAME A,B C   the same, and no other node can relay between them
//	slow NAME NODE DURATION  delays each batch to or from it
//	firewall NAME NODE     keeps all but gossip from it
//	evict NAME NODE FROM TO  reading those keys needs a "fetch" task; from "-", so does its log
//	delay NAME PATTERN     keeps back steps of transactions, such as "X lock b", "X commit a", "X unlock b" or "A end a"
//	deafen NAME PATTERN    keeps back their answers
//	twin NAME PATTERN      keeps back their first copies, and lets the retries by
//
// Meanwhile:
//
//	step NAME              lets the oldest held thing go
//	discard NAME           loses the held packets
//	pass NAME              takes no more packets, and keeps those that it has
//	repeat NAME            sends copies of all that it has matched
//	show NAME              prints each distinct match, or its groups if it has any
//	count NAME             counts those
//
// Nodes, where HOW is kill, lose-writes or power-loss:
//
//	crash NODE HOW         crash-at NODE N HOW    start NODE       join
//	backup NODE            restore NODE           wipe NODE        retire NODE
//	leave NODE             stay NODE              drain NODE       skew NODE DURATION
//	corrupt NODE KEY       space NODE ample|full|exhausted|spent
//	stop NODE              stops it cleanly       reboot NODE      once it is down
//	incarnation NODE       counts those of its disk
//
// An operator's commands, which print what they do or why they refuse. VIA is a running node.
//
//	force NODE VIA         declares a node gone, if that is safe
//	remove NODE            shuts a leaving node down, if no range names it
//	replicas N             sets the cluster's number, with "policies=true"
//	policy FROM TO N [ZONE]  sets a span's; 0 and no zone is none
//
// Time passes only in a request and in these, which fail after a minute:
//
//	run DURATION
//	until PATTERN          a line of the status matches
//	until-no PATTERN       none does
//	until-held NAME [N]    that many packets or tasks have matched
//	settle                 the cluster is whole
//	heal                   ends every fault, settles, and verifies all data
//
// And to look:
//
//	status [PATTERN]       a line for each replica
//	routes                 tells the callers who leads, so that none tries a dead node by chance
//	stats NODE FIELD...    of store.Stats
//	staged NODE            counts the files in its staging folder
//	kept NODE              lists what it has set aside, and the copies of diverged replicas
//	stored NODE KEY        shows what its engine has, past the gate
//	audit NODE             fails if it has data or files with no owner
//	compare NODE           has each of its replicas scan all that it holds, to be judged
//	rehearse NODE          shows that the others could recover everything
package scenario

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/seamkv/seam/internal/base/settings"
	"github.com/seamkv/seam/internal/testing/sim"
	"github.com/seamkv/seam/internal/testing/sim/disk"
)

// waitTimeout is how long a command waits.
const waitTimeout = time.Minute

// Script is a cluster and the names that commands have given to things.
type Script struct {
	*sim.Cluster
	keys []string
	out  strings.Builder

	callers map[string]*sim.Coordinator
	calls   map[string]*sim.Call
	marks   map[string]int64
	last    int64
	holds   map[string]*hold
	backups map[*sim.Node]*disk.Disk
}

// Config returns a configuration in which no range splits, merges or moves unless it is told to.
func Config() sim.Config {
	config := sim.Config{Seed: 1, Still: true, Settings: settings.Default()}
	config.Settings.RangeMergeAfter, config.Settings.NodeDeadAfter = 24*time.Hour, 24*time.Hour
	config.Settings.FirstReplicas = config.Settings.Replicas
	config.Settings.NodeMemory, config.Settings.LogMaxBytes = 1<<20, 1<<20
	for letter := 'a'; letter <= 'z'; letter++ {
		config.Keys = append(config.Keys, string(letter))
		for digit := range 10 {
			config.Keys = append(config.Keys, fmt.Sprintf("%c%d", letter, digit))
		}
	}
	return config
}

// New starts a cluster. The caller must close it.
func New(config sim.Config) *Script {
	cluster := sim.New(config)
	cluster.RunFor(3 * time.Second) // until the log is no longer held for the first snapshots
	return &Script{
		Cluster: cluster, keys: config.Keys,
		callers: make(map[string]*sim.Coordinator),
		calls:   make(map[string]*sim.Call), marks: make(map[string]int64),
		holds: make(map[string]*hold), backups: make(map[*sim.Node]*disk.Disk),
	}
}

// Run runs commands and returns their output. It stops at a command that is wrong
// or waits in vain, and when one of the simulator's checks fails.
func (s *Script) Run(commands string) (string, error) {
	s.out.Reset()
	for line := range strings.Lines(commands) {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' || s.Err() != nil {
			continue
		}
		s.Logf("> %s", line)
		if err := s.runLine(line); err != nil {
			s.Failf("%s: %w\n%s", line, err, s.Status())
		}
	}
	return s.Named(s.out.String()), s.Err()
}

// A mistake ends a command from any depth.
type mistake struct{ error }

func require(ok bool, format string, args ...any) {
	if !ok {
		panic(mistake{fmt.Errorf(format, args...)})
	}
}

func must[T any](v T, err error) T {
	require(err == nil, "%w", err)
	return v
}

func (s *Script) runLine(line string) (err error) {
	defer func() {
		if p := recover(); p != nil {
			m, ok := p.(mistake)
			if !ok {
				panic(p)
			}
			err = m.error
		}
	}()
	a := &args{s, strings.Fields(line)}
	verb := a.word()
	if !s.holdCommand(verb, a) && !s.nodeCommand(verb, a) && !s.operatorCommand(verb, a) && !s.timeCommand(verb, a) && !s.lookCommand(verb, a) {
		s.requestCommand(verb, a)
	}
	require(!a.more(), "too many arguments")
	return nil
}

func (s *Script) printf(format string, args ...any) { fmt.Fprintf(&s.out, format+"\n", args...) }

// args is what is left of a command's line.
type args struct {
	s     *Script
	words []string
}

func (a *args) more() bool { return len(a.words) > 0 }

func (a *args) word() string {
	require(a.more(), "too few arguments")
	w := a.words[0]
	a.words = a.words[1:]
	return w
}

// skip takes the next word if it is the given one.
func (a *args) skip(word string) bool {
	return a.more() && a.words[0] == word && a.word() == word
}

func (a *args) number() int { return must(strconv.Atoi(a.word())) }

func (a *args) duration() time.Duration { return must(time.ParseDuration(a.word())) }

func (a *args) key() []byte { return []byte(strings.TrimPrefix(a.word(), "-")) }

func (a *args) pattern() *regexp.Regexp {
	rest := strings.Join(a.words, " ")
	a.words = nil
	return must(regexp.Compile(rest))
}

func (a *args) nodes() (nodes []*sim.Node) {
	for name := range strings.SplitSeq(a.word(), ",") {
		i := slices.IndexFunc(a.s.Nodes, func(n *sim.Node) bool { return n.Name == name })
		require(i >= 0, "there is no node %q", name)
		nodes = append(nodes, a.s.Nodes[i])
	}
	return nodes
}

func (a *args) node() *sim.Node {
	nodes := a.nodes()
	require(len(nodes) == 1, "expected one node")
	return nodes[0]
}

func named[T any](a *args, in map[string]T) T {
	name := a.word()
	v, ok := in[name]
	require(ok, "nothing is named %q", name)
	return v
}
