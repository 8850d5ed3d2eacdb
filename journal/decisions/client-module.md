# The Go client's own module

## The problem

The node was built from the public client. So users saw five hooks in `Config`, four types and 13 methods that only Seam itself may use.
And a program that required Seam took on all its requirements. None was compiled in, but Go raises a program's own etcd client or Pebble to Seam's version, and scanners list them.

## The code

A client that goes straight to the replicas needs routes, retries, hedges and scans, and a node needs the same for its etcd and HTTP callers. That is now `internal/client`, written once.
The public package only forwards to it.

| the public package | why not |
| --- | --- |
| an alias of each type | `Client` would keep the node's methods, and `go doc` shows neither the methods nor the fields of an alias |
| written by hand, with structs of its own | each comment would stand twice, and each asynchronous call would allocate a closure to convert its result |
| a client of the unary API, with no routing | a second hop for every request, and the main job is measured through this client |
| **generated from a list of names** | chosen. A name is private until it is listed. Pointers are converted, so nothing is allocated. |

Only the last was built.

## The module

The README's program of 9dd52c34 was built in a scratch module, after `go mod tidy`:

| | modules in `go.sum` | in `go list -m all` | Seam's download |
| --- | --- | --- | --- |
| 9dd52c34 | 54, with Pebble | 103 | |
| one module, once the client's examples ran the node as a process | 12 | 116 | 6.0 MB |
| the client's module | not counted | 50 | 0.4 MB |

The first gain was a surprise: `go mod tidy` fetches what the *tests* of an imported package need. It took no second module. The second gain does, and there are two ways to have one.

**A `client/go.mod` in the repository**, as etcd has. With one added, and a `replace` for it in the main module:

- A program with `require` and `replace github.com/seamkv/seam => CHECKOUT` stopped finding the client, and tried to download it. No tag is published yet, so that is how a program uses Seam today.
- `go install github.com/seamkv/seam/cmd/seam@TAG` was refused, for the `replace`.
- By reading: `./...` would skip the client. And what the node shares with it must either become public, with a new import path for `api/seampb`, or lie in more modules, each with a `replace` for users to write.

**A module that is cut for each release**, as Kubernetes publishes client-go. `make client-module` commits just the packages that the client needs, with a `go.mod` worked out from their imports, and tags that.
The checkout stays one module. This was chosen: users gain the same, and nothing breaks. Against a local repository with two releases:

- A new program got the client's module from `go mod tidy`.
- One that already required the whole of Seam kept it through `go get github.com/seamkv/seam/client@latest`, and changed over once that line was dropped.

It costs a step at each release. A commit between releases, or a checkout, can be had only as the whole. A program whose dependencies require both gets Go's "ambiguous import".

Copying the packages beneath `client/` would make one module where there are three. But `api/seampb` would get a second path, and `Client.Transact` takes its messages.
