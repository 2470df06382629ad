"""What nodes store and send must not change its layout under the same version numbers."""

import hashlib
import re
from pathlib import Path

CRATES = Path(__file__).parents[2] / "crates"

VERSIONS = {
    "node/src/folder.rs": r'const FORMAT: &str = "(\d+)"',
    "net/src/tls.rs": r"const VERSION: u16 = (\d+)",
    "client/src/files.rs": r'const CHARTER_VERSION: &str = "(\d+)"',
    "client/src/analyst/exhibit.rs": r"ledgerline exhibit (\d+)",
}

# The versions of folders, links, charters and exhibits, and the digest of the types that they last stood for.
LAYOUTS = {
    (4, 4, 3, 2): "6573316e6a826275",
    (5, 5, 4, 3): "0d1234a9899f8626",
}

ENCODED = re.compile(r"#\[derive\([^)]*\bBorshSerialize\b.*?\b((?:struct|enum) [^{;]*(?:;|\{(?:[^{}]|\{[^{}]*\})*\}))", re.S)


def encoded_types(source):
    """The definitions of the types that derive their encoding, less all that plainly has no bearing on it."""
    bare = re.sub(r'#\[error\(.*?\)\]\n|//[^\n]*|\bpub\b(\(\w+\))?', "", source, flags=re.S)
    return [re.sub(r"\s|,(?=\s*[})])", "", found) for found in ENCODED.findall(bare)]


def digest(crates):
    sources = (path for path in crates.glob("*/src/**/*.rs") if path.relative_to(crates).parts[0] != "lab")
    types = sorted(found for path in sources for found in encoded_types(path.read_text()))
    assert len(types) > 200
    return hashlib.sha256("\n".join(types).encode()).hexdigest()[:16]


def test_a_new_layout_has_a_new_version():
    versions = tuple(int(re.search(pattern, (CRATES / path).read_text())[1]) for path, pattern in VERSIONS.items())
    advice = "raise the version of each format that has changed, and add a line to LAYOUTS; if no byte has, replace the digest"
    assert LAYOUTS.get(versions) == digest(CRATES), advice


def test_a_change_of_layout_is_noticed_and_a_comment_is_not():
    source = "#[derive(BorshSerialize)]\npub enum Load {\n    /// Old.\n    Some { from: u64 },\n    None,\n}\n"
    assert encoded_types(source) == ["enumLoad{Some{from:u64},None}"]
    assert encoded_types(source.replace("Old.", "New {.")) == encoded_types(source)
    assert encoded_types(source.replace("u64", "Vec<u64>")) != encoded_types(source)
