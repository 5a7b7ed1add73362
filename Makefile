# Every target first installs the Debian packages that it needs and the machine lacks.

# The major version of PostgreSQL. Only 15 is supported, and `check-port` alone takes another.
PG ?= 15
ifneq ($(PG),15)
ifneq ($(MAKECMDGOALS),check-port)
$(error PostgreSQL $(PG) is not supported yet; `make check-port PG=$(PG)` lists what does not compile)
endif
endif

CARGO ?= cargo
TARGET = $(or $(CARGO_TARGET_DIR),target)
RELEASE = $(TARGET)/release

.PHONY: build test check check-port lints test-debug test-release record-formats audit demo package

## Leaves target/release/interlock, and the extension beside it, ready to run.
build:
	@scripts/install-packages build
	$(CARGO) build --release --locked -p interlock -p interlock-extension

## Format, lints and all tests, most of them with real groups. The three parts run side by side.
test:
	@scripts/install-packages build test
	@scripts/install-node-packages
	@scripts/install-nextest
	@$(MAKE) --no-print-directory --jobs=3 --keep-going lints test-release test-debug

## Format, lints, the unit tests and a few stories of real groups: under a minute once it is built.
check:
	@scripts/install-packages build
	@$(MAKE) --no-print-directory --jobs=2 lints test-debug NEXTEST_PROFILE=check

## Lists what keeps the extension from compiling for PostgreSQL 16, 17 or 18, as in `make check-port PG=18`.
check-port:
	@scripts/install-packages build
	pg_config=$$(scripts/install-postgres $(PG)) && PGRX_PG_CONFIG_PATH=$$pg_config $(CARGO) check --locked \
		-p interlock-extension --no-default-features --features pg$(PG) --target-dir $(TARGET)/pg$(PG) --message-format short

# In a directory of its own, so that it waits for no other build.
lints:
	$(CARGO) fmt --all --check
	$(CARGO) clippy --quiet --workspace --all-targets --locked --target-dir $(TARGET)/clippy -- -D warnings

test-debug:
	scripts/test

# Link-time optimization can break what the extension does with PostgreSQL's symbols.
test-release:
	$(CARGO) build --quiet --release --locked -p interlock -p interlock-extension
	INTERLOCK_EXECUTABLE=$(abspath $(RELEASE))/interlock scripts/test transactions::outside_effects

## Records samples of today's encodings in formats/, after a change to one. See docs/upgrading.md.
record-formats:
	INTERLOCK_RECORD_FORMATS=1 scripts/test format_tests

## Checks the promises again, with a recorder and a checker that share no code with the rest.
audit: build
	@scripts/install-packages audit
	tools/audit/run $(RELEASE)/interlock

## Sells seats through five members, and kills the leader midway.
demo: build
	@$(RELEASE)/interlock bench demo --chart $(RELEASE)/demo.svg

## A Debian package with a systemd unit, in target/release.
package: build
	@scripts/install-packages package
	scripts/build-package $(RELEASE)
