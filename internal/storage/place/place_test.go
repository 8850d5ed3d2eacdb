package place

import (
	"fmt"
	"strings"
	"testing"
)

func TestAPlaceHasOneSpelling(t *testing.T) {
	for typed, want := range map[string]string{
		"/a b/../c/": "/c", "file:///c": "/c", "s3://bucket": "s3://bucket", "S3://bucket/": "s3://bucket", "s3://bucket//a b/c/": "s3://bucket/a b/c",
		"s3://bucket/a?region=eu-1&endpoint=http://127.0.0.1:1/": "s3://bucket/a?endpoint=http://127.0.0.1:1&region=eu-1",
	} {
		got, err := Parse(typed)
		if again, _ := Parse(got); err != nil || got != want || again != want {
			t.Errorf("%q gives %q, and then %q, %v", typed, got, again, err)
		}
	}
}

func TestAMistypedPlaceSaysWhyAndShowsNoSecret(t *testing.T) {
	for typed, why := range map[string]string{
		"": "empty", "~/b": "not expanded", "gs://b": "not supported", "s3:/bucket": "lacks a slash", "s3://": "no bucket's name", strings.Repeat("/a", 999): "limit",
		"s3://id:SECRET@bucket": "environment", "s3://bucket?secret_key=SECRET": "environment", "s3://bucket?endpoint=127.0.0.1:1": "https://HOST",
		"s3://bucket?endpoint=http://id:SECRET@127.0.0.1:1": "https://HOST",
	} {
		if _, err := Parse(typed); !strings.Contains(fmt.Sprint(err), why) || strings.Contains(fmt.Sprint(err), "SECRET") {
			t.Errorf("%.30q gives %v", typed, err)
		}
	}
}
