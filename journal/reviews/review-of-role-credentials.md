# Are S3's role credentials used as the library means them to be?

A second reading of `place/credentials.go` against the source and the comments of minio-go 7.4.1. Only mocks on loopback were run, and no real cloud.

The choice of provider, its order and the switch that keeps it off were right. Four things were changed:

| what the library does | what followed | now |
| --- | --- | --- |
| It renews with a fifth of the life left, and returns an error if that fails. | A short outage of the service failed every request, though the credentials were still valid. Each caller then waited its own five seconds for a service that hung, under one lock. | The old ones are used until they expire, and the service is tried again after 30 s. |
| It uses the client that it is given. | Go's default transport obeys `HTTP_PROXY`, so a proxy would have seen a container's token, and answered for its own machine. | Only STS goes by a proxy. No test shows this, since Go never proxies loopback. |
| It appends `/latest/api/token` to the endpoint. | One that ended in a slash asked for `//latest`. | The slash is dropped. |
| It reads only `AWS_REGION` for STS. | With `AWS_DEFAULT_REGION` alone, it went to the global server. | It gets that too. This is not tested either. |

Left as the library has them: a container's full URI with no token file must be on loopback, and a failure of `credential_process` reads as "no credentials".
