# docker build --tag tidemark:0.1 .
# "Containers" in docs/operating.md says how to run the image, and what has been tested.
FROM rust:1.95-bookworm AS build
RUN apt-get update && apt-get install --yes --no-install-recommends g++ libclang-dev
WORKDIR /source
COPY . .
RUN --mount=type=cache,target=/source/target \
    --mount=type=cache,target=/usr/local/cargo/registry \
    cargo install --locked --profile dist --path crates/cli --root /usr/local

FROM debian:bookworm-slim
# The health checks use curl, so that the HTTP port can stay on loopback.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates curl etcd-client libstdc++6 \
    && rm -rf /var/lib/apt/lists/* \
    && groupadd --gid 10001 tidemark \
    && useradd --uid 10001 --gid 10001 --shell /usr/sbin/nologin tidemark \
    && install --directory --owner 10001 --group 10001 --mode 0700 /var/lib/tidemark /var/lib/tidemark-machine
COPY --from=build /usr/local/bin/tidemark /usr/local/bin/tidemark
USER 10001:10001
# The second volume has what the node remembers of its cluster if the first is replaced or rolled back.
VOLUME /var/lib/tidemark /var/lib/tidemark-machine
ENV TIDEMARK_DATA_DIR=/var/lib/tidemark/data
ENV XDG_STATE_HOME=/var/lib/tidemark-machine
EXPOSE 2379 2380
ENTRYPOINT ["tidemark"]
CMD ["serve"]
