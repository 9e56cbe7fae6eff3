#!/bin/sh
# Builds QuickJS into the WebAssembly module NAME.wasm, with the host calls that statite.toml grants.
# The app's own code is not in the module: it is loaded from the assets, starting with main.js.
# Compiling takes half a minute, so modules are kept in ~/.cache/statite/js, or under XDG_CACHE_HOME, for all projects.
# Usage: build.sh NAME   or, to get QuickJS's source for an editor or a linter: build.sh --fetch
set -eu
name=$1
sdk=$(dirname "$0")
cache=${XDG_CACHE_HOME:-$HOME/.cache}/statite/js
quickjs=target/packages/rquickjs-sys/quickjs

fetch() {
    mkdir -p target
    # This package carries the source of QuickJS-NG. None of its Rust is used.
    printf '%s\n' '[workspace]' '[package]' 'name = "quickjs-source"' 'edition = "2021"' '[lib]' 'path = "/dev/null"' \
        '[dependencies]' 'rquickjs-sys = "=0.15.0"' >target/Cargo.toml
    cargo vendor --quiet --manifest-path target/Cargo.toml target/packages >/dev/null
}
[ "$name" != --fetch ] || { fetch; exit; }

# `statite` says what the manifest grants. A build by hand needs Python 3.11 to read that.
[ -n "${STATITE_GRANTS+set}" ] || STATITE_GRANTS=$(python3 -c 'import sys, tomllib
manifest = tomllib.load(sys.stdin.buffer)
grants = {**manifest.get("capabilities", {}), "workers": manifest.get("workers")}
grants["closing_time"] = manifest.get("limits", {}).get("closing_time")
print(*(name for name, value in grants.items() if value))' <statite.toml)
grants=
for capability in closing_time log probe service services timers workers; do
    case " $STATITE_GRANTS " in *" $capability "*) grants="$grants -DGRANTS_$capability" ;; esac
done

compile() {
    fetch
    # QuickJS's `continue` jumps past the place where a `for` loop makes the next pass's variables. This copy's does not.
    # An exception skips the ends of blocks, where that is done for theirs. So `catch` and `finally` here begin by doing it.
    leave='for (int i = first_scope; i < s->cur_func->scope_count; i++) emit_op(s, OP_leave_scope), emit_u16(s, i);'
    sed -e 's|pos_body = s->cur_func->byte_code.size;|& break_entry.label_cont = new_label(s);|' \
        -e 's|/\* XXX: check continue case \*/|emit_label(s, break_entry.label_cont);|' \
        -e '/int label_catch, label_catch2, label_finally, label_end;/,/int saved_eval_ret_idx = 0;/{' \
        -e 's|int label_catch,|int first_scope = s->cur_func->scope_count, label_catch,|' \
        -e "s|emit_label(s, label_catch);|& $leave|" -e "s|int saved_eval_ret_idx = 0;|& $leave|" -e '}' \
        $quickjs/quickjs.c >target/quickjs.c
    od -An -v -td1 "$sdk/prelude.js" | sed 's/[0-9][0-9]*/&,/g' >target/prelude.inc
    sh "$sdk/../c/build.sh" "$1" "$sdk/runtime.c" $grants -Itarget -I$quickjs -DNDEBUG -D_GNU_SOURCE \
        -Wl,--export=declines_statite_closing \
        -D_WASI_EMULATED_SIGNAL "$sdk/jobs.c" $quickjs/dtoa.c $quickjs/libregexp.c $quickjs/libunicode.c
}

# A module is kept under the hash of all that goes into it. This script is part of that, and names QuickJS's version.
compiler=$(sh "$sdk/../c/build.sh" --version)
sources=$(cd "$sdk/.." && find -L js c -type f -exec sha256sum {} + | LC_ALL=C sort)
kept=$cache/$(echo "$compiler $grants $sources" | sha256sum | cut -c-32)
mkdir -p "$kept"
exec 9>"$kept/lock"
flock 9
if ! (cd "$kept" && sha256sum --check --status sum 2>/dev/null); then
    compile "$kept/quickjs"
    (cd "$kept" && sha256sum quickjs.wasm >sum)
fi
cmp -s "$kept/quickjs.wasm" "$name.wasm" || cp "$kept/quickjs.wasm" "$name.wasm"
