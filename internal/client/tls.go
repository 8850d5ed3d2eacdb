package client

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/seamkv/seam/internal/net/certs"
)

// LoadTLS makes a [Config]'s TLS from a folder that "seam certs" or "seam certs issue" has written.
func LoadTLS(dir string) (*tls.Config, error) { return certs.ClientTLS(dir) }

// InsecureByEnvironment reports whether SEAM_INSECURE allows plain text.
func InsecureByEnvironment() (bool, error) {
	text := cmp.Or(strings.TrimSpace(os.Getenv("SEAM_INSECURE")), "0")
	allowed, err := strconv.ParseBool(text)
	if err != nil {
		return false, fmt.Errorf("SEAM_INSECURE is %q, and must be 1 or 0", text)
	}
	return allowed, nil
}

// checkSecurity keeps a program from sending plain text by accident.
func (config *Config) checkSecurity() error {
	if config.TLS != nil || config.Insecure {
		return nil
	}
	switch allowed, err := InsecureByEnvironment(); {
	case err != nil:
		return invalid("%v", err)
	case !allowed:
		return invalid("set Config.TLS, or for a cluster that was started with --insecure, set Config.Insecure or SEAM_INSECURE=1")
	}
	return nil
}
