package place

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/seamkv/seam/internal/storage/backup"
)

const (
	// sourceVariable must say "role" before anything is asked of a metadata service or of STS.
	sourceVariable = "SEAM_S3_CREDENTIALS"
	// roleWithin ends one request for a role's credentials.
	roleWithin = 5 * time.Second
	// roleRetry follows a renewal that has failed, while the old credentials last.
	roleRetry = 30 * time.Second
)

// kept outlasts the buckets, which are opened for each piece of work. The library renews credentials
// before they expire, and reads a file of lasting keys for each request, so that it can be replaced.
var kept struct {
	sync.Mutex
	environment []string
	creds       *credentials.Credentials
}

func findCredentials() (*credentials.Credentials, error) {
	source := os.Getenv(sourceVariable)
	if source != "" && source != "role" {
		return nil, fmt.Errorf(`%s must be "role" or empty`, sourceVariable) // its value is not shown, as it may be a secret
	}
	kept.Lock()
	if environment := os.Environ(); kept.creds == nil || !slices.Equal(environment, kept.environment) {
		kept.environment, kept.creds = environment, newCredentials(source == "role")
	}
	creds := kept.creds
	kept.Unlock()
	_, err := creds.GetWithContext(nil)
	if err != nil && source == "role" {
		err = fmt.Errorf("%w: this pod or machine got no credentials for its role: %v", backup.ErrAway, err)
	}
	return creds, err
}

func newCredentials(ofRole bool) *credentials.Credentials {
	if !ofRole {
		if found, err := new(credentials.EnvAWS).RetrieveWithCredContext(nil); err == nil && !found.SignerType.IsAnonymous() {
			return credentials.NewEnvAWS()
		}
		return credentials.New(new(profile))
	}
	// The library has one endpoint for every kind of role, where AWS has a variable for each.
	// Only STS may be reached by a proxy. One would answer for its own machine's role, and see a container's token.
	role := &lastingRole{IAM: credentials.IAM{Client: &http.Client{Timeout: roleWithin, Transport: new(http.Transport)}, Region: os.Getenv("AWS_DEFAULT_REGION")}}
	if os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE") != "" {
		role.Endpoint, role.Client.Transport = os.Getenv("AWS_ENDPOINT_URL_STS"), http.DefaultTransport
	} else if os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI")+os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI") == "" {
		role.Endpoint = strings.TrimRight(os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT"), "/") // to which the library appends a path
	}
	return credentials.New(role)
}

// A profile fails if it has no credentials, where the library's chain would leave a request unsigned, and S3's refusal would seem final.
type profile struct{ credentials.FileAWSCredentials }

func (p *profile) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	found, err := p.FileAWSCredentials.RetrieveWithCredContext(cc)
	if err != nil || found.AccessKeyID == "" {
		return found, noCredentials(err)
	}
	return found, nil
}

// A lastingRole keeps credentials until they expire. The library renews them with a fifth of their life left, and drops them if that fails.
// Every request waits for one lock meanwhile, which also guards these fields.
type lastingRole struct {
	credentials.IAM
	last    credentials.Value
	failure error
	retryAt time.Time
}

func (r *lastingRole) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	if began := time.Now(); !began.Before(r.retryAt) {
		fresh, err := r.IAM.RetrieveWithCredContext(cc)
		if r.failure = err; err == nil {
			r.last = fresh
			return fresh, nil
		}
		// Those who have waited for a service that hangs must not each wait again.
		if r.retryAt = time.Now(); time.Until(r.last.Expiration) > roleRetry {
			r.retryAt = r.retryAt.Add(roleRetry)
		} else if took := time.Since(began); took >= roleWithin/2 {
			r.retryAt = r.retryAt.Add(took)
		}
	}
	if time.Now().Before(r.last.Expiration) {
		return r.last, nil
	}
	return credentials.Value{}, r.failure
}

// noCredentials passes on no error of the file's parser, which may quote a secret.
func noCredentials(cause error) error {
	if ofProgram(cause) {
		return fmt.Errorf("there are no credentials for S3, since the profile's credential_process has failed: %v", cause)
	}
	file := os.Getenv("AWS_SHARED_CREDENTIALS_FILE")
	if home, err := os.UserHomeDir(); file == "" && err == nil {
		usual := filepath.Join(home, ".aws", "credentials")
		if _, err := os.Stat(usual); err == nil {
			file = usual
		}
	}
	if file == "" {
		return errors.New("there are no credentials for S3: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_SHARED_CREDENTIALS_FILE, or " + sourceVariable + "=role")
	}
	_, err := os.ReadFile(file)
	return fmt.Errorf("there are no credentials for S3 in %s: %w", file, cmp.Or(err, fmt.Errorf(
		"it must be UTF-8 text, with aws_access_key_id and aws_secret_access_key in lower case under [%s]", cmp.Or(os.Getenv("AWS_PROFILE"), "default"))))
}

// ofProgram reports whether an error of the library's is about a profile's credential_process.
func ofProgram(err error) bool {
	if path, ok := errors.AsType[*fs.PathError](err); ok {
		return path.Op == "fork/exec"
	}
	return errors.As(err, new(*exec.ExitError)) || errors.As(err, new(*exec.Error)) || errors.As(err, new(*json.SyntaxError)) ||
		err != nil && err.Error() == "invalid credential process args"
}
