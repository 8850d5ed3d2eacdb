package chaos

import (
	"os"
	"path/filepath"
	"slices"

	"filippo.io/age"
)

// sealing is the key to which a run's backups and salvages are encrypted.
type sealing struct{ recipient, identityFile string }

func newSealing(dir string) (*sealing, error) {
	identity, err := age.GenerateHybridIdentity()
	if err != nil {
		return nil, err
	}
	s := &sealing{identity.Recipient().String(), filepath.Join(dir, "identity.txt")}
	return s, os.WriteFile(s.identityFile, []byte(identity.String()), 0o600)
}

// flagsFor returns what a command needs besides its arguments. A prune and a list get no key.
func (s *sealing) flagsFor(args []string) []string {
	switch {
	case s == nil:
	case args[0] == "salvage":
		return []string{"--encrypt-to", s.recipient, "--identity", s.identityFile}
	case args[0] == "backup" && slices.Contains(args, "--to"):
		return []string{"--encrypt-to", s.recipient}
	case args[0] == "restore", args[0] == "open", args[0] == "backup" && args[1] == "verify":
		return []string{"--identity", s.identityFile}
	}
	return nil
}
