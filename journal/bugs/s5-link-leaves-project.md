Fixed. **S5: a link among an app's assets put the operator's files into its bundle.** The app then sent `cluster.key` to its client.

## How it showed
Found by the independent review of `171906a`.

`asset_link_leaves_project.py` links `manuals/page.txt` to `../../cluster.key`, and the client receives the key.

## Cause
Bundling read whatever a path led to. The same was true of `assets = "../keys"`, of absolute paths, of the module's path and of the manifest itself. A pipe
would have blocked it, and a link to `/dev/zero` would have filled memory.

## Fix
Every file is read through `membrane/src/bundle/project.rs`, which resolves links and `..` first. The manifest, the module and the assets' directory must be inside the
project. A link among the assets must lead to a file among them. Only ordinary files are read, and reading stops at a bundle's limit.

A hard link is the file itself, and cannot be told from one that a build tool made, so it is read. A project's `build` command runs as the operator, and only with `--build` or `dev`.

## Cost
A module that is built outside its project's directory must be copied into it.

## Tests
`membrane/tests/projects.rs`: eleven ways out of a project, three special files, and a link that is followed. The script now prints that the app is refused.

## Attacks
The first script was run on a release build, and the app was refused. Nothing else was tried.
