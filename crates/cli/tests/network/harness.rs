//! A local network for one test, and the faults that can befall it.

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, os::unix::process::CommandExt};

use ledgerline_cli::Home;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_ledgerline");

/// Cargo builds it for `cargo test --workspace`. With `--test network` it does not, so run `cargo build` first.
pub fn lab_program() -> PathBuf {
    Path::new(PROGRAM).with_file_name("ledgerline-lab")
}

/// For what should take a second or two, on a small and busy machine.
pub const DEADLINE: Duration = Duration::from_secs(180);

/// What a command did.
#[derive(Debug)]
pub struct Ran {
    pub code: Option<i32>,
    pub lines: Vec<Value>,
    pub stderr: String,
}

impl Ran {
    /// Its output, if it succeeded.
    #[track_caller]
    pub fn ok(self) -> Vec<Value> {
        assert_eq!(self.code, Some(0), "{self:#?}");
        self.lines
    }

    #[track_caller]
    pub fn fails(&self, code: i32, saying: &str) {
        assert!(self.code == Some(code) && self.stderr.contains(saying), "{self:#?}");
    }
}

/// A folder for a network. Its nodes are stopped and it is deleted when this is dropped, or the test's process dies.
pub struct Cooperative {
    dir: PathBuf,
    /// The `ledgerline` that commands are given to.
    pub program: PathBuf,
    /// Cleans up when its input closes.
    janitor: Child,
}

impl Cooperative {
    /// Without a network in it.
    pub fn empty() -> Self {
        let dir = tempfile::Builder::new().prefix("ledgerline-test-").tempdir().unwrap().keep();
        let script = r#"read -r _; "$0" local down "$1"; rm -rf "$1""#;
        let mut janitor = Command::new("sh");
        janitor.args(["-c", script, PROGRAM]).arg(&dir).process_group(0);
        let janitor = janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        Self { dir, program: PROGRAM.into(), janitor }
    }

    /// With a network that `local up` made from `options`, such as `"--nodes 5 --committee 4"`. It has no reviewers unless
    /// they are asked for.
    pub fn up(options: &str) -> Self {
        let cooperative = Self::empty();
        let unreviewed = if options.contains("--reviewers") { "" } else { "--reviewers 0" };
        cooperative.local("up", &format!("{options} {unreviewed}")).ok();
        // Their keys decide which half of a split drivers fall in, and which buckets of the sums test.
        std::fs::write(cooperative.dir.join("keys/drivers.key"), "01".repeat(32)).unwrap();
        cooperative
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn home(&self) -> Home {
        Home::open(&self.dir).unwrap()
    }

    /// `ledgerline --network DIR --json`, for a test that wants to run it in its own way.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.program);
        command.arg("--network").arg(&self.dir).arg("--json");
        command
    }

    /// Runs a command to its end, and checks that it printed JSON lines and nothing else.
    pub fn run(&self, arguments: &[&str]) -> Ran {
        let output = self.command().args(arguments).output().unwrap();
        let stdout = String::from_utf8(output.stdout).unwrap();
        let lines = stdout.lines().map(|line| serde_json::from_str(line).expect(line)).collect();
        Ran { code: output.status.code(), lines, stderr: String::from_utf8_lossy(&output.stderr).into() }
    }

    /// `ledgerline local VERB DIR REST...`
    pub fn local(&self, verb: &str, rest: &str) -> Ran {
        let start = ["local", verb, self.dir.to_str().unwrap()];
        self.run(&start.into_iter().chain(rest.split_whitespace()).collect::<Vec<_>>())
    }

    pub fn status(&self) -> Value {
        self.run(&["status", "--timeout", "180s"]).ok().remove(0)
    }

    pub fn nodes(&self) -> Vec<Value> {
        self.local("nodes", "").ok()
    }

    /// The indices of the nodes that run.
    pub fn running(&self) -> Vec<usize> {
        self.nodes().iter().enumerate().filter(|(_, node)| node["running"] == true).map(|(index, _)| index).collect()
    }

    /// The indices of a partition's members, by seat.
    pub fn members(&self, partition: usize) -> Vec<usize> {
        let (status, nodes) = (self.status(), self.nodes());
        let ids = status["partitions"][partition]["members"].as_array().unwrap();
        ids.iter().map(|id| nodes.iter().position(|node| node["id"] == *id).unwrap()).collect()
    }

    pub fn data(&self, index: usize) -> PathBuf {
        self.nodes()[index]["data"].as_str().unwrap().into()
    }

    /// Kills, pauses or resumes running nodes.
    pub fn signal(&self, signal: Signal, indices: &[usize]) {
        let nodes = self.nodes();
        for node in indices.iter().map(|&index| &nodes[index]) {
            assert_eq!(node["running"], true, "{node}");
            kill_process(Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap(), signal).unwrap();
        }
    }

    /// Kills nodes, and waits until their files are still. That must leave none lacking a part, which `local start` would pass over.
    pub fn kill(&self, indices: &[usize]) {
        let folders = ledgerline_cli::local::folders(&self.dir).unwrap();
        let whole = Vec::from_iter(indices.iter().filter(|&&index| matches!(folders[index].awaited_disk(), Ok(None))));
        self.signal(Signal::KILL, indices);
        eventually("killed nodes are gone", || indices.iter().all(|&index| !folders[index].is_locked()));
        whole.into_iter().for_each(|&index| assert_eq!(folders[index].awaited_disk().unwrap_or_default(), None));
    }

    /// Deletes all that a stopped node has learnt.
    pub fn wipe(&self, index: usize) {
        _ = fs::copy(self.log(index), self.wiped_log(index));
        fs::remove_dir_all(self.data(index)).unwrap();
    }

    /// Copies a stopped node's data, and returns what puts the copy back.
    pub fn back_up(&self, index: usize) -> impl FnOnce() {
        let (data, copy) = (self.data(index), self.dir.join(format!("backup-{index}")));
        assert!(Command::new("cp").arg("-a").args([&data, &copy]).status().unwrap().success());
        move || fs::remove_dir_all(&data).and_then(|()| fs::rename(copy, data)).unwrap()
    }

    /// `ledgerline-lab VERB DIR`
    pub fn lab(&self, verb: &str) -> Command {
        let mut lab = Command::new(lab_program());
        lab.arg(verb).arg(&self.dir);
        lab
    }

    /// `ledgerline-lab corrupt DIR INDEX ORDERS...`
    pub fn corrupt(&self, index: usize, orders: &str) {
        let mut lab = self.lab("corrupt");
        lab.arg(index.to_string()).args(orders.split_whitespace());
        let output = lab.output().expect("ledgerline-lab has been built");
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }

    /// Restarts every stopped node.
    pub fn restart(&self) {
        self.local("start", "").ok();
    }

    /// Copies the nodes' logs and the network's status to `target/tmp/failed/TEST`, in place of the last failure's.
    fn keep_evidence(&self) {
        let test = std::thread::current().name().unwrap_or("unnamed").replace("::", "-");
        let kept = Path::new(env!("CARGO_TARGET_TMPDIR")).join("failed").join(test);
        _ = fs::remove_dir_all(&kept);
        _ = fs::create_dir_all(&kept);
        if let Ok(status) = self.command().args(["status", "--timeout", "5s"]).output() {
            _ = fs::write(kept.join("status.json"), status.stdout);
        }
        for index in 0..ledgerline_cli::local::folders(&self.dir).unwrap_or_default().len() {
            let read = |path| fs::read_to_string(path).unwrap_or_default();
            let log = read(self.wiped_log(index)) + &read(self.log(index));
            let lines: Vec<_> = log.lines().collect();
            eprintln!("--- node {index}\n{}", lines[lines.len().saturating_sub(15)..].join("\n"));
            _ = fs::write(kept.join(format!("node-{index}.log")), log);
        }
        eprintln!("--- the whole logs are in {}", kept.display());
    }

    pub fn log(&self, index: usize) -> PathBuf {
        ledgerline_cli::local::folders(&self.dir).unwrap()[index].data().join("node.log")
    }

    /// What a node had logged when it was last wiped.
    fn wiped_log(&self, index: usize) -> PathBuf {
        self.dir.join(format!("wiped-{index}.log"))
    }
}

impl Drop for Cooperative {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.keep_evidence();
        }
        if self.program != Path::new(PROGRAM) {
            self.local("down", "");
        }
        _ = self.janitor.wait();
    }
}

/// Waits for a condition.
#[track_caller]
pub fn eventually(what: &str, holds: impl FnMut() -> bool) {
    within(DEADLINE, what, holds);
}

/// The same for what takes minutes by design.
#[track_caller]
pub fn within(deadline: Duration, what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < deadline, "it never came true that {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Waits for a future.
pub async fn in_time<T>(what: &str, future: impl Future<Output = T>) -> T {
    tokio::time::timeout(DEADLINE, future).await.unwrap_or_else(|_| panic!("it never came true that {what}"))
}
