package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/ops/archive"
	"github.com/seamkv/seam/internal/ops/rows"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/storage/place"
)

// defaultArchiveRate moves a million keys in 18 s. With no limit that takes about 3 s, and other requests wait longer (journal/decisions/archives.md).
const defaultArchiveRate = 60_000

// archiveJSON is the result of "seam archive".
type archiveJSON struct {
	To        string `json:"to"`
	Keys      int64  `json:"keys"`
	Timestamp stamp  `json:"timestamp"`
}

// prefixOf reads the flag --prefix, which an unset variable must not turn into every key.
func prefixOf(cmd *cobra.Command) ([]byte, error) {
	prefix, err := bytesOf(cmd, cmd.Flag("prefix").Value.String())
	switch {
	case err == nil && len(prefix) == 0 && cmd.Flags().Changed("prefix"):
		return nil, invalid(errors.New("--prefix is empty"))
	case len(prefix) > keys.MaxKeySize:
		return nil, invalid(fmt.Errorf("--prefix has %d bytes, and no key has over %d", len(prefix), keys.MaxKeySize))
	}
	return prefix, err
}

// placeOf opens the place that a flag names, with the command's recipients or identities.
func placeOf(cmd *cobra.Command, flag string) (name string, _ backup.Bucket, err error) {
	if name, err = place.Parse(cmd.Flag(flag).Value.String()); err != nil {
		return "", nil, invalid(fmt.Errorf("--%s: %w", flag, err))
	}
	encryption, err := encryptionOf(cmd)
	identities, errIdentities := identitiesOf(cmd)
	if err := errors.Join(err, errIdentities); err != nil {
		return "", nil, err
	}
	bucket, err := place.OpenWith(name, identities)
	if err == nil {
		bucket, err = backup.EncryptingToReadBack(bucket, encryption)
	}
	return name, bucket, err
}

func newArchive() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "archive",
		Short: "Move the keys of a prefix to a folder or to S3",
		Long: `Save the keys of a prefix as they are now, read them back, and then delete just those.
A key that is written meanwhile stays in the cluster, for the next run. A feed marks the
deletions as archival. If the command is interrupted, run it again.

This command writes the files, and not the nodes. A place can take any number of runs and
prefixes. "seam archive cat" reads it. See docs/archive.md.`,
		Example: "  seam archive --prefix jrnl/2027-01/ --to s3://archive/ledger",
	}
	rate := cmd.Flags().Uint("rate", defaultArchiveRate, "the most `KEYS` to move in a second; 0 is no limit")
	keyCommand(cmd, 0, func(ctx context.Context, s *session, c *client.Client, _ [][]byte) error {
		prefix, err := prefixOf(cmd)
		if err != nil {
			return err
		}
		to, bucket, err := placeOf(cmd, "to")
		if err != nil {
			return err
		} else if err := connect(ctx, c); err != nil {
			return err
		} else if err := s.requireMount(ctx, to, bucket, prefix); err != nil {
			return fmt.Errorf("cannot archive to %s: %w", to, err)
		}
		steps := s.steps()
		result, err := archive.Run{Client: c, Place: bucket, Prefix: prefix, Rate: int(*rate), Progress: func(n int64) { steps.say(plural(n, "key") + " so far") }}.Do(ctx)
		if steps.bar.clear(); err != nil && result.Keys > 0 {
			return fmt.Errorf("%w; every key that was deleted is in the archive, and it is safe to run the command again", err)
		} else if err != nil {
			return err
		}
		return s.printApplied(archiveJSON{to, result.Keys, stamp(result.Timestamp)}, "Archived %s.", plural(result.Keys, "key"))
	})
	cmd.Flags().String("prefix", "", "archive the keys that begin with this `TEXT`")
	addEncryptTo(cmd)
	cmd.Flags().String("to", "", "the `DIR` for the files, or s3://BUCKET/PREFIX")
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("prefix"), cmd.MarkFlagRequired("to"), cmd.MarkFlagDirname("to")))
	cmd.AddCommand(newArchiveCat())
	return cmd
}

// requireMount begins no archive in a folder that has had one, or beneath a missing mount. It has the cluster remember the folder.
func (s *session) requireMount(ctx context.Context, to string, bucket backup.Bucket, prefix []byte) error {
	if !filepath.IsAbs(to) {
		return nil
	}
	own := place.Used(to, place.Mount(to), true)
	begun, err := archive.Begun(ctx, bucket)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if !begun {
		earlier, err := s.admin.ArchiveFolders(ctx, &seampb.ListFoldersRequest{Prefix: prefix})
		if err != nil {
			return withExitCode(err)
		}
		remedy := "if it is gone on purpose, create the empty file " + filepath.Join(to, archive.PlaceMark) + " first"
		if slices.ContainsFunc(earlier, func(f *seampb.UsedFolder) bool { return f.Archive == own.Archive }) {
			return fmt.Errorf("it has had an archive, and has none now, so a mount is missing; %s", remedy)
		} else if lost := place.LostMount(to, earlier); lost != "" {
			return fmt.Errorf("earlier archives or backups are on %s, which this machine lacks, so a mount is missing; %s", lost, remedy)
		} else if err := archive.Begin(ctx, bucket); err != nil { // or the next run would take it for lost
			return err
		}
	}
	_, _ = s.admin.ArchiveFolders(ctx, &seampb.ListFoldersRequest{Prefix: prefix, Add: own}) // an archival goes on without the first range
	return nil
}

func newArchiveCat() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cat",
		Short: "Print archived keys as JSON lines",
		Long: `Print the archived keys in order, as "seam export" would have. It checks all that it reads,
and needs no cluster. A key that was archived, and then created and archived again, has a
line for each time, oldest first, and all but the last have "earlier":true.`,
		Example: "  seam archive cat --from s3://archive/ledger --prefix jrnl/2027-01/ | seam import -",
	}
	clusters := cmd.Flags().StringArray("cluster", nil, "print only what the cluster with this `ID` has archived; repeat it for several")
	filesCommand(cmd, func(ctx context.Context, s *session, _ []string) error {
		prefix, err := prefixOf(cmd)
		if err != nil {
			return err
		}
		from, bucket, err := placeOf(cmd, "from")
		if err != nil {
			return err
		}
		out := bufio.NewWriterSize(s.out, 256<<10)
		var last rows.Row
		printLast := func() (err error) {
			if last.Key != nil {
				_, err = out.Write(rows.Append(out.AvailableBuffer(), last))
			}
			return err
		}
		reader := archive.Reader{Place: bucket, Prefix: prefix, Clusters: *clusters, Mixed: func(ids []string) {
			fmt.Fprintf(s.err, "warning: these keys are from the clusters %s; unless each was restored from the one before, choose with --cluster\n", strings.Join(ids, ", "))
		}}
		err = reader.Read(ctx, func(item client.Item) error {
			last.Earlier = bytes.Equal(last.Key, item.Key)
			defer func() { last = rows.Row{Item: item} }()
			return printLast()
		})
		if err == nil {
			err = printLast()
		}
		if err != nil {
			return fmt.Errorf("cannot print all of %s: %w", from, err)
		}
		return out.Flush()
	})
	cmd.Flags().String("prefix", "", "print only the keys that begin with this `TEXT`")
	addIdentity(cmd)
	cmd.Flags().String("from", "", "the `DIR` with the files, or s3://BUCKET/PREFIX")
	cmd.Flags().Bool("escaped", false, `read \xNN in --prefix as a byte`)
	cobra.CheckErr(errors.Join(cmd.MarkFlagRequired("from"), cmd.MarkFlagDirname("from")))
	return cmd
}
