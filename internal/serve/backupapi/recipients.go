package backupapi

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/storage/place"
)

// maxRecipientBytes bounds those of all the jobs, since every poll brings them.
const maxRecipientBytes = 12 << 10

// encryptionFor returns what a command asks for, with a key that the cluster has made. One that names no recipient gets its job's.
func (s *Service) encryptionFor(req *seampb.StartBackupRequest, j *seampb.BackupJob) (*seampb.Encryption, error) {
	recipients := j.GetEncryption().GetRecipients()
	if req.Encryption != nil {
		recipients = req.Encryption.Recipients
		if size := req.Encryption.RecipientBytes(); size == 0 || size > place.MaxRecipientBytes {
			return nil, status.Errorf(codes.InvalidArgument, "the recipients must have 1 to %d bytes", place.MaxRecipientBytes)
		}
	}
	e, err := backup.NewEncryption(recipients)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return e, nil
}

// describe names recipients for the audit trail, by their ends.
func describe(named *seampb.Encryption) (text string) {
	for i, r := range named.GetRecipients() {
		if i == 0 {
			text = ", encrypted to"
		}
		text += " age1..." + r[max(len(r)-16, 0):]
	}
	return text
}

// encrypt gives a job the recipients that a command has named, if any. It reports whether one is new, and so needs a full backup.
func encrypt(j *seampb.BackupJob, named *seampb.Encryption) (added bool, _ error) {
	switch {
	case named == nil && j.Encryption != nil && len(j.Encryption.Recipients) == 0:
		return false, backup.ErrEncrypted
	case named == nil:
		return false, nil
	case j.Encryption == nil && j.Active():
		return false, backup.ErrClear
	case j.Encryption == nil:
		j.BreakChain()
		j.Encryption = &seampb.Encryption{WritersKey: named.WritersKey}
	}
	added = slices.ContainsFunc(named.Recipients, func(r string) bool { return !slices.Contains(j.Encryption.Recipients, r) })
	j.Encryption.Recipients = named.Recipients
	return added, nil
}

// withRoomFor returns a copy in which idle jobs have forgotten their recipients, as far as a job's need the room.
func withRoomFor(c *system.Copy, j *seampb.BackupJob) (*system.Copy, error) {
	rest, used := *c, j.Encryption.RecipientBytes()
	rest.Backups = slices.Clone(c.Backups)
	for _, other := range c.Backups {
		if other.To != j.To {
			used += other.Encryption.RecipientBytes()
		}
	}
	for i, other := range c.Backups {
		if used > maxRecipientBytes && other.To != j.To && other.Encryption != nil && !other.Active() {
			used, rest.Backups[i] = used-other.Encryption.RecipientBytes(), other.CloneVT()
			rest.Backups[i].Encryption.Recipients = nil
		}
	}
	if used > maxRecipientBytes {
		return nil, status.Errorf(codes.FailedPrecondition, `the recipients of the backups under way would have over %d KiB: name fewer, or end one with "seam backup stop"`, maxRecipientBytes>>10)
	}
	return &rest, nil
}
