# `make test` is all that CI runs. Tools that it lacks are built into .tools/.

GOLANGCI_LINT := .tools/golangci-lint-v2.15.0
BUF           := .tools/buf-v1.75.0
PLATFORMS     := linux/amd64 linux/arm64 darwin/amd64 darwin/arm64
VERSION       ?= $(shell git describe --tags --always --dirty)
SEEDS         ?= 5000
FUZZTIME      ?= 30s

# How many things run at once: one for every 8 cores.
JOBS ?= $(shell echo $$(( ($$(nproc 2>/dev/null || sysctl -n hw.ncpu) + 7) / 8 )))

# How many seeds each seeded test plays in `make test`: 200 on 32 cores.
TEST_SEEDS ?= $(shell echo $$(( 50 * $(JOBS) )))

# The packages whose tests start clusters of real processes.
CLUSTER_TESTS = $(shell go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./... | awk '/ .*clustertest/ {print $$1}')

.PHONY: audit build programs old-releases check-mutants test test-libsrtp test-model test-seeds test-mutants fuzz lint lint-sdk check-generated cross compile-tests test-unit test-portable test-cluster test-faults test-sdk test-browser test-example bench bench-recovery bench-overload bench-soak bench-browsers bench-cost bench-features generate release clean

build:
	CGO_ENABLED=0 go build -trimpath -buildvcs=auto -o bin/lantern ./cmd/lantern

# Whatever installs, compiles or lints comes first, so that it cannot disturb what watches the clock.
# What that wrote is flushed too, or the store's own syncs would wait behind it.
test:
	$(MAKE) -j $(JOBS) programs lint lint-sdk check-generated check-mutants cross compile-tests old-releases
	sync
	$(MAKE) -j 1 test-libsrtp test-model test-unit test-portable test-sdk test-cluster test-faults test-browser

# The programs that tests run beside lantern, and their Debian packages.
PROGRAMS := nginx haproxy turnserver nft ip promtool ffmpeg spin
programs:
	@for program in $(PROGRAMS); do PATH=$$PATH:/usr/sbin command -v $$program >/dev/null || missing=1; done; \
	  [ -z "$$missing" ] || { apt-get update && \
	  apt-get install --yes --no-install-recommends nginx-light haproxy coturn nftables iproute2 prometheus ffmpeg spin; }

lint: $(GOLANGCI_LINT)
	go vet -tags faults,libsrtp,mutants ./...
	$(GOLANGCI_LINT) run --allow-parallel-runners

lint-sdk:
	$(MAKE) -C sdk/js lint

check-generated: $(BUF)
	@rm -rf .tools/generated
	cd proto && ../$(BUF) generate --output ../.tools/generated
	@diff -r -q -x '*.proto' -x '*.yaml' .tools/generated proto || { echo 'Generated code is stale: run make generate.'; exit 1; }

check-mutants:
	go test -tags mutants -count 1 -run TestEveryMutantApplies ./internal/worker

cross:
	CGO_ENABLED=0 GOOS=darwin GOARCH=arm64 go build ./...

compile-tests:
	go test -race -exec true ./... >/dev/null
	go tool -n lantern >/dev/null
	go build -race -o /dev/null ./cmd/lantern

# The upgrade tests start these.
old-releases:
	.ci/build-release 9036f28
	.ci/build-release 024a566

test-unit:
	go test -race -p $(JOBS) -timeout 20m $(filter-out $(CLUSTER_TESTS),$(shell go list ./...))
	go test ./internal/worker -seeds $(TEST_SEEDS)
	GOGC=800 go test -timeout 20m ./internal/media ./internal/media/bwe -seeds $(TEST_SEEDS)

test-portable:
	go test -race -tags portable ./internal/udp

test-libsrtp:
	@echo '#include <srtp2/srtp.h>' | cc -E - >/dev/null 2>&1 || \
	  { apt-get update && apt-get install --yes --no-install-recommends gcc libc6-dev libsrtp2-dev; }
	go test -tags libsrtp -run Libsrtp ./internal/media/index

# Spin checks the store's models, and that each fails without any one of its rules. It needs cc, which test-libsrtp installs.
test-model:
	go test -count 1 -run TestModel ./internal/store/member -member.model '-DSTOPS=2 -DTERMS=3 -DCOMMITS=5 -DHISTORIES=3'

# These three take minutes each, and are not part of `make test`.
test-seeds:
	go test -count 1 -timeout 0 -run TestRandomSchedules ./internal/worker -seeds $(SEEDS)

test-mutants:
	go test -tags mutants -count 1 -timeout 30m -v -run TestEachRuleIsNeeded ./internal/worker

fuzz:
	@set -e; git grep -o '^func Fuzz[A-Za-z0-9]*' -- '*_test.go' | while IFS=' :' read -r file _ name; do \
		go test -run '^$$' -fuzz "^$$name$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 1s ./$$(dirname $$file); \
	done

test-cluster:
	go test -race -p $(JOBS) -count 1 -timeout 20m $(CLUSTER_TESTS)

# Without the race detector, whose slowness would itself break the promises.
test-faults:
	go test -tags faults -count 1 ./audit
	go test -tags faults -count 1 -timeout 20m -run TestFaults ./internal/sim

# An outside check of the promises, in about 4 minutes: see audit/README.md.
# SEED=N draws the same rooms and faults again. HOSTS=1 adds network namespaces and partitions.
audit: build
	go build -o bin/audit ./audit
	bin/audit $(if $(SEED),--seed $(SEED)) $(if $(HOSTS),--hosts)

test-sdk:
	$(MAKE) -C sdk/js test

test-browser:
	$(MAKE) -C sdk/js test-browser

# The example app, in two browsers. It takes two minutes, and is not part of `make test`.
test-example:
	$(MAKE) -C examples/meeting test

# The benchmarks want 24 cores that do nothing else. The reports go to dist/bench/.
play = mkdir -p dist/bench; status=0; for scenario in $(1); do \
	bin/lantern sim $$scenario --report dist/bench/$$(basename $$scenario .yaml).json || status=1; \
	done; exit $$status

bench: bench-recovery bench-cost bench-features

# About 26 minutes.
bench-recovery: build
	@$(call play,scenarios/bench/recovery-*.yaml)

# Redraws the chart in docs/overload.md, and prints its table. About 8 minutes.
bench-overload: build
	@mkdir -p dist/bench; for role in gateway worker store; do for share in 100 75 50 33 25; do \
		run=dist/bench/overload-$$role-$$share; \
		sed "s/to: 50%/to: $$share%/" scenarios/bench/overload-$$role.yaml > $$run.yaml; \
		bin/lantern sim $$run.yaml --report $$run.json; \
	done; done; go run ./internal/sim/overloadchart docs/overload.svg dist/bench/overload-*.yaml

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

# About a minute.
bench-features:
	go test -run '^$$' -bench . -benchtime 5x -v ./cmd/lantern

generate: $(BUF)
	cd proto && ../$(BUF) generate
	$(MAKE) -C sdk/js generate page BUF=$(CURDIR)/$(BUF)

# The manual, and all that it links to.
MANUAL := README.md CONTRIBUTING.md CHANGELOG.md LICENSE deploy docs scenarios journal proto/*/*.proto client audit/README.md internal/sim/README.md sdk/js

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
