//! Runs Commonware's runtime on a thread of its own, so that the caller's can be any tokio runtime.

use std::net::TcpListener;
use std::time::Duration;
use std::{io, thread};

use commonware_runtime::Runner as _;
use commonware_runtime::tokio::{self as commonware, Runner};
use ledgerline_disk::{Dir, FileError};
use tokio::sync::oneshot;

use crate::config::Whereabouts;
use crate::door::Door;
use crate::fuse::Fused;
use crate::{Config, Error};

pub type Context = Fused<commonware::Context>;

/// Signatures are made on one while they are checked on the other.
const WORKERS: usize = 2;
/// A link that carries not even a ping for this long is dead, and makes way for a new one.
const SILENCE: Duration = Duration::from_secs(15);

/// Work in progress on the runtime's thread. Dropping this abandons it.
pub struct Running<T> {
    stop: oneshot::Sender<()>,
    outcome: oneshot::Receiver<Option<T>>,
}

impl<T: Send + 'static> Running<T> {
    pub fn start<F>(config: &Config, work: impl FnOnce(Context) -> F + Send + 'static) -> Result<Self, Error>
    where
        F: Future<Output = T>,
    {
        // This says why, which the fuse would not. If the port is taken a moment later, the fuse blows.
        TcpListener::bind(config.listen).map_err(|error| Error::Listen(config.listen, error))?;
        let folder = config.make_folder()?;
        let members = Whereabouts::of(config);
        let (stop, stopped) = oneshot::channel();
        let (report, outcome) = oneshot::channel();
        thread::Builder::new().name("council".into()).spawn(move || {
            let output = run_in(folder, async |context| {
                context.fuse.dialler.introduce(members);
                tokio::select! {
                    output = work(context) => Some(output),
                    _ = stopped => None,
                }
            });
            let output = output.inspect_err(|error| tracing::error!(%error, "cannot use the council's folder or port"));
            let _ = report.send(output.ok().flatten());
        })?;
        Ok(Self { stop, outcome })
    }

    /// Waits for the work's result. The port and the folder are free by then.
    pub async fn finish(self) -> Result<T, Error> {
        let Self { stop: _keep_running, outcome } = self;
        outcome.await.ok().flatten().ok_or(Error::Crashed)
    }

    /// Abandons the work, and waits until the port and the folder are free.
    pub async fn stop(self) {
        drop(self.stop);
        let _ = self.outcome.await;
    }
}

#[cfg(test)]
pub fn run<T>(folder: &std::path::Path, work: impl AsyncFnOnce(Context) -> T) -> io::Result<T> {
    run_in(Dir::open(folder)?, work)
}

fn run_in<T>(folder: Dir, work: impl AsyncFnOnce(Context) -> T) -> io::Result<T> {
    let door = folder.in_place(|| Door::new(&folder).map_err(FileError::at(folder.path())))?;
    let settings = commonware::Config::new()
        .with_worker_threads(WORKERS)
        .with_storage_directory(door.path())
        .with_tcp_nodelay(Some(true))
        .with_read_write_timeout(SILENCE);
    Runner::new(settings).start(async |context| {
        folder.in_place(|| door.open().map_err(FileError::at(door.path())))?;
        let (context, mut blown) = Fused::new(context, folder);
        tokio::select! {
            output = work(context) => Ok(output),
            Some(failure) = blown.recv() => Err(io::Error::other(failure)),
        }
    })
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Blob, Network, ReadOptions, Storage};
    use ledgerline_sharing::Seed;

    use super::*;

    #[test]
    fn a_taken_port_or_a_file_that_cannot_be_made_ends_the_run_and_never_reaches_the_engine() {
        let (folder, taken) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let bind = async |context: Context| context.bind(taken.local_addr().unwrap()).await.is_ok();
        assert!(run(folder.path(), bind).is_err());

        let open = async |context: Context| context.open("votes", b"0").await.is_ok();
        std::fs::write(folder.path().join("log/votes"), "in the way").unwrap();
        assert!(run(folder.path(), open).is_err());
        std::fs::remove_file(folder.path().join("log/votes")).unwrap();
        assert!(run(folder.path(), open).unwrap());
    }

    #[test]
    fn a_folder_that_leaves_its_place_ends_the_run_and_nothing_is_made_or_missed_there() {
        for call in 0..3 {
            let scratch = tempfile::tempdir().unwrap();
            let data = Dir::make(&scratch.path().join("data")).unwrap();
            let outcome = run(data.path(), async |context: Context| {
                context.open("votes", b"0").await.unwrap();
                std::fs::rename(data.path(), scratch.path().join("away")).unwrap();
                match call {
                    0 => context.open("votes", b"1").await.is_ok(),
                    1 => context.remove("votes", Some(b"0")).await.is_ok(),
                    _ => context.scan("votes").await.is_ok(),
                }
            });
            assert!(outcome.is_err() && !data.path().exists(), "call {call}: {outcome:?}");

            let usual =
                Config::new(data.path().join("council/0"), Seed([1; 32]), ([127, 0, 0, 1], 0).into(), Vec::new());
            let config = Config { within: Some(data.clone()), ..usual };
            assert!(Running::start(&config, async |_| ()).is_err() && !data.path().exists());
        }
    }

    #[test]
    fn a_file_or_folder_that_was_deleted_under_the_engine_can_still_be_pruned() {
        let folder = tempfile::tempdir().unwrap();
        let prune = async |context: Context| {
            let _open = (context.open("votes", b"0").await.unwrap(), context.open("blocks", b"0").await.unwrap());
            std::fs::remove_file(folder.path().join("log/votes/30")).unwrap();
            std::fs::remove_dir_all(folder.path().join("log/blocks")).unwrap();
            context.remove("votes", Some(b"0")).await.and(context.remove("blocks", Some(b"0")).await)
        };
        run(folder.path(), prune).unwrap().unwrap();
    }

    #[test]
    fn a_removal_that_fails_ends_the_run_and_never_reaches_the_engine() {
        let folder = tempfile::tempdir().unwrap();
        let prune = async |context: Context| {
            // Not even root can unlink a folder.
            std::fs::create_dir_all(folder.path().join("log/votes/30")).unwrap();
            context.remove("votes", Some(b"0")).await.is_ok()
        };
        assert!(run(folder.path(), prune).is_err());
    }

    #[test]
    fn a_read_that_fails_ends_the_run_and_never_reaches_the_engine() {
        let read = async |context: Context| {
            let (empty, _) = context.open("votes", b"0").await.unwrap();
            empty.read_at(0, 8, ReadOptions::DONT_CACHE).await.is_ok()
        };
        assert!(run(tempfile::tempdir().unwrap().path(), read).is_err());
    }
}
