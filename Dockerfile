FROM golang:1.26-trixie AS build
WORKDIR /src
COPY . .
RUN --mount=type=cache,target=/go/pkg/mod --mount=type=cache,target=/root/.cache \
    go build -trimpath -o bin/seam ./cmd/seam

FROM debian:trixie-slim
RUN install -d -o 7400 -g 7400 -m 0700 /var/lib/seam
COPY --from=build /src/bin/seam /usr/local/bin/seam
USER 7400:7400
EXPOSE 7400 7401
ENTRYPOINT ["seam"]
