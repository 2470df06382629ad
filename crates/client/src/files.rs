//! The small files that clients and nodes both keep: charters, keys and the like.

use std::ffi::OsStr;
use std::io::ErrorKind::{AlreadyExists, NotFound};
use std::path::Path;
use std::{fs, io};

use borsh::BorshDeserialize;
use ledgerline_disk::Dir;
pub use ledgerline_disk::FileError;
use ledgerline_ledger::{Network, Rules};
use ledgerline_net::Peer;
use ledgerline_sharing::Seed;

/// Decodes a file.
pub fn read<T: BorshDeserialize>(path: &Path) -> Result<T, FileError> {
    read_as(path, |bytes| borsh::from_slice(&bytes))
}

/// Reads a file that the user has named.
pub fn read_as<T>(path: &Path, parse: impl FnOnce(Vec<u8>) -> io::Result<T>) -> Result<T, FileError> {
    let bytes = fs::read(path).map_err(|error| reworded(error, NotFound, "there is no such file"));
    bytes.and_then(parse).map_err(FileError::at(path))
}

/// Puts an error of one kind in words that its user can act on.
pub(crate) fn reworded(error: io::Error, kind: io::ErrorKind, words: &str) -> io::Error {
    if error.kind() == kind { io::Error::new(kind, words) } else { error }
}

/// A charter's file begins with these words, its format's version, and a line break.
const CHARTER: &str = "ledgerline charter ";
/// The founding rules follow, and then the charter.
const CHARTER_VERSION: &str = "5";
/// That of a network founded under rules 1, in which only the charter follows.
const FIRST_CHARTER_VERSION: &str = "4";

/// Reads and checks a charter.
pub fn read_charter(path: &Path) -> Result<Network, FileError> {
    let parse = |bytes: Vec<u8>| {
        let mut parts = bytes.strip_prefix(CHARTER.as_bytes()).unwrap_or_default().splitn(2, |&byte| byte == b'\n');
        let (version, body) = parts.next().zip(parts.next()).ok_or_else(|| io::Error::other("it is not a charter"))?;
        let (rules, charter) = if version == FIRST_CHARTER_VERSION.as_bytes() {
            (Rules::FIRST, borsh::from_slice(body)?)
        } else {
            check_version(&String::from_utf8_lossy(version), CHARTER_VERSION)?;
            borsh::from_slice(body)?
        };
        if rules > Rules::current() {
            return Err(io::Error::other(format!(
                "its network has rules {rules}; install a later release of ledgerline"
            )));
        }
        Network::founded_under(charter, rules).map_err(io::Error::other)
    };
    read_as(path, parse)
}

/// Writes a charter, in a new file.
pub fn create_charter(path: &Path, network: &Network) -> Result<(), FileError> {
    let (version, body) = match network.founding_rules() {
        Rules::FIRST => (FIRST_CHARTER_VERSION, ledgerline_messages::wire::encode(network.charter())),
        rules => (CHARTER_VERSION, ledgerline_messages::wire::encode(&(rules, network.charter()))),
    };
    create(path, &[format!("{CHARTER}{version}\n").as_bytes(), &body].concat())
}

/// Refuses a format that this program does not read.
pub fn check_version(found: &str, ours: &str) -> io::Result<()> {
    let advice = "use the release of ledgerline that wrote it";
    let mismatch =
        || io::Error::other(format!("it is in format {found}, and this program reads format {ours}; {advice}"));
    (found == ours).then_some(()).ok_or_else(mismatch)
}

/// Reads where some nodes were last seen, as lines of `ID@ADDRESS`. Nothing rests on these but finding the network, so
/// a missing file or a bad line is passed over.
pub fn read_hints(path: &Path) -> Vec<Peer> {
    fs::read_to_string(path).unwrap_or_default().lines().filter_map(parse_peer).collect()
}

/// Reads `ID@ADDRESS`.
pub fn parse_peer(text: &str) -> Option<Peer> {
    let (key, address) = text.trim().split_once('@')?;
    Some(Peer { key: key.parse().ok()?, address: address.parse().ok()? })
}

/// Replaces a file of hints.
pub fn write_hints(path: &Path, peers: &[Peer]) -> Result<(), FileError> {
    replace(path, peers.iter().map(|peer| format!("{}@{}\n", peer.key, peer.address)).collect::<String>().as_bytes())
}

/// Reads a key, which is the first line of its file.
pub fn read_key(path: &Path) -> Result<Seed, FileError> {
    let no_key = |_| io::Error::other("it does not begin with a key, which is 64 hexadecimal digits");
    read_as(path, |bytes| parse_key(&bytes).map_err(no_key))
}

/// The key in a file's bytes.
pub fn parse_key(bytes: &[u8]) -> Result<Seed, hex::FromHexError> {
    hex::FromHex::from_hex(String::from_utf8_lossy(bytes).split_whitespace().next().unwrap_or_default()).map(Seed)
}

/// What a key's file holds.
pub fn format_key(seed: &Seed) -> Vec<u8> {
    format!("{}\n", hex::encode(seed.0)).into()
}

/// Makes a key, in a new file.
pub fn create_key(path: &Path) -> Result<Seed, FileError> {
    let seed = Seed::fresh();
    create(path, &format_key(&seed)).map(|()| seed)
}

/// Writes a new file that only its owner can read, and waits for the disk.
pub fn create(path: &Path, bytes: &[u8]) -> Result<(), FileError> {
    in_folder(path, |folder, name| folder.create(name, bytes))
}

/// Replaces a file in one step, without waiting for the disk: for what can be had again, and is checked when read.
pub fn replace(path: &Path, bytes: &[u8]) -> Result<(), FileError> {
    in_folder(path, |folder, name| folder.replace_unsynced(name, bytes))
}

/// Replaces a file in one step, and waits for the disk.
pub fn replace_durably(path: &Path, bytes: &[u8]) -> io::Result<()> {
    Ok(in_folder(path, |folder, name| folder.replace(name, bytes))?)
}

/// Writes a file through its folder. An error names the file as the user did.
fn in_folder(path: &Path, write: impl FnOnce(Dir, &OsStr) -> Result<(), FileError>) -> Result<(), FileError> {
    let name = path.file_name().ok_or(io::ErrorKind::IsADirectory).map_err(FileError::at(path))?;
    let written = Dir::open(&path.with_file_name(".")).and_then(|folder| write(folder, name));
    written.map_err(|FileError { cause, .. }| {
        let cause = reworded(cause, NotFound, "there is no such folder");
        FileError::at(path)(reworded(cause, AlreadyExists, "it exists already, and is not overwritten"))
    })
}
