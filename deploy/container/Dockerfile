# One member, with its PostgreSQL. Build it from the repository's root:
#
#     docker build --file deploy/container/Dockerfile --tag interlock .
#
# Add `--build-arg PG=18` for another major version of PostgreSQL.

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
ARG PG=15
RUN make package PG=$PG

FROM debian:bookworm-slim
COPY --from=build /source/target/release/interlock*.deb /tmp/
# The member makes its own database, so Debian's package must not create one.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends postgresql-common \
    && echo 'create_main_cluster = false' >>/etc/postgresql-common/createcluster.conf \
    && apt-get install --yes --no-install-recommends curl /tmp/interlock*.deb \
    && rm -rf /tmp/*.deb /var/lib/apt/lists/* \
    && install -d -o interlock -g interlock -m 0700 /var/lib/interlock-invitations
COPY deploy/container/entrypoint /usr/local/bin/interlock-entrypoint

USER interlock
ENV INTERLOCK_CONFIG=/var/lib/interlock/settings/interlock.toml
VOLUME /var/lib/interlock
EXPOSE 5432 7432 8432
HEALTHCHECK --interval=2s --start-period=2m CMD ["curl", "--fail", "--silent", "http://127.0.0.1:8432/ready"]
ENTRYPOINT ["interlock-entrypoint"]
