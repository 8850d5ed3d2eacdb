package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/base/scratch"
	versions "github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/ops/admin"
	"github.com/seamkv/seam/internal/ops/restore"
	"github.com/seamkv/seam/internal/ops/rows"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/storage/place"
)

// restoreJSON is the result of "seam restore".
type restoreJSON struct {
	Cluster        string `json:"cluster"`
	FromCluster    string `json:"from_cluster"`
	Timestamp      stamp  `json:"timestamp"`
	Keys           uint64 `json:"keys"`
	RequestRecords uint64 `json:"request_records"`
	Bytes          int64  `json:"bytes"`
	openJSON
}

// openJSON says whom a restored cluster serves, and where it takes no new request ID.
type openJSON struct {
	Open     bool       `json:"open"`
	Doubtful []spanJSON `json:"doubtful"`
}

type restoreOptions struct {
	at, deletedFrom                              moment
	oldIsGone, pastFork, follow, asItIs, stopOld bool
	ahead                                        time.Duration
	identities                                   []string
}

func newRestore() *cobra.Command {
	var (
		from, prefix, as string
		o                restoreOptions
	)
	cmd := &cobra.Command{
		Use:   "restore",
		Short: "Load a backup or a salvage into a new cluster, or one prefix into a live one",
		Long: `Load a backup, or the files of "seam salvage", into a cluster that is initialized and empty.
It may have any number of nodes. Each must see the folder at the same path, or have
credentials for S3. The files are checked first, and the cluster is closed while it loads.
After a salvage it serves only administrators until "seam open". If the command is
interrupted, run it again.

With --follow the cluster is a standby. It stays closed, and the command goes on applying
what is added to the backup, until "seam open". Several such commands may run at once.

With --prefix this command reads the files itself, and writes that prefix's keys to a live
cluster where they have no value. It restores no request IDs, and is not atomic: balances
that come back without their counterparts leave a ledger unbalanced. With --deleted-from it
undoes the deletes from then up to --at. It fails if a lost value cannot go back, and names
the key. See docs/backup.md.`,
		Example: `  seam restore --from /mnt/shared/ledger
  seam restore --from s3://backups/ledger --at 2030-01-02T15:04:05Z
  seam restore --from s3://backups/ledger --follow
  seam restore --from s3://backups/ledger --prefix jrnl/d2/ --at -10m`,
	}
	keyCommand(cmd, 0, func(ctx context.Context, s *session, c *client.Client, _ [][]byte) error {
		from, err := place.Parse(from)
		if err != nil {
			return invalid(fmt.Errorf("--from: %w", err))
		}
		if o.identities, err = identitiesOf(cmd); err != nil {
			return err
		}
		f := cmd.Flags()
		for _, name := range []string{"as", "deleted-from"} {
			if !f.Changed("prefix") && f.Changed(name) {
				return invalid(fmt.Errorf("--%s needs --prefix", name))
			}
		}
		if (o.stopOld || o.ahead != 0) && (o.follow || f.Changed("prefix")) {
			return invalid(errors.New(`--stop-old-cluster and --ahead are for a cluster that takes over, so they go with neither --prefix nor --follow: give them to "seam open"`))
		} else if err := o.checkAhead(); err != nil {
			return err
		}
		if o.follow && (f.Changed("prefix") || f.Changed("at")) {
			return invalid(errors.New("--follow restores all keys up to the latest time, so it takes neither --prefix nor --at"))
		} else if o.follow {
			return s.follow(ctx, c, from, o)
		} else if !f.Changed("prefix") {
			return s.restore(ctx, c, from, o)
		} else if !f.Changed("as") {
			as = prefix
		}
		old, err := bytesOf(cmd, prefix)
		renamed, errAs := bytesOf(cmd, as)
		if err := errors.Join(err, errAs); err != nil {
			return err
		} else if len(old) == 0 || len(renamed) == 0 {
			return invalid(errors.New("a prefix must not be empty"))
		}
		return s.restorePrefix(ctx, c, from, o, old, renamed)
	})
	f := cmd.Flags()
	f.StringVar(&from, "from", "", "the `DIR` with the files, or s3://BUCKET/PREFIX")
	addIdentityForNodes(cmd)
	f.Var(&o.at, "at", "the time to restore, if not the latest: a timestamp, a time ago such as -10m, or an RFC 3339 time")
	f.BoolVar(&o.follow, "follow", false, `keep the cluster closed as a standby, and apply the backup as it grows, until "seam open"`)
	f.StringVar(&prefix, "prefix", "", "restore only the absent keys that begin with `P`, into a live cluster")
	f.StringVar(&as, "as", "", "put `Q` in the place of that prefix, to compare old and new")
	addFirstUndoFlag(cmd)
	f.Var(&o.deletedFrom, "deleted-from", "with --prefix: restore the keys that were deleted at this time or later")
	// --past-fork is off by default, since the later backups may be a drill's. Give it if they are not, and the place cannot be changed (journal/bugs/bug-copy-writes-first.md).
	f.BoolVar(&o.pastFork, "past-fork", false, "if two copies of the cluster have used the place: take its later backups for the real one's")
	f.BoolVar(&o.oldIsGone, "old-nodes-are-gone", false, "after a salvage: allow the old cluster's certificate authority or addresses, as none of its disks can ever serve again")
	o.addTakeover(cmd)
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("from"), cmd.MarkFlagDirname("from")))
	return cmd
}

// addTakeover adds the flags that are about the old cluster.
func (o *restoreOptions) addTakeover(cmd *cobra.Command) {
	// --ahead is 0 by default, since it moves every deadline. Give it if the old cluster's time jumped after its last backup (journal/bugs/bug-feed-resumed-across-a-restore.md).
	cmd.Flags().DurationVar(&o.ahead, "ahead", 0, "begin this cluster's time so far ahead of the clock, if the old one's was further ahead than its backups show")
	// --stop-old-cluster is off by default, since nothing else tells a disaster from a rehearsal. Give it in every real switch (journal/decisions/replaced-cluster.md).
	cmd.Flags().BoolVar(&o.stopOld, "stop-old-cluster", false, "this is no rehearsal: have the old cluster refuse applications, as soon as its backup reaches the place")
}

func (o restoreOptions) checkAhead() error {
	if o.ahead < 0 || o.ahead > time.Hour {
		return invalid(fmt.Errorf("--ahead is from 0 to 1h, not %v", o.ahead))
	}
	return nil
}

// reached is the time that the operator says the old cluster may have reached, or 0.
func (o restoreOptions) reached() int64 {
	if o.ahead == 0 {
		return 0
	}
	return time.Now().Add(o.ahead).UnixNano()
}

// timeToRestore counts a time ago back from the cluster's clock, as every read does.
func timeToRestore(ctx context.Context, c *client.Client, at moment) (int64, error) {
	if at.text == "" || at.timestamp != 0 {
		return at.timestamp, nil
	} else if err := connect(ctx, c); err != nil {
		return 0, err
	}
	return at.resolve(c.Now()), nil
}

// checkTimeAgo refuses one if the backups are of a cluster whose time was ahead of this one's, for which it means an earlier state.
func checkTimeAgo(c *client.Client, at moment, reached int64) error {
	const clocksDiffer = 2 * time.Second
	if at.text == "" || at.timestamp != 0 {
		return nil
	} else if ahead := time.Duration(reached - c.Now()); ahead > clocksDiffer {
		return invalid(fmt.Errorf(`--at: the backups' times are %v ahead of this cluster's, so give a time from "seam backup list", and not a time ago`, ahead.Round(time.Second)))
	}
	return nil
}

// warnUnheld lets a restore go on without the right to write to its place.
func (s *session) warnUnheld(err error) {
	if err != nil {
		fmt.Fprintf(s.err, "warning: run no prune until the restore has ended, since it cannot mark the files that it needs: %v\n", err)
	}
}

// hold has the nodes mark the place if this command may not. A mark that release fails to delete lapses.
func (s *session) hold(ctx context.Context, bucket backup.Bucket, h admin.Hold) (release func()) {
	own, later := backup.Hold{At: h.Base, By: fmt.Sprint(h.ID)}, context.WithoutCancel(ctx)
	taken := make(chan error, 1)
	go func() { taken <- own.Take(ctx, bucket, time.Now()) }() // which outlasts ctx
	var err error
	select {
	case err = <-taken:
	case <-ctx.Done():
		return func() {}
	}
	if err != nil && s.admin.Hold(ctx, h) == nil {
		return func() { _ = s.admin.Release(later, h) }
	}
	s.warnUnheld(err)
	return func() { _ = own.Release(later, bucket) }
}

// checkFork refuses a time that may be of a copy of the cluster.
func (o restoreOptions) checkFork(fork backup.Fork) error {
	if fork == 0 || o.pastFork {
		return nil
	}
	return fmt.Errorf("%w or pass --past-fork; if not, pass --at %d, or use the real cluster's new place", fork.Err(), fork)
}

func (s *session) restorePrefix(ctx context.Context, c *client.Client, from string, o restoreOptions, prefix, as []byte) error {
	at, err := timeToRestore(ctx, c, o.at)
	if err != nil {
		return err
	}
	deletedFrom, err := timeToRestore(ctx, c, o.deletedFrom)
	if err != nil {
		return err
	} else if at != 0 && deletedFrom > at {
		return invalid(errors.New("--deleted-from is later than --at"))
	}
	var image *backup.Image
	var count *backup.Count
	var reach backup.Reach
	bucket, err := place.OpenWith(from, o.identities)
	if err == nil {
		reach, err = backup.ReadReach(ctx, bucket, at)
	}
	if err == nil {
		if err := cmp.Or(checkTimeAgo(c, o.at, reach.Latest), checkTimeAgo(c, o.deletedFrom, reach.Latest)); err != nil {
			return err
		}
		if deletedFrom == 0 {
			image, err = backup.FindSpan(ctx, bucket, at, keys.Prefix(prefix))
		} else {
			image, err = backup.FindDeleted(ctx, bucket, deletedFrom, at, keys.Prefix(prefix))
		}
	}
	if err == nil && at == 0 { // the place may have gone on meanwhile
		at = image.Outline().Timestamp
		leftOut := reach.LeftOut(at)
		reach, err = backup.ReadReach(ctx, bucket, at)
		reach.Doubts = append(reach.Doubts, leftOut...)
	}
	if err == nil {
		err = o.checkFork(reach.Fork.Before(at))
	}
	if err == nil {
		defer s.hold(ctx, bucket, admin.Hold{From: from, Base: image.Base(), ID: nonce()})()
		image.WillScan(keys.Prefix(prefix), func() (backup.Scratch, error) { return new(scratch.Space).Create() })
		defer image.Close()
		count, err = image.Verify(ctx, keys.Prefix(prefix))
	}
	if err != nil {
		return fmt.Errorf("cannot restore from %s: %w", from, err)
	}
	s.warn(reach.Doubts)
	doubtful := slices.ContainsFunc(image.Outline().Spans, func(s *backup.Span) bool { return s.Doubtful && s.Bounds().Overlaps(keys.Prefix(prefix)) })
	if doubtful && count.Keys == 0 {
		return fmt.Errorf("the salvage has no key that begins with %q, but may have lost some: see its report", prefix)
	} else if doubtful {
		fmt.Fprintf(s.err, "warning: the salvage may have lost writes to keys that begin with %q, so they may be old or missing: see its report\n", prefix)
	}
	if count.Keys == 0 {
		return exitError{exitNo, fmt.Errorf(`at that time no key began with %q: if they had been deleted, give an earlier --at`, prefix)}
	} else if err := connect(ctx, c); err != nil {
		return err
	}
	read := rows.OfImage
	if deletedFrom != 0 {
		read = rows.DeletedIn
		if err := checkOneDelete(ctx, image, keys.Prefix(prefix), o.at); err != nil {
			return err
		}
	}
	return s.fill(c, false, at, func(f *rows.Filler) error {
		return read(ctx, image, keys.Prefix(prefix), func(row rows.Row) error {
			if !bytes.Equal(as, prefix) { // a copy undoes nothing
				row.Key, row.Modified = slices.Concat(as, row.Key[len(prefix):]), 0
			} else if deletedFrom == 0 {
				row = row.PastLostWrites(time.Duration(c.Now() - at))
			}
			return f.Put(ctx, row)
		})
	})
}

// checkOneDelete refuses to guess where the mistake ended. A key that was rightly deleted later, such as a voided hold, must stay so.
func checkOneDelete(ctx context.Context, image *backup.Image, span keys.Span, at moment) error {
	const mostListed = 10
	if at.text != "" {
		return nil
	}
	deletes := map[int64]uint64{}
	if err := rows.DeletedIn(ctx, image, span, func(row rows.Row) error {
		deletes[row.DeletedAt]++
		return nil
	}); err != nil || len(deletes) < 2 {
		return err
	}
	var list strings.Builder
	for _, timestamp := range slices.Sorted(maps.Keys(deletes))[:min(len(deletes), mostListed)] {
		fmt.Fprintf(&list, "\n  %d  %s  %s", timestamp, clockTime(timestamp), plural(deletes[timestamp], "key"))
	}
	return invalid(fmt.Errorf("nothing was written, since keys were deleted at %d times, and some perhaps rightly: give --at the last mistaken one. The earliest are:%s", len(deletes), &list))
}

// leaderCommand is a command that talks to the ranges' leaders, and outwaits their changes.
func leaderCommand(cmd *cobra.Command, timeout time.Duration, run func(context.Context, *session, restore.Send, [][]byte) error) *cobra.Command {
	return keyCommand(cmd, timeout, func(ctx context.Context, s *session, c *client.Client, args [][]byte) error {
		// Nodes that are still busy with an interrupted load turn a new client away, but say that they are there.
		if _, err := s.admin.Status(ctx); err != nil {
			return err
		}
		return run(ctx, s, toLeaders(c), args)
	})
}

func toLeaders(c *client.Client) restore.Send {
	return func(ctx context.Context, req *seampb.Request) (*seampb.Response, error) {
		ctx, cancel := context.WithTimeout(ctx, admin.RestorePatience)
		defer cancel()
		return c.AskLeader(ctx, req)
	}
}

// load runs a restore of the files that some loaders have found.
func (s *session) load(ctx context.Context, send restore.Send, loaders *admin.Loaders, o restoreOptions) (restore.Config, *backup.Count, error) {
	m, steps := loaders.Manifest, s.steps()
	loaders.Follows = o.follow
	cfg := restore.Config{
		Manifest: m, Send: send, Files: loaders, Parallel: loaders.Parallel(), Prepare: loaders.Prepare, Progress: steps.update,
		Now: time.Now().UnixNano(), Reached: max(loaders.Reached, o.reached()), Lead: loaders.Lead, Nodes: loaders, Standby: o.follow,
	}
	s.warn(loaders.Doubts)
	s.warnUnheld(loaders.Hold(ctx))
	count, err := restore.Run(ctx, cfg)
	steps.bar.clear()
	if err == nil && !o.follow || err != nil && ctx.Err() == nil && !client.IsRetryable(err) && !admin.MayPass(err) && !send.Unfinished(ctx, m) {
		_ = loaders.Release(ctx) // it lapses anyway
	}
	if ctx.Err() != nil && err != nil || client.IsRetryable(err) || admin.MayPass(err) {
		if m.Salvage == nil && !o.follow {
			return cfg, nil, fmt.Errorf("%w; run the command again with --at %d to go on", err, m.Timestamp)
		}
		return cfg, nil, fmt.Errorf("%w; run the command again to go on", err)
	}
	return cfg, count, err
}

func (s *session) restore(ctx context.Context, c *client.Client, from string, o restoreOptions) error {
	at, err := timeToRestore(ctx, c, o.at)
	if err != nil {
		return err
	}
	send := toLeaders(c)
	loaders, err := s.admin.FindLoaders(ctx, from, at, o.identities...)
	if err != nil {
		return err
	} else if err := cmp.Or(checkTimeAgo(c, o.at, loaders.Reached), o.checkFork(backup.Fork(loaders.Fork))); err != nil {
		return err
	}
	// The same words can mean another time by now, and other words a change of mind. Only the user knows which.
	if begun, first, err := send.Begun(ctx, loaders.Manifest); err != nil {
		return err
	} else if first.Restoration.GetStandby() {
		return restore.ErrStandby
	} else if begun != 0 {
		return fmt.Errorf("the cluster has begun to restore another time, %s: give --at %d to go on with that, or use a new cluster", clockTime(begun), begun)
	}
	if err := restore.CheckApart(loaders.Manifest.Salvage, loaders.Addresses, loaders.Authorities); err != nil && !o.oldIsGone {
		return fmt.Errorf("%w, or see --old-nodes-are-gone", err)
	}
	m := loaders.Manifest
	if o.stopOld && m.Salvage != nil {
		return invalid(errors.New("--stop-old-cluster needs the old cluster's backups, and a salvage has ended the nodes that it reached"))
	}
	cfg, count, err := s.load(ctx, send, loaders, o)
	if err != nil {
		return err
	} else if err := s.stopOld(ctx, from, m.Cluster, o); err != nil {
		return err
	}
	if cfg.LeavesBehind() {
		fmt.Fprintf(s.err, "warning: the old cluster's time had jumped to %s, and this one's has not: discard every checkpoint and revision of the old one\n", clockTime(cfg.Reached))
	}
	if cfg.GuessesLead() {
		fmt.Fprintf(s.err, "warning: by its backups the old cluster's time was %v ahead of the clocks, so this one's is too\n", cfg.Lead.Round(time.Second))
	}
	if loaders.Inexact {
		fmt.Fprintln(s.err, `warning: the settings or policies were changed about that time, and the backup does not say how: check "seam config get" and "seam policy list"`)
	}
	result := restoreJSON{
		Cluster: loaders.Cluster, FromCluster: m.Cluster, Timestamp: stamp(cmp.Or(m.Timestamp, m.Latest())), Keys: count.Keys, RequestRecords: count.Records, Bytes: count.Bytes,
	}
	if result.openJSON, err = describeOpening(ctx, send); err != nil {
		return err
	}
	return s.printApplied(result, "Restored %s and %s (%s) from cluster %s, as of %s.\n%s", plural(result.Keys, "key"), plural(result.RequestRecords, "request ID"),
		humanize.IBytes(uint64(result.Bytes)), m.Cluster, clockTime(int64(result.Timestamp)), result.advice())
}

// stages shows a long command's progress: as a bar on a terminal, and otherwise as a line now and then.
type stages struct {
	s       *session
	bar     *progress
	printed time.Time
}

func (s *session) steps() *stages { return &stages{s, s.progress(""), time.Now()} }

func (p *stages) update(step string, done, total int) {
	p.bar.what = step
	if p.bar.update(done, total-done); p.bar.w == nil {
		p.say(fmt.Sprintf("%s: %d/%d", step, done, total))
	}
}

// say is for progress whose end is not known.
func (p *stages) say(text string) {
	const lineEvery = 10 * time.Second
	if p.bar.w != nil {
		fmt.Fprintf(p.bar.w, "\r%s\x1b[K", text)
	} else if time.Since(p.printed) >= lineEvery {
		p.printed = time.Now()
		fmt.Fprintln(p.s.err, text)
	}
}

func newOpen() *cobra.Command {
	const rangesAtOnce = 32
	var o restoreOptions
	cmd := &cobra.Command{
		Use:   "open",
		Short: "Let clients into a standby, or a cluster that was restored from a salvage",
		Long: `Let clients into a standby, or a cluster that was restored from a salvage. This cannot be undone.

A standby first applies what its place still has. Stop the cluster that it follows first,
and pass --stop-old-cluster unless this is a rehearsal. See docs/standby.md.

After a salvage only seam's own commands are served until then, and with TLS only with an
admin certificate. Use them to correct what "seam doubt report" names. See docs/salvage.md.`,
	}
	keyCommand(cmd, 0, func(ctx context.Context, s *session, c *client.Client, _ [][]byte) error {
		status, err := s.admin.Status(ctx)
		if err == nil {
			o.identities, err = identitiesOf(cmd)
		}
		if err := cmp.Or(o.checkAhead(), err); err != nil {
			return err
		}
		send := toLeaders(c)
		if status.Version >= uint32(versions.Four) {
			if opened, err := s.openStandby(ctx, c, o); opened || err != nil {
				return err
			}
		}
		if o.stopOld || o.ahead != 0 {
			return invalid(errors.New("--stop-old-cluster and --ahead are for a standby, and this cluster is none"))
		}
		if err := send.Open(ctx, rangesAtOnce); err != nil {
			return err
		}
		result, err := describeOpening(ctx, send)
		if err != nil {
			return err
		}
		return s.printApplied(result, "%s", result.advice())
	})
	addIdentityForNodes(cmd)
	// --as-it-is is off by default, since it gives up writes that the place may still have. Give it if the place is lost too (journal/decisions/standby.md).
	cmd.Flags().BoolVar(&o.asItIs, "as-it-is", false, "open a standby at the time that it has reached, without a look at its place")
	cmd.Flags().BoolVar(&o.pastFork, "past-fork", false, "if two copies of the cluster have used the standby's place: take its later backups for the real one's")
	o.addTakeover(cmd)
	cobra.CheckErr(cmd.Flags().MarkHidden("escaped"))
	return cmd
}

func describeOpening(ctx context.Context, send restore.Send) (openJSON, error) {
	ranges, err := send.Look(ctx, keys.Span{})
	result := openJSON{Open: true, Doubtful: describeSpans(restore.Doubtful(ranges))}
	for _, r := range ranges {
		result.Open = result.Open && !r.Phase().Closed()
	}
	return result, err
}

func (o openJSON) advice() string {
	text := "The cluster is open."
	if !o.Open {
		text = `The cluster serves only administrators. Read "seam doubt report", correct what it names, and run "seam open".`
	}
	if len(o.Doubtful) > 0 {
		text += fmt.Sprintf("\nIn %s, new request IDs get \"outcome unknown\" until you clear the doubt: see \"seam doubt list\".", plural(len(o.Doubtful), "span"))
	}
	return text
}
