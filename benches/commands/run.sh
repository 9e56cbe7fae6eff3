#!/bin/sh
# The cost of a turn of a command, beside that of a reactor which does the same. See journal/commands.md.
# Run `cargo xtask apps sqlite-shell` first. Arguments are passed to cargo, such as --release.
set -eu
here=$(cd "$(dirname "$0")" && pwd)
root=$here/../..
sqlite=$root/apps/sqlite-shell/target
mkdir -p "$root/target/commands" && cd "$root/target/commands"

build() {
    name=$1
    sh "$root/sdk/c/build.sh" "$@"
    printf 'name = "%s"\nmodule = "%s.wasm"\n[capabilities]\noutput = true\nrandom = true\nwall_clock = true\n' \
        "$name" "$name" >"$name.toml"
}
build reactor "$here/echo.c"
build command "$here/echo.c" -DCOMMAND -mexec-model=command
build library "$here/sql.c" "$sqlite/sqlite3.c" -I"$sqlite" -DSQLITE_THREADSAFE=0 -DSQLITE_OMIT_LOAD_EXTENSION
ln -sfn "$root/apps/sqlite-shell" shell

measure="cargo run --quiet $* --manifest-path $root/Cargo.toml --example turn_cost --"
echo "Echo"
$measure hello hello reactor.toml command.toml
echo "Echo of 60 kB"
$measure hello "$(printf '%060000d' 0)" reactor.toml command.toml
echo "One row inserted"
$measure "create table t(n integer primary key, note);" "insert into t(note) values ('bolt') returning n;" library.toml shell
echo "1,000 rows summed"
$measure "create table t as with s(n) as (values (1) union all select n + 1 from s limit 1000) select n from s;" \
    "select sum(n * n) from t;" library.toml shell
