version: v2
inputs:
  - directory: ../../proto
    paths: [../../proto/signalpb]
plugins:
  - local: node_modules/.bin/protoc-gen-es
    out: src/gen
    opt: [target=ts, import_extension=js]
