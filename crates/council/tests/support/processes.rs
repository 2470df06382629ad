//! A council whose members are processes: copies of this program, which take entries on stdin and print their blocks.

use std::env;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use ledgerline_council::{CertifiedBlock, Convened, GroupKey, Opening, found};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, Command};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::plan;

const DEADLINE: Duration = Duration::from_secs(120);

/// If this process was started as a member, is one until its stdin closes.
pub async fn be_member_if_asked() {
    let arguments: Vec<_> = env::args().skip(1).collect();
    let [role, folder, size, index] = arguments.as_slice() else { return };
    if role != "as-member" {
        return;
    }
    let config = plan::config(Path::new(folder), size.parse().unwrap(), index.parse().unwrap());
    let mut entries = BufReader::new(tokio::io::stdin()).lines();
    let group = found(&config).await.unwrap();
    let (council, mut blocks) = Convened::resume(config, group).unwrap().open(Opening::genesis(&group), 1);
    loop {
        tokio::select! {
            entry = entries.next_line() => match entry {
                Ok(Some(entry)) => council.submit(entry.into()).unwrap(),
                _ => std::process::exit(0),
            },
            block = blocks.next() => println!("{}", hex::encode(borsh::to_vec(&(group, block.unwrap())).unwrap())),
        }
    }
}

/// A block as member `.0` printed it.
pub type Printed = (usize, GroupKey, CertifiedBlock);

pub struct Processes {
    pub children: Vec<Option<Child>>,
    printed: (mpsc::UnboundedSender<Printed>, mpsc::UnboundedReceiver<Printed>),
    folder: TempDir,
}

impl Processes {
    /// Starts `size` members, which found a council.
    pub fn found(size: usize) -> Self {
        let children = (0..size).map(|_| None).collect();
        let mut council = Self { children, printed: mpsc::unbounded_channel(), folder: TempDir::new().unwrap() };
        (0..size).for_each(|index| council.start(index));
        council
    }

    /// Starts a member, which prints every block from the first.
    pub fn start(&mut self, index: usize) {
        let mut command = Command::new(env::current_exe().unwrap());
        command.arg("as-member").arg(self.folder.path()).args([self.children.len(), index].map(|n| n.to_string()));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let (mut lines, printed) = (BufReader::new(child.stdout.take().unwrap()).lines(), self.printed.0.clone());
        tokio::spawn(async move {
            // A member that is killed may leave half a line.
            while let Ok(Some(line)) = lines.next_line().await
                && let Ok(Ok((group, block))) = hex::decode(line).map(|bytes| borsh::from_slice(&bytes))
                && printed.send((index, group, block)).is_ok()
            {}
        });
        self.children[index] = Some(child);
    }

    /// Sends SIGKILL to all of `indices`, and then waits for them.
    pub async fn kill(&mut self, indices: &[usize]) {
        let mut victims: Vec<_> = indices.iter().map(|&index| self.children[index].take().unwrap()).collect();
        for victim in &mut victims {
            assert_eq!(victim.try_wait().unwrap(), None, "a member died by itself");
            victim.start_kill().unwrap();
        }
        for mut victim in victims {
            victim.wait().await.unwrap();
        }
    }

    pub async fn submit(&mut self, index: usize, entry: &str) {
        let stdin = self.children[index].as_mut().unwrap().stdin.as_mut().unwrap();
        stdin.write_all(format!("{entry}\n").as_bytes()).await.unwrap();
    }

    pub async fn next(&mut self) -> Printed {
        timeout(DEADLINE, self.printed.1.recv()).await.expect("the council has stalled").unwrap()
    }

    /// Waits until member `index` prints a block with `entry`, and shows `witness` all that is printed meanwhile.
    pub async fn wait_for(&mut self, index: usize, entry: &str, mut witness: impl FnMut(&Printed)) {
        let wait = async {
            loop {
                let printed = self.next().await;
                witness(&printed);
                if printed.0 == index && printed.2.block.entries.iter().any(|other| other == entry) {
                    return;
                }
            }
        };
        timeout(DEADLINE, wait).await.unwrap_or_else(|_| panic!("member {index} never finalized {entry:.40}"));
    }
}
