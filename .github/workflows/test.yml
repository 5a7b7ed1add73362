name: test

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: true

jobs:
  test:
    # Most tests start a group of real servers, so the suite wants many cores and a large disk.
    # Name such a runner in the repository's variable TEST_RUNNER.
    runs-on: ${{ vars.TEST_RUNNER || 'ubuntu-latest' }}
    timeout-minutes: 360
    container:
      image: rust:1.95-bookworm
      # Killed servers leave orphans to reap. Groups keep their data and their extension in /dev/shm.
      options: --init --tmpfs /dev/shm:rw,exec,size=50%
    steps:
      - uses: actions/checkout@v4
      - run: make test

  dependencies:
    runs-on: ubuntu-latest
    container: rust:1.95-bookworm
    steps:
      - uses: actions/checkout@v4
      - run: make deny advisories
