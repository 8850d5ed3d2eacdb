TOOLS := bin/tools
# No cached results: many tests build and run the program, which the cache cannot see.
# No profile, which would have every package compiled twice.
GOTEST := go test -pgo=off -count=1 -timeout 15m

.PHONY: build release client-module demo check test test-race test-system test-known-bugs test-bench test-containers chaos threads sim model mutants lint generate reference
.PHONY: test-simulated test-salvages test-rest test-race-simulated test-race-store test-race-rest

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

# Needs only Go.
test: test-simulated test-rest

# Also needs a C compiler. It leaves the longest runs of models to "make test".
test-race: test-race-simulated test-race-store test-race-rest
RACE := -race -short

# These packages' tests have no deadlines, so they may fill the machine, and give way to whatever else runs.
SIMULATED := $(addprefix ./internal/,testing/sim/... testing/model/... cluster/placement kv/eval kv/peers kv/raftgroup)
test-simulated:
	nice -n 19 $(GOTEST) $(SIMULATED)
# The search of a payment's salvages in which two ranges lose entries. It is too long for "make test".
test-salvages:
	nice -n 19 $(GOTEST) -run '^TestEveryStateOfAPaymentIsSettledSafely$$' ./internal/kv/salvage -lossy-ranges 2
test-race-simulated:
	nice -n 19 $(GOTEST) $(RACE) $(SIMULATED)

# These keep many cores busy for minutes under the race detector, and their few deadlines are distant.
STORE := ./internal/storage/mvcc ./internal/kv/store
test-race-store:
	$(GOTEST) $(RACE) $(STORE)

# The storms come last and alone: their nodes are processes with deadlines, which the rest would starve.
define test_all_but
$(GOTEST) $(2) $$(go list ./... | grep -vxF "$$(go list $(1) ./internal/testing/chaos)")
SEAM_ROOM_FOR_STORMS=1 $(GOTEST) $(2) ./internal/testing/chaos
endef
# The nodes' tests mostly wait, and two cores play only two at a time.
test-rest:
	$(call test_all_but,$(SIMULATED),-timeout 30m)
# Packages run side by side, so each plays at most eight tests at once: more would starve their clusters.
test-race-rest:
	$(call test_all_but,$(SIMULATED) $(STORE),$(RACE) -parallel $$(n=$$(getconf _NPROCESSORS_ONLN); echo $$((n < 8 ? n : 8))))

# The tests behind the build tag "system": long storms and scenarios, and those with
# etcdctl, Python, Chromium, promtool and SeaweedFS, which it installs on Debian and Ubuntu.
#
# The tag is off by default, so that "make test" needs only Go. CI turns it on, and so should you after a change
# to how faults are handled. No gain was measured (journal/decisions/length-of-ci.md has what the storms cost).
tagged_files = $(shell grep -rl --include='*_test.go' '^//go:build $(1)' .)
tagged_tests = $(shell grep -ho '^func Test[[:alnum:]]*' $(call tagged_files,$(1)) /dev/null | cut -c6- | paste -sd'|' -)
tagged_packages = $(sort $(dir $(call tagged_files,$(1))))
only_tagged = -run '^($(call tagged_tests,$(1)))$$'
SYSTEMTEST = PATH="$$PATH:$(CURDIR)/$(TOOLS)" $(GOTEST) -tags system $(call only_tagged,system)
# The client's tests measure what the machine can carry, and then count on it, so they have it to themselves.
# So has one short storm, whose links are cut so often that it serves too little to be judged beside the others.
SHORT_STORM := '^TestStatusTellsOfLinksThatFailInTurn$$'
test-system:
	.ci/install-system-packages
	$(SYSTEMTEST) ./internal/testing/clienttest/
	$(GOTEST) -tags system -run $(SHORT_STORM) ./internal/testing/chaos
	$(SYSTEMTEST) -skip $(SHORT_STORM) $(filter-out ./internal/testing/clienttest/,$(call tagged_packages,system))

# The tests that show the known issues of README.md. They are expected to fail, and only say whether they did.
#
# Their tag, "knownbugs", is off by default, as they cannot fail a run. Turn it on to see whether a bug still
# shows. No gain was measured, and no journal entry discusses it.
# Some fill the cores that they pin, so they give way to the tests that have deadlines.
test-known-bugs:
	nice -n 15 $(GOTEST) -v -tags system,knownbugs $(call only_tagged,knownbugs) $(call tagged_packages,knownbugs)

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

# The harness in bench/, which is a module of its own, for Linux.
test-bench: $(TOOLS)/buf
	cd bench && go vet . ./slowdisk && ../$(TOOLS)/staticcheck . && $(GOTEST) .
	cd bench/postgres && go vet -mod=mod .

# The container files, whose checkers are a module of their own. Running what they describe needs Linux and root.
test-containers: $(TOOLS)/buf
	cd deploy/containers && go vet . && ../../$(TOOLS)/staticcheck . && $(GOTEST) .

# Random storms in the simulator. For more: make sim SIM='-seeds 100000'. To see
# why one failed: make sim SIM='-seed 17 -range 4'.
SIM ?= -seeds 1000
sim:
	go run ./cmd/seam-sim $(SIM)

# The long searches of the model of returning disks and witnessed reads: about 40 minutes on three cores.
model:
	go test -count=1 -timeout 0 -v ./internal/testing/model/recovery -long -walks 20000
	go test -count=1 -timeout 0 -v ./internal/testing/model/links -sends 3 -faults 2

# Takes out each guard of the rules in turn, in a copy of the last commit, and
# requires a test to fail. For a few: make mutants MUTANTS="-only R8". The mutants'
# packages come to over 10 GB, so they get a build cache that goes with the copy.
mutants:
	@copy=$$(mktemp -d) && trap 'rm -rf "$$copy"' EXIT && git archive HEAD | tar -x -C "$$copy" && \
		cd "$$copy" && GOCACHE="$$copy/.cache" go run -trimpath ./cmd/seam-mutants $(MUTANTS)

lint: $(TOOLS)/buf
	@test -z "$$(gofmt -l . | tee /dev/stderr)" || { echo "run gofmt -w on these files"; exit 1; }
	go vet -tags system,knownbugs ./...
	$(TOOLS)/staticcheck -tags system,knownbugs ./...
	@rm -rf bin/generated && $(TOOLS)/buf generate -o bin/generated
	@cd bin/generated && find . -type f | while read -r f; do \
		cmp -s "$$f" "$(CURDIR)/$$f" || { echo "$$f is out of date: run make generate"; exit 1; }; \
	done; status=$$?; rm -rf "$(CURDIR)/bin/generated"; exit $$status

generate: $(TOOLS)/buf
	$(TOOLS)/buf generate
	go generate ./client

# The tables of commands, settings and metrics in docs/reference.md.
reference:
	$(GOTEST) -p 1 -run '^TestReference' ./internal/cli ./deploy -update-reference

$(TOOLS)/buf: tools/go.mod
	cd tools && GOBIN=$(CURDIR)/$(TOOLS) go install tool
	touch $@
