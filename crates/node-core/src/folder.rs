//! A node's folder. The node touches nothing outside it.
//!
//! ```text
//! config.toml                                              what its volunteer chose
//! identity.key  charter  vouch                             who it is; written once
//! format                                                   the version of all that is in the folder
//! traffic                                                  what it has sent and received this month
//! founders                                                 only for a member of the first council: where the others vote
//! epoch-keys/                                              one for each committee that it is on, and one for the next
//! leaving                                                  there if its owner wants it relieved of its seats
//! hints                                                    where other nodes were last seen
//! decree                                                   the last replacement of a lost council
//! pledge                                                   the decrees that it has promised to wait for
//! upgrade                                                  the groups' signatures for a switch that the log could not be told of
//! lock                                                     held, with its process id, by the node that runs
//! mounts                                                   the parts of `data` that are on disks of their own
//! pulse                                                    how often it has signed for anything in `data`
//! spare/                                                   what stands in for `data` while that is empty
//! data/                                                    all that it learns; may be lost or rolled back
//! data/manifest                                            the parts that it must have
//! ```

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::UNIX_EPOCH;

use ledgerline_client::files::{self, FileError};
use ledgerline_committee::{PublicKey, SigningKey};
use ledgerline_disk::Dir;
use ledgerline_ledger::{Councillor, Network, Rejection, Role, Rules, Signed, Vouch};
use ledgerline_messages::wire;
use ledgerline_net::Peer;
use ledgerline_sharing::Seed;

use crate::keyring::IDENTITY;
use crate::storage::{Inventory, spare};
use crate::{Config, Keyring, programs};

/// The folder in `data` that has one for each of the council's terms.
pub(crate) const TERMS: &str = "council";

/// The version of a folder that has anything of some rules, which an older program would misread.
fn format_of(rules: Rules) -> String {
    format!("{}\n", 4 + rules.0)
}

/// The right to run the node of a folder. The kernel takes it back when the process ends, however that happens.
pub struct Lock {
    file: File,
}

/// Set for a process whose standard input is its folder's lock.
const HEIR: &str = "LEDGERLINE_INHERITS_LOCK";

impl Lock {
    /// Replaces this process with a new run of its command line, which keeps its id and never lets go of the folder.
    pub fn start_again(self, folder: &Folder) -> io::Error {
        let own = std::env::current_exe().ok().filter(|path| path.metadata().is_ok());
        let mut program = Command::new(own.unwrap_or_else(|| programs::installed().into()));
        // Nobody hands that run the folder, whose `data` may be another by now.
        self.hand_to(folder, program.env(programs::NO_PREVIOUS, Rules::current().to_string()))
    }

    /// Likewise starts the next release's program.
    pub fn start_next(self, folder: &Folder) -> io::Error {
        self.hand_to(
            folder,
            Command::new(programs::installed()).env(programs::IS_DUE, Rules::current().next().to_string()),
        )
    }

    fn hand_to(self, folder: &Folder, program: &mut Command) -> io::Error {
        let _handles = folder.hand_on_displaced(program);
        program.arg0(programs::installed()).args(std::env::args_os().skip(1)).env(HEIR, "1").stdin(self.file).exec()
    }
}

/// Where a node lives.
#[derive(Clone, Debug)]
pub struct Folder {
    path: PathBuf,
    dir: Arc<OnceLock<Dir>>,
    data: Arc<OnceLock<Dir>>,
    /// Whether the node runs in its spare folder, once that is settled.
    is_in_spare: Arc<OnceLock<bool>>,
    inventory: Arc<Mutex<Inventory>>,
}

impl Folder {
    /// A folder that may or may not hold a node yet.
    pub fn new(path: PathBuf) -> Self {
        Self { path, dir: Arc::default(), data: Arc::default(), is_in_spare: Arc::default(), inventory: Arc::default() }
    }

    /// The folder of a node, if this program can read what it holds.
    pub fn open(path: PathBuf) -> Result<Self, FileError> {
        let folder = Self::new(path);
        folder.check_format().map(|()| folder)
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Where the node keeps all that it learns.
    pub fn data(&self) -> PathBuf {
        if self.is_in_spare() { self.path.join(spare::SPARE).join("data") } else { self.path.join("data") }
    }

    pub(crate) fn is_in_spare(&self) -> bool {
        self.is_in_spare.get().copied().unwrap_or_else(|| self.dir().and_then(spare::is_in_use).unwrap_or(false))
    }

    /// Settles that for this handle and its clones.
    pub(crate) fn settle_in(&self, is_spare: bool) {
        _ = self.is_in_spare.set(is_spare);
    }

    /// The folder that [`Folder::data`] is in.
    pub(crate) fn site(&self) -> Result<Dir, FileError> {
        if self.is_in_spare() { Dir::open(&self.path.join(spare::SPARE)) } else { self.dir().cloned() }
    }

    /// The handle on this folder. It is opened once, and shared by clones.
    pub fn dir(&self) -> Result<&Dir, FileError> {
        open_once(&self.dir, || Dir::open(&self.path))
    }

    /// The same for [`Folder::data`].
    pub fn data_dir(&self) -> Result<&Dir, FileError> {
        open_once(&self.data, || {
            self.settle_in(self.is_in_spare());
            self.dir()?.in_place(|| Dir::open(&self.data()))
        })
    }

    pub(crate) fn inventory(&self) -> &Mutex<Inventory> {
        &self.inventory
    }

    /// `data`, or if that has been deleted, the folder in which a start makes it again.
    pub fn data_disk(&self) -> PathBuf {
        if matches!(self.dir().and_then(|node| node.has("data")), Ok(false)) { self.path.clone() } else { self.data() }
    }

    /// How much more the disk that holds its data has room for.
    pub fn free_bytes(&self) -> std::io::Result<u64> {
        let disk = rustix::fs::statvfs(self.data_disk())?;
        Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    /// Its key.
    pub fn identity_path(&self) -> PathBuf {
        self.path.join(IDENTITY)
    }

    /// Its copy of the charter.
    pub fn charter(&self) -> PathBuf {
        self.path.join("charter")
    }

    /// Lists nodes through which to find the network, as lines of `ID@ADDRESS`.
    pub fn hints(&self) -> PathBuf {
        self.path.join("hints")
    }

    /// May hold the member groups' decree, with a state of its era. The node reads it when it starts.
    pub fn decree(&self) -> PathBuf {
        self.path.join("decree")
    }

    /// Makes a new node, and returns its name. It keeps an identity key that is there already, as from a backup.
    pub fn create(&self) -> Result<PublicKey, FileError> {
        fs::create_dir_all(&self.path).map_err(FileError::at(&self.path))?;
        let node = Dir::make(&self.path)?;
        let has_format = node.has("format")?;
        if has_format {
            self.check_format()?;
        }
        // A new file system has that folder.
        if has_format || node.make_folder("data")?.list()?.iter().any(|it| it.name != "lost+found") {
            return Err(FileError::at(&self.path)(io::Error::other("it holds a node already")));
        }
        let seed = if node.has(IDENTITY)? { self.identity() } else { files::create_key(&self.identity_path()) }?;
        node.create("format", format_of(Rules::current()).as_bytes())?;
        self.accept_data()?;
        Ok(SigningKey::new(&seed).public())
    }

    /// Checks that this program can read what the folder holds.
    pub fn check_format(&self) -> Result<(), FileError> {
        self.rules().map(drop)
    }

    /// The earliest rules whose program can run on the folder.
    pub fn rules(&self) -> Result<Rules, FileError> {
        let (found, current) = (self.format()?, Rules::current());
        let earlier = (Rules::FIRST.0..current.0).map(Rules).find(|&rules| format_of(rules).trim() == found.trim());
        let own = || files::check_version(found.trim(), format_of(current).trim()).map(|()| current);
        earlier.map_or_else(own, Ok).map_err(FileError::at(&self.path))
    }

    /// Shuts earlier releases out for good. It must come before the node stores, or votes for, anything that they would misread.
    pub(crate) fn raise_format(&self) -> Result<(), FileError> {
        if self.rules()? < Rules::current() {
            self.set_format(Rules::current())?;
        }
        Ok(())
    }

    /// Notes the earliest rules whose program can run on it.
    pub fn set_format(&self, rules: Rules) -> Result<(), FileError> {
        self.keep("format", format_of(rules).as_bytes())
    }

    fn format(&self) -> Result<String, FileError> {
        let path = self.path.join("format");
        fs::read_to_string(&path).map_err(FileError::at(&path))
    }

    /// Writes the node's settings.
    pub fn configure(&self, config: &Config) -> Result<(), FileError> {
        let text = toml::to_string(config).expect("settings can be written");
        self.keep("config.toml", text.as_bytes())
    }

    /// The node's settings.
    pub fn config(&self) -> Result<Config, FileError> {
        let path = self.path.join("config.toml");
        let parse = |text: String| toml::from_str(&text).map_err(io::Error::other);
        fs::read_to_string(&path).and_then(parse).map_err(FileError::at(&path))
    }

    /// Tells a member of the first council where each member, itself included, listens for the others' votes.
    pub fn seat_with(&self, founders: &[Councillor]) -> Result<(), FileError> {
        self.keep("founders", &wire::encode(&founders))
    }

    /// The first council, if this node was on it.
    pub fn founders(&self) -> Result<Vec<Councillor>, FileError> {
        let path = self.path.join("founders");
        if self.dir()?.has("founders")? { files::read(&path) } else { Ok(Vec::new()) }
    }

    /// Gives a node its network. It can never be given another.
    pub fn adopt(&self, network: &Network) -> Result<(), FileError> {
        if self.network().is_ok_and(|own| own.id() == network.id()) {
            return Ok(());
        }
        // For all that a new node knows, the network has yet to switch. It raises its format when it learns otherwise.
        if !self.dir()?.has("charter")? && !self.dir()?.has("data/log")? {
            let founding = network.founding_rules();
            self.set_format(programs::kept_rules(founding).next().unwrap_or(founding))?;
        }
        files::create_charter(&self.charter(), network)?;
        programs::match_network(self)
    }

    /// Gives a node its network, and a member group's word for it.
    pub fn enlist(&self, network: &Network, vouch: &Signed<Vouch>) -> Result<(), FileError> {
        self.adopt(network)?;
        self.keep("vouch", &wire::encode(vouch))
    }

    fn keep(&self, name: &str, bytes: &[u8]) -> Result<(), FileError> {
        self.dir()?.replace(name, bytes)
    }

    /// The node's name.
    pub fn id(&self) -> Result<PublicKey, FileError> {
        self.identity().map(|seed| SigningKey::new(&seed).public())
    }

    /// Where its settings say that the node is.
    pub fn peer(&self) -> Result<Peer, FileError> {
        let address = self.config()?.address.resolve().map_err(FileError::at(&self.path.join("config.toml")))?;
        Ok(Peer { key: self.id()?, address })
    }

    /// The seed of the node's signing key.
    pub fn identity(&self) -> Result<Seed, FileError> {
        files::read_key(&self.identity_path())
    }

    /// The node's secrets.
    pub fn keys(&self) -> Result<Keyring, FileError> {
        Keyring::open(self.identity()?, self.dir()?.clone())
    }

    /// Has the node ask to be relieved of its seats. It should go on running until it has been.
    pub fn leave(&self) -> Result<(), FileError> {
        self.keep("leaving", &[])
    }

    /// Whether its volunteer has asked to leave.
    pub fn is_leaving(&self) -> Result<bool, FileError> {
        self.dir()?.has("leaving")
    }

    /// The network that it belongs to.
    pub fn network(&self) -> Result<Network, FileError> {
        files::read_charter(&self.charter())
    }

    /// A member group's word for the node.
    pub fn vouch(&self) -> Result<Signed<Vouch>, FileError> {
        files::read(&self.path.join("vouch"))
    }

    /// The same, if it fits the node's key and its charter, which have no other checksum. With one wrong bit in either, a node
    /// would find that it has no seats, and delete what it kept for them.
    pub fn checked_vouch(&self) -> Result<Signed<Vouch>, FileError> {
        let vouch = self.vouch()?;
        vouch.is_for(&self.network()?, self.id()?, Role::Node).map(|()| vouch).map_err(|why| {
            let other = if why == Rejection::WrongVouch { IDENTITY } else { "charter" };
            let advice =
                format!("`vouch` does not fit `{other}`, so one is damaged or is another's; put the right one back");
            FileError::at(&self.path)(io::Error::other(advice))
        })
    }

    /// Claims the folder for this process, unless another has it.
    pub fn try_lock(&self) -> Result<Option<Lock>, FileError> {
        self.take_lock(std::env::var_os(HEIR).is_some())
    }

    /// Claims it again if the lock's file was deleted or replaced, or a second process could run on it.
    pub fn keep_lock(&self, lock: &mut Lock) {
        // Whoever deletes the node's folder must not find a new file in it.
        if self.dir().and_then(Dir::check_place).and_then(|()| self.check_format()).is_ok()
            && let Ok(Some(again)) = self.take_lock(false)
        {
            *lock = again;
        }
    }

    fn take_lock(&self, is_inherited: bool) -> Result<Option<Lock>, FileError> {
        let path = self.path.join("lock");
        let claim = || {
            let file = match is_inherited {
                true => io::stdin().as_fd().try_clone_to_owned()?.into(),
                false => File::options().write(true).create(true).truncate(false).open(&path)?,
            };
            match file.try_lock() {
                // One write of a fixed width: a reader never sees half of it, and a full disk has room for it.
                Ok(()) => file.write_all_at(format!("{:10}\n", std::process::id()).as_bytes(), 0)?,
                Err(TryLockError::WouldBlock) => return Ok(None),
                Err(TryLockError::Error(error)) => return Err(error),
            }
            Ok(Some(Lock { file }))
        };
        claim().map_err(FileError::at(&path))
    }

    /// Whether a process has the folder. A zombie has not, and nor has a stranger that was given a dead node's id.
    pub fn is_locked(&self) -> bool {
        File::open(self.path.join("lock"))
            .is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }

    /// When a program last started on the folder, in Unix time.
    pub fn last_start_ms(&self) -> Option<u64> {
        let written = self.path.join("lock").metadata().and_then(|lock| lock.modified()).ok()?;
        written.duration_since(UNIX_EPOCH).ok()?.as_millis().try_into().ok()
    }

    /// The id of the last process that had the folder.
    pub fn last_pid(&self) -> Option<u32> {
        fs::read_to_string(self.path.join("lock")).ok()?.trim().parse().ok()
    }
}

fn open_once(kept: &OnceLock<Dir>, open: impl FnOnce() -> Result<Dir, FileError>) -> Result<&Dir, FileError> {
    match kept.get() {
        Some(dir) => Ok(dir),
        None => open().map(|opened| kept.get_or_init(|| opened)),
    }
}
