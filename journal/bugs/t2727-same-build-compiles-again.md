Fixed. **T2727: a host compiles its apps again if its program's file is new, although the bytes are the same.** After a power cut the JavaScript template reopened in 5.5 to 9.5 s on three cores, against 1.2 s with the kept code. The limit is 5.

- **Trigger.** A restart after a reinstallation or a `chmod`, or from an image that is unpacked at each boot.
- **Cause.** `Verdicts::code_key` in `crates/membrane/src/load/verdicts.rs` names the build by its length and `ctime`.
- **Fix.** `load/build.rs` names the build by the linker's build id, or by a hash of the file if it has none. The records of admitted and refused modules, which went by the modification time, use the same name.
- **Cost.** Each host compiles once more after this upgrade, as after any. Hashing always was rejected, since a build with debugging data has 314 MB to read at each start.
- **Tests.** `programs_have_one_name_only_if_they_are_the_same`, and the case.

Found by a model, on real processes at `58693543`.

    audit/cases/run T2727
