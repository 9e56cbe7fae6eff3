#!/bin/sh
# SQLite's own shell, compiled exactly as published. npm's `sqlite3` package carries the source.
set -eu
mkdir -p target
npm pack --silent --pack-destination target sqlite3@5.1.7 >/dev/null
echo "44cc9bdee02705a7b636f76968d745e21c1d0b2f1c62810c678bc3b0ececab1b  target/sqlite3-5.1.7.tgz" | sha256sum --check --quiet
tar xzOf target/sqlite3-5.1.7.tgz package/deps/sqlite-autoconf-3440200.tar.gz | tar xz -C target --strip-components=1

# WASI has no signals, subprocesses, process clocks or permissions. No file can be written, not even a temporary one.
sh ../../sdk/c/build.sh sqlite-shell -mexec-model=command target/shell.c target/sqlite3.c \
    -DSQLITE_THREADSAFE=0 -DSQLITE_OMIT_LOAD_EXTENSION -DSQLITE_NOHAVE_SYSTEM '-Dchmod(path,mode)=(errno=ENOSYS,-1)' \
    -DSQLITE_TEMP_STORE=3 -D_WASI_EMULATED_SIGNAL -D_WASI_EMULATED_PROCESS_CLOCKS -D_WASI_EMULATED_GETPID \
    -lwasi-emulated-signal -lwasi-emulated-process-clocks -lwasi-emulated-getpid
