# The image has only the static binary. docs/kubernetes.md says how to run it.
FROM golang:1.26 AS build
WORKDIR /source
COPY . .
ARG VERSION=v0.0.0-dev
RUN CGO_ENABLED=0 go build -trimpath -buildvcs=false -ldflags "-s -X bunting.example/wqkv/internal/tools/cli.releaseVersion=$VERSION" -o /wqkv ./cmd/wqkv

FROM scratch
COPY --from=build /wqkv /wqkv
USER 65532:65532
EXPOSE 7400
ENTRYPOINT ["/wqkv"]
