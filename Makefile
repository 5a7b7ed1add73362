# Every target first installs the Debian packages that it needs and the machine lacks.

CARGO ?= cargo
RELEASE = $(or $(CARGO_TARGET_DIR),target)/release
# A test of a group spends about a third of its time waiting.
TEST_THREADS ?= $(shell expr $$(nproc) + 1)

.PHONY: build test audit demo package

## Leaves target/release/interlock, and the extension beside it, ready to run.
build:
	@scripts/install-packages build
	$(CARGO) build --release --locked -p interlock -p interlock-extension

## Format, lints and all tests, with real groups, and a few on the release build. Each step names the whole
## workspace, because another choice of packages means other features, and compiling it all again.
test:
	@scripts/install-packages build test
	@scripts/install-node-postgres
	$(CARGO) fmt --all --check
	$(CARGO) clippy --workspace --all-targets --locked -- -D warnings
	$(CARGO) build --workspace --lib --bins --tests --locked
	$(CARGO) build --release --locked -p interlock -p interlock-extension
	INTERLOCK_BUILT=1 INTERLOCK_EXECUTABLE=$(abspath $(RELEASE))/interlock \
		$(CARGO) test --workspace --locked --test groups -- transactions::outside_effects
	INTERLOCK_BUILT=1 RUST_TEST_THREADS=$(TEST_THREADS) scripts/failures-last \
		$(CARGO) test --workspace --locked --no-fail-fast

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
