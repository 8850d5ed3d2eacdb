package place

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/testing/fakes3"
)

// A roleService stands in for every service that gives out a role's credentials, and numbers the keys that it gives.
type roleService struct {
	url            string
	asked, given   atomic.Int64
	expired, fails atomic.Bool
}

func (s *roleService) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.asked.Add(1)
	expiry := time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	if s.expired.Load() {
		expiry = "2001-01-01T00:00:00Z"
	}
	switch {
	case strings.HasPrefix(r.URL.Path, "//"):
		w.WriteHeader(http.StatusNotFound)
	case s.fails.Load():
		w.WriteHeader(http.StatusServiceUnavailable)
	case strings.HasSuffix(r.URL.Path, "/token"), strings.HasSuffix(r.URL.Path, "/security-credentials/"):
		fmt.Fprint(w, "ledger")
	case r.FormValue("WebIdentityToken") != "":
		fmt.Fprintf(w, `<AssumeRoleWithWebIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><AssumeRoleWithWebIdentityResult><Credentials>
			<AccessKeyId>role%d</AccessKeyId><SecretAccessKey>s</SecretAccessKey><SessionToken>t</SessionToken><Expiration>%s</Expiration>
			</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`, s.given.Add(1), expiry)
	default:
		fmt.Fprintf(w, `{"Code":"Success","AccessKeyId":"role%d","SecretAccessKey":"s","Token":"t","Expiration":%q}`, s.given.Add(1), expiry)
	}
}

// withoutCredentials leaves the process none, and makes the mock its only metadata service and STS.
func withoutCredentials(t *testing.T) *roleService {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") || name == sourceVariable {
			t.Setenv(name, "")
		}
	}
	s := new(roleService)
	web := httptest.NewServer(s)
	t.Cleanup(web.Close)
	s.url = web.URL
	t.Setenv("HOME", t.TempDir())
	t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", s.url+"/") // as AWS's guides write it
	t.Setenv("AWS_ENDPOINT_URL_STS", s.url)
	return s
}

// signer returns a function that opens a place anew, uses it, and says which key signed that.
func signer(t *testing.T) func() (string, error) {
	server := fakes3.Start(false)
	t.Cleanup(server.Close)
	var last atomic.Value
	server.Fail(func(r *http.Request) fakes3.Fault {
		_, rest, _ := strings.Cut(r.Header.Get("Authorization"), "Credential=")
		key, _, _ := strings.Cut(rest, "/")
		last.Store(key)
		return fakes3.None
	})
	return func() (string, error) {
		bucket, err := Open(server.Place("p"))
		if err == nil {
			_, err = bucket.List(t.Context(), "")
		}
		key, _ := last.Load().(string)
		return key, err
	}
}

func written(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestRoleIsUsedOnlyWhenAskedAndKeptUntilItExpires(t *testing.T) {
	for kind, variables := range map[string][]string{
		"a machine":      nil,
		"a container":    {"AWS_CONTAINER_CREDENTIALS_FULL_URI"},
		"a pod identity": {"AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"},
		"a web identity": {"AWS_WEB_IDENTITY_TOKEN_FILE"},
	} {
		t.Run(kind, func(t *testing.T) {
			service, sign := withoutCredentials(t), signer(t)
			for _, name := range variables {
				if t.Setenv(name, service.url+"/role"); strings.HasSuffix(name, "_FILE") {
					t.Setenv(name, written(t, "token"))
				}
			}
			for source, why := range map[string]string{"": "there are no credentials", "yes": `must be "role"`} {
				t.Setenv(sourceVariable, source)
				if _, err := sign(); !strings.Contains(fmt.Sprint(err), why) || service.asked.Load() > 0 {
					t.Fatalf("with %q it made %d requests, and gave %v", source, service.asked.Load(), err)
				}
			}
			t.Setenv(sourceVariable, "role")
			service.expired.Store(true)
			if _, err := sign(); err != nil {
				t.Fatal(err)
			}
			service.fails.Store(true)
			if _, err := sign(); !errors.Is(err, backup.ErrAway) {
				t.Fatalf("while the service fails: %v", err)
			}
			service.fails.Store(false)
			service.expired.Store(false)
			want := fmt.Sprint("role", service.given.Load()+1)
			for range 3 {
				if key, err := sign(); key != want || err != nil {
					t.Fatalf("%s signed, and not %s: %v", key, want, err)
				}
			}
		})
	}
}

func TestRoleOutlastsAFailedRenewal(t *testing.T) {
	service := withoutCredentials(t)
	role := &lastingRole{IAM: credentials.IAM{Endpoint: service.url}}
	creds := credentials.New(role)
	first, err := creds.GetWithContext(nil)
	if err != nil {
		t.Fatal(err)
	}
	service.fails.Store(true)
	role.CurrentTime = func() time.Time { return time.Now().Add(55 * time.Minute) }
	before := service.asked.Load()
	for range 3 {
		if got, err := creds.GetWithContext(nil); err != nil || got != first {
			t.Fatalf("five minutes before they expire: %v, %v", got, err)
		}
	}
	if asked := service.asked.Load() - before; asked != 1 {
		t.Errorf("the failing service was asked %d times", asked)
	}
	if role.last.Expiration = time.Now(); errOf(creds.GetWithContext(nil)) == nil {
		t.Error("they were used after they had expired")
	}
}

func errOf[T any](_ T, err error) error { return err }

func TestCredentialsOfAProgramAreKeptAndThoseOfAFileCanBeReplaced(t *testing.T) {
	withoutCredentials(t)
	sign, runs := signer(t), written(t, "")
	file := written(t, "[default]\naws_access_key_id = first\naws_secret_access_key = s\n")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	if key, err := sign(); key != "first" || err != nil {
		t.Fatal(key, err)
	}
	program := written(t, fmt.Sprintf(`echo ran >>%s; echo '{"Version":1,"AccessKeyId":"second","SecretAccessKey":"s","Expiration":"2100-01-01T00:00:00Z"}'`, runs))
	if err := os.WriteFile(file, []byte("[default]\ncredential_process = sh "+program+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for range 3 {
		if key, err := sign(); key != "second" || err != nil {
			t.Fatal(key, err)
		}
	}
	if log, _ := os.ReadFile(runs); string(log) != "ran\n" {
		t.Errorf("the program's log is %q", log)
	}
}

func TestProfileThatFailsSaysWhyAndLeavesNoRequestUnsigned(t *testing.T) {
	withoutCredentials(t)
	server := fakes3.Start(false)
	defer server.Close()
	file := written(t, "[default]\naws_access_key_id = first\naws_secret_access_key = s\n")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	b, err := Open(server.Place("p"))
	if err != nil {
		t.Fatal(err)
	}
	for _, program := range []string{"false", "false again", "no-such program", "/no/such program", "echo words"} {
		if err := os.WriteFile(file, []byte("[default]\ncredential_process = "+program+"\n"), 0o600); err != nil {
			t.Fatal(err)
		} else if _, err := Open(server.Place("p")); err == nil || !strings.Contains(err.Error(), "credential_process") {
			t.Errorf("%s: %v", program, err)
		}
	}
	if err := os.Truncate(file, 0); err != nil { // as while it is rewritten
		t.Fatal(err)
	} else if _, err := b.Size(t.Context(), "a"); !errors.Is(err, backup.ErrAway) {
		t.Error(err)
	}
}
