#!/bin/sh
# SQLite is compiled exactly as published, with two of its own documented options.
set -eu
sqlite=target/packages/libsqlite3-sys/sqlite3
[ -d $sqlite ] || cargo vendor --quiet --locked --manifest-path sqlite/Cargo.toml target/packages >/dev/null
sh ../../sdk/c/build.sh logbook logbook.c $sqlite/sqlite3.c -I$sqlite \
    -DSQLITE_THREADSAFE=0 -DSQLITE_OMIT_LOAD_EXTENSION
