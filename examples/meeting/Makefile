.PHONY: build test

# The SDK is installed from its packed archive, as any other app would have it.
build: node_modules
	mkdir -p build
	$(MAKE) -C ../../sdk/js pack TO=$(CURDIR)/build
	npm install --no-save ./build/lanternwork-lantern-*.tgz
	npx esbuild page.js --bundle --format=esm --outfile=build/page.js
	go build -o build ../../cmd/lantern

node_modules: package-lock.json
	npm ci
	touch $@

# Needs Chromium, Firefox and ffmpeg, and takes about three minutes. FILES picks some of the test files.
test: build
	npx vitest run --reporter=verbose $(FILES)
