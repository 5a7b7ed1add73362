# Every target first installs the Debian packages that it needs and the machine lacks.

# The major version of PostgreSQL: 15, 16, 17 or 18. With PG=18-assert it is built with assertions.
PG ?= 15
MAJOR = $(PG:-assert=)

# Debian's pg_config speaks for the newest version that is installed, and the workspace is built for 15.
ifneq ($(wildcard /usr/lib/postgresql/1[6-9]/bin/pg_config),)
export PGRX_PG_CONFIG_PATH ?= /usr/lib/postgresql/15/bin/pg_config
endif

export CARGO ?= cargo
RELEASE = $(or $(CARGO_TARGET_DIR),target)/release
# A test of a group spends about a third of its time waiting.
TEST_THREADS ?= $(shell expr $$(nproc) + 1)
# `make test TUNING=off` turns the extension's optional optimizations off in every group.
ifdef TUNING
export INTERLOCK_TUNING = $(TUNING)
endif

.PHONY: build check test record-formats lints deny audit demo package

## Leaves target/release/interlock, and the extension beside it, ready to run.
build:
	@scripts/install-packages build
	@scripts/install-postgres $(PG) >/dev/null
	$(CARGO) build --release --locked -p interlock $(if $(filter 15,$(PG)),-p interlock-extension)
	scripts/build-extension $(PG) release
	@echo $(MAJOR) >$(RELEASE)/postgresql-default

## Format, lints, the unit tests and the documents' tests. It starts no group, so it takes seconds.
check: lints
	$(CARGO) test --workspace --tests --locked --quiet -- tests:: documents::layers documents::links documents::refusals

## Format, lints and all tests, including those against real groups. Each step names the whole
## workspace, because another choice of packages means other features, and compiling it all again.
test: lints
	@scripts/install-packages test
	@scripts/install-node-postgres
	@[ $(PG) = 15 ] || scripts/install-pgbackrest "$$($$(scripts/install-postgres $(PG)) --bindir)"
	$(CARGO) build --workspace --lib --bins --tests --locked
	scripts/build-extension $(PG) debug
	scripts/build-next-release
	INTERLOCK_BUILT=1 RUST_TEST_THREADS=$(TEST_THREADS) scripts/with-postgres $(PG) \
		$(CARGO) test --workspace --locked --no-fail-fast

# The whole workspace includes the extension for PostgreSQL 15, whatever PG says.
lints:
	@scripts/install-packages build
	@scripts/install-postgres 15 >/dev/null
	$(CARGO) fmt --all --check
	$(CARGO) clippy --workspace --all-targets --locked -- -D warnings
	scripts/build-extension $(PG) clippy

## Records the samples in formats/ anew. CONTRIBUTING.md says when that is allowed.
record-formats:
	$(CARGO) build --workspace --lib --bins --tests --locked
	INTERLOCK_BUILT=1 INTERLOCK_RECORD_FORMATS=1 $(CARGO) test --workspace --tests --locked --quiet -- format_tests

## Checks the licence and the source of every dependency against deny.toml.
deny:
	@scripts/install-cargo-deny
	target/tools/bin/cargo-deny --locked check licenses sources

## Checks the promises again, with a recorder and a checker that share no code with the rest.
audit: build
	@scripts/install-packages audit
	scripts/with-postgres $(PG) tools/audit/run $(RELEASE)/interlock

## Sells seats through five members, and kills the leader midway.
demo: build
	@$(RELEASE)/interlock bench demo --chart $(RELEASE)/demo.svg

## Debian packages of the executable, with a systemd unit, and of the extension, in target/release.
package: build
	@scripts/install-packages package
	scripts/build-package $(RELEASE) $(PG)
