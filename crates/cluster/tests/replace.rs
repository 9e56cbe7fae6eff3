//! O1805: rewriting a file changes its contents, and nothing else.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};

use statite_cluster::replace_file;

#[test]
fn links_stay_and_the_file_behind_them_is_written_whether_or_not_it_exists() {
    let directory = tempfile::tempdir().unwrap();
    let [link, middle, real] = ["link", "kept/middle", "kept/real"].map(|it| directory.path().join(it));
    fs::create_dir(directory.path().join("kept")).unwrap();
    symlink("kept/middle", &link).unwrap();
    symlink("real", &middle).unwrap();
    for contents in ["first", "second"] {
        replace_file(&link, contents.as_bytes(), 0o644).unwrap();
        assert_eq!(fs::read_to_string(&real).unwrap(), contents);
        assert!(link.is_symlink() && middle.is_symlink());
    }
}

#[test]
fn a_loop_of_links_is_an_error() {
    let directory = tempfile::tempdir().unwrap();
    let link = directory.path().join("link");
    symlink("link", &link).unwrap();
    assert!(replace_file(&link, b"text", 0o644).is_err() && link.is_symlink());
}

#[test]
fn a_file_keeps_its_owner_and_its_mode_but_a_secret_becomes_private() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("file");
    fs::write(&path, "").unwrap();
    // As root renews a service's credential. Nobody else can set that up.
    let _ = chown(&path, Some(1234), Some(5678));
    let before = fs::metadata(&path).unwrap();
    for (old, new, kept) in [(0o664, 0o644, 0o664), (0o600, 0o644, 0o600), (0o444, 0o600, 0o400)] {
        fs::set_permissions(&path, Permissions::from_mode(old)).unwrap();
        replace_file(&path, b"text", new).unwrap();
        let after = fs::metadata(&path).unwrap();
        assert_eq!((after.mode() & 0o777, after.uid(), after.gid()), (kept, before.uid(), before.gid()));
    }
}
