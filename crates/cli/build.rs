fn main() {
    // Code can be mapped in huge pages only if its addresses and its offsets in the file are aligned alike.
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000");
    println!("cargo::rerun-if-changed=build.rs");
}
