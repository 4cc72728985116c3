BUF ?= buf
PAGE := ../../internal/web/page
OLD_FIREFOX ?= $(abspath ../../.tools/firefox-140)/bin/firefox

.PHONY: lint test test-browser browsers page generate measure measure-loaded pack

node_modules: package-lock.json
	npm ci
	touch $@

# Also fails if the committed page is not what its source builds.
lint: node_modules
	npm run --silent lint
	built=$$(mktemp -d) && node build.js page "$$built" && diff -rq "$$built" $(PAGE); \
	  status=$$?; rm -r "$$built"; [ $$status = 0 ] || { echo "run: make -C sdk/js page"; exit 1; }

test: node_modules
	npm test

test-browser: node_modules browsers
	npx vitest run --reporter=verbose test/

# Prints the figures of docs/browsers.md, in about twenty minutes. ONLY picks measurements by name.
measure: node_modules browsers
	npx vitest run --config test/measure.config.js --exclude test/loaded.measure.ts --testNamePattern "$(ONLY)"

measure-loaded: node_modules browsers
	npx vitest run --config test/measure.config.js test/loaded.measure.ts --testNamePattern "$(ONLY)"

browsers:
	@{ command -v "$${CHROMIUM:-chromium}" && command -v "$${FIREFOX:-firefox-esr}" && command -v turnserver; } >/dev/null || \
	  { apt-get update && apt-get install --yes --no-install-recommends chromium firefox-esr coturn; }
	@[ -x "$(OLD_FIREFOX)" ] || if command -v micromamba >/dev/null; \
	  then micromamba create --yes --quiet --prefix "$(OLD_FIREFOX:/bin/firefox=)" --channel conda-forge firefox=140; \
	  else echo "The test of Firefox 140 will be skipped: install micromamba, or set OLD_FIREFOX."; fi

page: node_modules
	npm run --silent page

generate: node_modules
	$(BUF) generate

pack: node_modules
	npm pack --silent --pack-destination "$(or $(TO),.)"
