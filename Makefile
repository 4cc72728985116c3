# `make test` is all that CI runs. Tools that it lacks are built into .tools/.

GOLANGCI_LINT := .tools/golangci-lint-v2.15.0
BUF           := .tools/buf-v1.75.0
PLATFORMS     := linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
VERSION       ?= $(shell git describe --tags --always --dirty)
SEEDS         ?= 5000
FUZZTIME      ?= 30s

# How many things run at once: one for every 8 cores.
JOBS ?= $(shell echo $$(( ($$(nproc 2>/dev/null || sysctl -n hw.ncpu) + 7) / 8 )))

# How many seeds each seeded test plays in `make test`: 200 on 32 cores or more. Seven later ones miss their limits (journal/bugs/3161).
TEST_SEEDS ?= $(shell echo $$(( $(JOBS) < 4 ? 50 * $(JOBS) : 200 )))

# These packages start no goroutine and take the time as an argument, so their tests need neither the race detector nor an idle machine.
PURE   := $(addprefix ./internal/,health placement room room/replica roomlog store/lead gateway/directory media/forward media/parity)
SEEDED := ./internal/media ./internal/media/bwe

# Every other test may watch the clock, and goes through this queue. RUN=regexp picks tests by "folder name".
QUEUE = go run ./internal/testqueue -untimed '$(PURE) $(SEEDED) ./internal/seeded' -run '$(value RUN)' -skip 'examples/meeting test/meeting' $(QUEUE_FLAGS)

.PHONY: audit build programs node-modules old-releases check-mutants test test-quick test-untimed test-pure test-worker-seeds test-media-seeds test-libsrtp test-model test-seeds test-mutants fuzz lint lint-sdk check-generated cross compile-tests test-timed browsers test-faults test-stock stock-clients bench-stock livekit-clients test-livekit bench-livekit bench-recording test-sdk test-browser build-example test-example test-example-meeting bench bench-recovery bench-overload bench-soak bench-browsers bench-cost bench-galene bench-relay bench-features generate release clean

build:
	CGO_ENABLED=0 go build -trimpath -buildvcs=auto -o bin/lantern ./cmd/lantern

# All that watches no clock runs first, side by side, so that it cannot disturb the rest.
test:
	$(MAKE) -j $$((2 * $(JOBS))) --output-sync=target test-untimed
	$(QUEUE) ./... sdk/js examples/meeting

test-untimed: test-model test-media-seeds test-worker-seeds test-pure compile-tests lint lint-sdk \
              check-generated check-mutants cross old-releases build-example test-libsrtp browsers livekit-clients

# For use while editing: the rules of rooms, the store and media, and the seeded simulation of a whole cluster.
test-quick:
	go vet ./...
	go test $(PURE) $(SEEDED) ./internal/seeded ./internal/worker/... ./client

# The programs that tests run beside lantern, and their Debian packages.
PROGRAMS := nginx haproxy turnserver nft ip promtool ffmpeg spin
programs:
	@for program in $(PROGRAMS); do PATH=$$PATH:/usr/sbin command -v $$program >/dev/null || missing=1; done; \
	  echo '#include <srtp2/srtp.h>' | cc -E - >/dev/null 2>&1 || missing=1; \
	  [ -z "$$missing" ] || { apt-get update && apt-get install --yes --no-install-recommends \
	  nginx-light haproxy coturn nftables iproute2 prometheus ffmpeg spin gcc libc6-dev libsrtp2-dev; }

node-modules:
	$(MAKE) -C sdk/js node_modules

lint: $(GOLANGCI_LINT)
	go vet -tags faults,libsrtp,mutants ./...
	$(GOLANGCI_LINT) run --allow-parallel-runners
	go test -count 1 ./internal/style

lint-sdk: node-modules
	$(MAKE) -C sdk/js lint
	cd examples/meeting && ../../sdk/js/node_modules/.bin/biome lint --error-on-warnings *.js test
	cd internal/e2e/livekit/js && $(CURDIR)/sdk/js/node_modules/.bin/biome check --error-on-warnings .

check-generated: $(BUF)
	@rm -rf .tools/generated
	cd proto && ../$(BUF) generate --output ../.tools/generated
	@diff -r -q -x '*.proto' -x '*.yaml' .tools/generated proto || { echo 'Generated code is stale: run make generate.'; exit 1; }

check-mutants:
	go test -tags mutants -count 1 -run TestEveryMutantApplies ./internal/seeded ./internal/relay

cross:
	CGO_ENABLED=0 GOOS=darwin GOARCH=arm64 go build ./...

# No test that watches the clock then waits for a compiler.
compile-tests:
	go build -race ./...
	go build ./...
	go tool -n lantern >/dev/null
	go build -race -o /dev/null ./cmd/lantern

# The upgrade tests start this.
old-releases:
	.ci/build-release 614bbe3f

test-pure:
	.ci/spread '$(PURE)'

test-worker-seeds:
	.ci/spread ./internal/seeded -seeds $(TEST_SEEDS)

test-media-seeds:
	.ci/spread '$(SEEDED)' -seeds $(TEST_SEEDS)

# The Go tests that watch the clock, but need no browser or stock client.
test-timed:
	$(QUEUE) -skip :faults ./...

test-libsrtp: programs
	go test -tags libsrtp -run Libsrtp ./internal/media/index

# Spin checks the store's models, and that each fails without any one of its rules.
test-model: programs
	go test -count 1 -run TestModel ./internal/store/member -member.model '-DSTOPS=2 -DTERMS=3 -DCOMMITS=5 -DLINEAGES=3'

# These three take minutes each, and are not part of `make test`.
test-seeds:
	go test -count 1 -timeout 0 -run TestRandomSchedules ./internal/seeded -seeds $(SEEDS)

test-mutants:
	go test -tags mutants -count 1 -timeout 0 -v -run TestEachRuleIsNeeded ./internal/seeded ./internal/relay

fuzz:
	@set -e; git grep -o '^func Fuzz[A-Za-z0-9]*' -- '*_test.go' | while IFS=' :' read -r file _ name; do \
		go test -run '^$$' -fuzz "^$$name$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 1s ./$$(dirname $$file); \
	done

test-faults:
	$(QUEUE) ./audit ./internal/sim

# Unmodified WHIP and WHEP clients, and servers for recordings. Debian's ffmpeg is too old for WHIP, and it has no MediaMTX or SeaweedFS.
stock-clients: programs
	@[ -x .tools/stock/bin/mediamtx ] || micromamba create --yes --quiet --prefix $(CURDIR)/.tools/stock --channel conda-forge ffmpeg=9 mediamtx=1.17.1
	@[ -x .tools/seaweedfs/bin/weed ] || micromamba create --yes --quiet --prefix $(CURDIR)/.tools/seaweedfs --channel conda-forge seaweedfs=4.18
	@{ command -v "$${CHROMIUM:-chromium}" && gst-inspect-1.0 nicesrc && /usr/bin/python3 -c 'import gi; gi.require_version("GstWebRTC", "1.0")'; } >/dev/null 2>&1 || \
	  { apt-get update && apt-get install --yes --no-install-recommends chromium python3-gi gir1.2-gst-plugins-bad-1.0 \
	  $(addprefix gstreamer1.0-,tools nice plugins-base plugins-good plugins-bad); }

# One installer runs at a time.
browsers: stock-clients
	$(MAKE) -C sdk/js browsers

test-stock: stock-clients
	$(QUEUE) ./internal/e2e/stock ./internal/e2e/recording

# The figures of docs/streaming.md, in about 3 minutes.
bench-stock: stock-clients
	go test -tags faults -run '^$$' -bench . -benchtime 10x -v ./internal/e2e/stock

# The figures of docs/recording.md, in about 4 minutes.
bench-recording: stock-clients
	go test -tags faults -run '^$$' -bench . -benchtime 1x -v ./internal/e2e/recording

# LiveKit's own clients, unmodified.
LIVEKIT := internal/e2e/livekit
$(LIVEKIT)/js/node_modules examples/livekit-react/node_modules: %/node_modules: %/package-lock.json
	cd $* && npm ci && touch node_modules

livekit-clients: $(LIVEKIT)/js/node_modules examples/livekit-react/node_modules
	cd examples/livekit-react && npm run --silent build
	cd $(LIVEKIT)/js && npm run --silent build
	go -C $(LIVEKIT)/goclient build -o $(CURDIR)/.tools/livekit-goclient

test-livekit: browsers livekit-clients
	$(QUEUE) ./$(LIVEKIT)

# The figures of docs/livekit.md, in about half an hour. It needs livekit-server and redis-server.
bench-livekit: programs livekit-clients
	go test -tags faults -count 1 -timeout 0 -parallel $$((3 * $(JOBS))) -run Measure -v ./$(LIVEKIT) -rounds 3 | grep -v '^=== '

# An outside check of the promises, in about 13 minutes: see audit/README.md.
# SEED=N draws the same rooms and faults again. HOSTS=1 adds network namespaces and partitions.
audit: build
	go build -o bin/audit ./audit
	bin/audit $(if $(SEED),--seed $(SEED)) $(if $(HOSTS),--hosts)
	bin/audit --growth $(if $(SEED),--seed $(SEED)) $(if $(HOSTS),--hosts)

test-sdk:
	$(MAKE) -C sdk/js test

test-browser: node-modules browsers
	$(QUEUE) -skip src/ sdk/js

build-example: node-modules
	$(MAKE) -C examples/meeting build

test-example: build-example browsers
	$(QUEUE) examples/meeting

# A whole meeting of the example app, in two browsers. It takes two minutes, and is not part of `make test`.
test-example-meeting:
	$(MAKE) -C examples/meeting test FILES=test/meeting

# The benchmarks want 24 cores that do nothing else. The reports go to dist/bench/.
play = mkdir -p dist/bench; status=0; for scenario in $(1); do \
	bin/lantern sim $$scenario --report dist/bench/$$(basename $$scenario .yaml).json || status=1; \
	done; exit $$status

bench: bench-recovery bench-cost bench-features

# About 26 minutes.
bench-recovery: build
	@$(call play,scenarios/bench/recovery-*.yaml)

# Redraws the chart in journal/overload-figures.md, and prints its table. About 8 minutes.
bench-overload: build
	@mkdir -p dist/bench; for role in gateway worker store; do for share in 100 75 50 33 25; do \
		run=dist/bench/overload-$$role-$$share; \
		sed "s/to: 50%/to: $$share%/" scenarios/bench/overload-$$role.yaml > $$run.yaml; \
		bin/lantern sim $$run.yaml --report $$run.json; \
	done; done; go run ./internal/sim/overloadchart journal/overload.svg dist/bench/overload-*.yaml

# Half an hour without a fault, and so without a verdict.
bench-soak: build
	@$(call play,scenarios/bench/soak.yaml)

# Real browsers among 2,000 simulated people. About 8 minutes.
bench-browsers:
	$(MAKE) -C sdk/js measure-loaded

# About 4 minutes.
bench-cost: build
	go test -run '^$$' -bench BareLoop ./internal/udp
	@$(call play,scenarios/shape-*.yaml scenarios/crash-storm.yaml scenarios/bench/loops-*.yaml scenarios/all-hands.yaml)

# About 15 minutes, on Linux with 10 cores or more.
bench-galene: build
	GOBIN=$(CURDIR)/bin go install github.com/jech/galene@9e03b36ba93f05e88fcfd6c3ea5468c16bcbae32
	go -C internal/sim/galene build -o $(CURDIR)/bin/galene-load .
	while read -r shape; do for server in galene lantern galene lantern galene lantern; do \
		echo "$$shape, $$server: $$(internal/sim/galene/play $$server $$shape)"; done; done <internal/sim/galene/shapes

# About 4 minutes.
bench-relay: build
	go build -o bin/bare ./internal/relay/bare
	for servers in bare lantern bare lantern bare lantern; do echo $$servers; \
		bin/lantern sim --servers $(CURDIR)/bin/$$servers scenarios/bench/relay-cost.yaml | grep -E '^  (media|relay) '; \
	done

# About a minute.
bench-features:
	go test -run '^$$' -bench . -benchtime 5x -v ./cmd/lantern

generate: $(BUF)
	cd proto && ../$(BUF) generate
	go test ./internal/gateway/admin -run OpenAPI -update
	$(MAKE) -C sdk/js generate page BUF=$(CURDIR)/$(BUF)

# The manual, and all that it links to.
MANUAL := README.md CONTRIBUTING.md CHANGELOG.md LICENSE deploy docs scenarios journal proto/*/*.proto client audit/README.md $(shell git ls-files "internal/*README.md") sdk/js \
	examples token/token.go internal/e2e/stock/testdata/publish.py

# An archive for each platform, and the browser SDK as an npm package.
release:
	rm -rf dist
	mkdir dist
	$(MAKE) -C sdk/js pack TO=$(CURDIR)/dist
	set -e; for platform in $(PLATFORMS); do \
		name=lantern-$(VERSION)-$${platform%/*}-$${platform#*/}; \
		CGO_ENABLED=0 GOOS=$${platform%/*} GOARCH=$${platform#*/} \
			go build -trimpath -buildvcs=true -ldflags=-s -o dist/$$name/lantern ./cmd/lantern; \
		git archive HEAD $(wildcard $(MANUAL)) | tar -C dist/$$name -xf -; \
		CGO_ENABLED=0 GOOS=$${platform%/*} GOARCH=$${platform#*/} .ci/notices > dist/$$name/NOTICES.txt; \
		tar -C dist -czf dist/$$name.tar.gz $$name; \
		rm -r dist/$$name; \
	done
	cd dist && shasum -a 256 *.tar.gz *.tgz > SHA256SUMS

clean:
	rm -rf bin dist .tools

.tools/golangci-lint-%:
	GOBIN=$(CURDIR)/.tools go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$*
	mv .tools/golangci-lint $@

.tools/buf-%:
	GOBIN=$(CURDIR)/.tools go install github.com/bufbuild/buf/cmd/buf@$*
	mv .tools/buf $@
