# From the repository's root: docker build -f deploy/Dockerfile -t lantern .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
ARG TARGETARCH
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -ldflags=-s -o /lantern ./cmd/lantern

# Recorders need ffmpeg and fonts, so they have an image of their own: add --target recorder.
FROM debian:12-slim AS recorder
RUN apt-get update && apt-get install --yes --no-install-recommends ca-certificates ffmpeg fonts-noto-core fonts-noto-cjk && rm -rf /var/lib/apt/lists/*
COPY --from=build /lantern /usr/local/bin/lantern
USER 65532:65532
ENTRYPOINT ["/usr/local/bin/lantern"]

FROM scratch
# For webhooks.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /lantern /usr/local/bin/lantern
USER 65532:65532
# With no shell in between, SIGTERM reaches the process, and a worker drains.
# `docker stop` kills after 10 s unless it is given --timeout.
ENTRYPOINT ["/usr/local/bin/lantern"]
