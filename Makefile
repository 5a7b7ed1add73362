# Every target first installs the Debian packages that it needs and the machine lacks.

# The major version of PostgreSQL: 15, 16, 17 or 18.
export PG ?= 15

# Debian's pg_config speaks for the newest version that is installed, and the workspace is built for 15.
ifneq ($(wildcard /usr/lib/postgresql/1[6-9]/bin/pg_config),)
export PGRX_PG_CONFIG_PATH ?= /usr/lib/postgresql/15/bin/pg_config
endif

export CARGO ?= cargo
TARGET = $(or $(CARGO_TARGET_DIR),target)
RELEASE = $(TARGET)/release
# The extension for another version than 15 is compiled apart, by scripts/build-extension.
PRODUCT = -p interlock $(if $(filter 15,$(PG)),-p interlock-extension)
# Release builds are optimized by a profile, which scripts/record-profile makes. A function that has
# changed since is compiled as if there were none. See journal/profile-guided-builds.md.
PROFILE_FLAGS = -Cprofile-use=.cargo/release.profdata -Cllvm-args=-no-pgo-warn-mismatch

.PHONY: build test check lints deny advisories test-programs release-programs test-debug test-lanes test-versions test-release record-formats audit demo package

## Leaves target/release/interlock, and the extension beside it, ready to run.
build:
	@scripts/install-packages build
	@scripts/install-postgres $(PG) >/dev/null
	@$(MAKE) --no-print-directory release-programs
	@echo $(PG) >$(RELEASE)/postgresql-default

## Format, lints and all tests, most of them with real groups. Everything is compiled first, and the
## runs then take turns: a member that gets no core for a second is taken for dead.
test:
	@scripts/install-packages build test
	@scripts/install-node-packages
	@scripts/install-nextest
	@[ $(PG) = 15 ] || scripts/install-pgbackrest "$$($$(scripts/install-postgres $(PG)) --bindir)"
	@$(MAKE) --no-print-directory --jobs=3 --keep-going lints test-programs release-programs
	@$(MAKE) --no-print-directory --jobs=1 --keep-going test-debug test-lanes test-versions test-release

## Format, lints, the unit tests and a few stories of real groups: under a minute once it is built.
check:
	@scripts/install-packages build
	@$(MAKE) --no-print-directory --jobs=2 lints test-programs NEXTEST_PROFILE=check
	@$(MAKE) --no-print-directory test-debug NEXTEST_PROFILE=check

# In a directory of its own, so that it waits for no other build.
lints:
	$(CARGO) fmt --all --check
	$(CARGO) clippy --quiet --workspace --all-targets --locked --target-dir $(TARGET)/clippy -- -D warnings
	scripts/build-extension $(PG) clippy

## Checks the licences and sources of the dependencies against deny.toml.
deny:
	scripts/cargo-deny check bans licenses sources

## Looks the dependencies up in RustSec's database. It needs the internet, so `test` leaves it out.
advisories:
	scripts/cargo-deny check advisories

test-programs:
	scripts/build-tests

release-programs: export RUSTC = $(CURDIR)/scripts/profiled-rustc
release-programs: export RUSTFLAGS += $(PROFILE_FLAGS)
release-programs:
	$(CARGO) build --release --locked $(PRODUCT)
	scripts/build-extension $(PG) release

test-debug:
	scripts/test

test-lanes:
	scripts/test-lanes

# Every version that is offered starts a group and sells.
test-versions:
	for version in $(filter-out $(PG),15 16 17 18); do PG=$$version scripts/test versions::choice || exit; done

# Link-time optimization can break what the extension does with PostgreSQL's symbols.
test-release: release-programs
	INTERLOCK_EXECUTABLE=$(abspath $(RELEASE))/interlock scripts/test transactions::outside_effects

## Records samples of today's encodings in formats/, after a change to one. See formats/README.md.
record-formats:
	INTERLOCK_RECORD_FORMATS=1 scripts/test format_tests

## Checks the promises again, with a recorder and a checker that share no code with the rest.
audit: build
	@scripts/install-packages audit
	scripts/with-postgres $(PG) tools/audit/run $(RELEASE)/interlock

## Sells seats through five members in the default mode, and kills the leader midway.
demo: build
	@$(RELEASE)/interlock bench demo --chart $(RELEASE)/demo.svg

## A Debian package with a systemd unit, in target/release.
package: build
	@scripts/install-packages package
	scripts/build-package $(RELEASE) $(PG)
