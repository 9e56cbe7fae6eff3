Fixed. **O1805: `cluster apply` and `keys renew` succeeded, and left the files behind symbolic links unchanged.**

- **Cause.** `replace_file` renamed its draft over the link. Every command that rewrites a cluster file, a key or a credential calls it. The commands that write reports open the file, and so follow links.
- **Also lost.** The file's mode, and its owner. A credential that root renewed could no longer be read by the service that it was for.
- **Fix.** The draft is made beside the real file, which need not exist yet, and gets its owner, group and mode. A secret still loses the permissions of the group and of others, as it does when it is read.
- **Left alone.** A second hard link keeps the old contents, and a file that is a mount point cannot be replaced, which is an error. Writing in place would mend both, and a crash could then leave half a credential.

`audit/cases/run O1805`, and `crates/cluster/tests/replace.rs`.
