name: test

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: ${{ github.event_name == 'pull_request' }}

jobs:
  make:
    strategy:
      fail-fast: false
      matrix:
        # The oldest and the newest PostgreSQL.
        target: [test PG=15, test PG=18, deny]
    runs-on: ubuntu-latest
    # The Makefile installs what it needs from Debian 12. The tests leave orphans for an init to reap.
    container:
      image: rust:1.95-bookworm
      options: --init --shm-size=2g
    timeout-minutes: 150
    steps:
      - uses: actions/checkout@v4
      - run: make ${{ matrix.target }}
