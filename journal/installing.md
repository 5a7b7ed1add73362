# Installing with Cargo

`cargo install` copies executables and nothing else, so it gave an `interlock` without its extension, which could found no group. The options were weighed by reading.

| Option | Against |
|---|---|
| An artifact dependency on the library | It needs a nightly Cargo. |
| A build script that writes the library beside the executable | It does not know where that goes, and `cargo uninstall` would leave it. |
| Always build the library into the executable | Every build in a checkout would compile the extension twice. |
| A feature that does so | Whoever forgets it waits for a whole build, and gets a broken product. |
| **Build it in unless `.cargo/config.toml` says no** | `cargo install --path` reads that file, and needs `INTERLOCK_EMBED_EXTENSION=yes`. |

`cargo install --git` does not read the repository's configuration. A member already copies the library into its data directory at each start, so it needs no other file.

## What was run

`cargo install --git` from a local URL took 24 minutes of processor time, and its executable passed `interlock bench demo` outside the checkout. It is too slow for the suite, so no test repeats it.
A package of a debug build passed the demo with `--any-speed`, unpacked over `/usr`. Its scripts and its unit were not run. Neither were the container image and the Compose file, for lack of an engine.
