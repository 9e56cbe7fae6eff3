//! The signature's line in a cluster file. It covers all that follows it. Settings of one machine go above it.

use data_encoding::BASE64URL_NOPAD as BASE64;

const KEY: &str = "signature";
const VERSION: &str = " # of version ";
const EXPLANATION: &str =
    "# Change what follows with `statite cluster apply`. `bind` and `site_binds` go above.";

/// The text below the line, and the signature on it. The signature has not been verified.
pub(crate) struct SignedPart {
    pub text: String,
    pub signature: Vec<u8>,
    /// The version that was signed, whatever the text has been edited to since. Earlier builds did not write it.
    pub version: Option<u64>,
}

/// Returns the file without its signature line, and the part that claims to be signed.
pub(crate) fn split(text: &str) -> (String, Option<SignedPart>) {
    let is_signature = |line: &str| line.strip_prefix(KEY).is_some_and(|it| it.trim_start().starts_with('='));
    let start = text.split_inclusive('\n').take_while(|line| !is_signature(line)).map(str::len).sum();
    let Some((line, below)) = text[start..].split_once('\n') else { return (text.into(), None) };
    let signature = line.split('"').nth(1).and_then(|it| BASE64.decode(it.as_bytes()).ok());
    let version = line.split_once(VERSION).and_then(|(_, it)| it.trim().parse().ok());
    // What was signed has one line end after its last line, whatever an editor has left there.
    let signed = format!("{}\n", below.trim_end());
    // The empty line keeps the line numbers in errors right.
    (
        format!("{}\n{below}", &text[..start]),
        signature.map(|signature| SignedPart { text: signed, signature, version }),
    )
}

/// The line, with a comment above it.
pub(crate) fn format(signature: &[u8], version: u64) -> String {
    format!("{EXPLANATION}\n{KEY} = \"{}\"{VERSION}{version}\n", BASE64.encode(signature))
}
