TOOLS := bin/tools
# No cached results: many tests build and run the program, which the cache cannot see.
# No profile, which would have every package compiled twice.
GOTEST := go test -pgo=off -count=1 -timeout 15m

.PHONY: build release client-module demo check test test-race test-system test-known-bugs test-bench test-containers test-times chaos threads sim model mutants lint lint-modules generate reference
.PHONY: test-clients lint-clients generate-clients

build:
	go build -o bin/seam ./cmd/seam

# The main job on a local cluster. "make demo KEEP=1" leaves it running.
demo: build
	@bin/seam demo $(if $(KEEP),--keep-running)

# Archives and their checksums, in dist/, named after the tag or commit.
PLATFORMS ?= linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
release:
	scripts/release.sh $(PLATFORMS)

# Tags the Go client's own module, for the release that is checked out.
client-module:
	scripts/client-module.sh

# For use between commits: the linter, and the quick tests that need no clock or network. Go's cache skips what has not changed.
QUICK := $(addprefix ./internal/,base/keys base/settings client/feed client/retry txn/plan txn/steps txn/locks cluster/directory cluster/quorum cli net/frame ops/health membership/inquiry testing/architecture testing/checker/... \
	$(addprefix kv/,controller eval legacy/... raftgroup rangestate readindex replica/... wire))
check: lint
	go test -pgo=off -short $(QUICK)
	go test -pgo=off -run '^(TestScripts|TestEveryMutantStillApplies)$$' ./internal/testing/sim/scenario ./internal/testing/mutants

# These two suites need only Go. cmd/seam-test/suites.go lists the others, and CI runs "make test SUITES=all".
# For some of the tests: make test SUITES=race IN=chaos RUN=Scenarios/fold.
SUITES := plain sim
IN :=
RUN :=
SEAMTEST = go run ./cmd/seam-test -in '$(value IN)' -run '$(value RUN)'
test:
	@$(SEAMTEST) $(SUITES)

# The race detector needs a C compiler. The containers are a module of their own, and running them needs Linux and root.
test-race test-bench test-containers:
	@$(SEAMTEST) $(@:test-%=%)

# The tests behind the build tag "system": long storms and scenarios, and those with
# etcdctl, Python, Chromium, promtool and SeaweedFS, which it installs on Debian and Ubuntu.
test-system:
	.ci/install-system-packages
	@$(SEAMTEST) system

# Keeps the times that the last run measured, by which later runs are packed and ordered.
test-times:
	cp bin/tests/times.txt .ci/times.txt

# The tests that show the known issues. They are expected to fail, and only say whether they did, so CI only vets them.
# Some fill the cores that they pin, so they give way to whatever else runs.
known_files = $(shell grep -rl --include='*_test.go' '^//go:build knownbugs' .)
known_tests = $(shell grep -ho '^func Test[[:alnum:]]*' $(known_files) /dev/null | cut -c6- | paste -sd'|' -)
test-known-bugs:
	nice -n 15 $(GOTEST) -v -tags system,knownbugs -run '^($(known_tests))$$' $(sort $(dir $(known_files)))

# Every fault during a merge storm, judged as docs/promises.md says. For more:
# make chaos CHAOS='run --nodes 7 --duration 30m', or CHAOS='scenario grow'.
CHAOS ?= run
chaos: build
	go build -o bin/seam-chaos ./cmd/seam-chaos
	bin/seam-chaos $(CHAOS)

# Storms on a build of seam that holds threads between statements. For one of them:
# make threads AIMS=gate.
AIMS ?= gate engine cramped-engine clearing lifecycle fetch long-fetch replication transactions
threads:
	$(MAKE) chaos CHAOS='scenario $(addprefix threads-,$(AIMS))'

# Random storms in the simulator. For more: make sim SIM='-seeds 100000'. To see
# why one failed: make sim SIM='-seed 17 -range 4'.
SIM ?= -seeds 1000
sim:
	go run -tags invariants ./cmd/seam-sim $(SIM)

# The long searches of the models. That of returning disks and witnessed reads takes about 40 minutes on three cores.
model:
	go test -count=1 -timeout 0 -v ./internal/testing/model/recovery -long -walks 20000
	go test -count=1 -timeout 0 -v ./internal/testing/model/farewell -long
	go test -count=1 -timeout 0 -v ./internal/testing/model/links -sends 3 -faults 2
	go test -count=1 -timeout 0 -v ./internal/testing/model/sessions -long

# Takes out each guard of the rules in turn, in a copy of the last commit, and
# requires a test to fail. For a few: make mutants MUTANTS="-only R8".
mutants:
	@copy=$$(mktemp -d) && trap 'rm -rf "$$copy"' EXIT && git archive HEAD | tar -x -C "$$copy" && \
		cd "$$copy" && go run -trimpath ./cmd/seam-mutants -cache "$$copy/.cache" $(MUTANTS)

lint: $(TOOLS)/buf
	@test -z "$$(gofmt -l . | tee /dev/stderr)" || { echo "run gofmt -w on these files"; exit 1; }
	go vet -tags system,knownbugs ./...
	$(TOOLS)/staticcheck -tags system,knownbugs ./...
	@dir=$$(mktemp -d) && trap 'rm -rf "$$dir"' EXIT && $(TOOLS)/buf generate -o "$$dir" && cd "$$dir" && find . -type f | while read -r f; do \
		cmp -s "$$f" "$(CURDIR)/$$f" || { echo "$$f is out of date: run make generate"; exit 1; }; \
	done

# The other modules, which are for Linux and have many dependencies.
lint-modules: $(TOOLS)/buf
	for module in bench bench/postgres deploy/containers; do \
		(cd $$module && go vet ./... && $(CURDIR)/$(TOOLS)/staticcheck ./...) || exit 1; \
	done

generate: $(TOOLS)/buf
	$(TOOLS)/buf generate
	go generate ./client

# The packages for TypeScript and Python need Node, and what .ci/install-system-packages installs.
# The tag keeps their tests out of "make test". They are installed outside the checkout first.
NODE_MODULES := clients/typescript/node_modules
test-clients:
	dir=$$(mktemp -d) && trap 'rm -rf "$$dir"' EXIT && clients/install.sh "$$dir" && SEAM_PACKAGES=$$dir $(GOTEST) -tags clients ./clients

lint-clients: $(NODE_MODULES)
	go vet -tags clients ./clients
	clients/lint.sh

generate-clients: $(NODE_MODULES)
	clients/generate.sh

$(NODE_MODULES): clients/typescript/package-lock.json
	cd clients/typescript && npm ci --ignore-scripts --no-audit --no-fund

# The tables of commands, settings and metrics in docs/reference.md.
reference:
	$(GOTEST) -p 1 -run '^TestReference' ./internal/cli ./deploy -update-reference

$(TOOLS)/buf: tools/go.mod
	cd tools && GOBIN=$(CURDIR)/$(TOOLS) go install tool
	touch $@
