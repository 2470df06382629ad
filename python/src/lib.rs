//! The Rust client as a Python module. Questions and answers cross as JSON; `ledgerline/` makes them pleasant.

use std::collections::HashSet;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::{Mutex, OnceLock, mpsc};
use std::time::Duration;

use ledgerline_client::files::FileError;
use ledgerline_client::home::Home;
use ledgerline_client::{
    Caveats, Client, Headway, Interim, Listed, Run, SeriesSoFar, Standing, bases, check_whole, lock, printed_table,
};
use ledgerline_committee::SigningKey;
use ledgerline_ledger::{JobId, Position};
use ledgerline_query::{Answer, StudyFile};
use ledgerline_sharing::Digest;
use pyo3::exceptions::{PyException, PyRuntimeError, PyTimeoutError, PyValueError};
use pyo3::prelude::*;
use serde_json::json;
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// How often Python gets to see Ctrl-C, and to redraw.
const BREATH: Duration = Duration::from_millis(200);

pyo3::create_exception!(ledgerline, Refused, PyException, "The question has no answer, for the reason given.");

/// An analyst's client. Each call gives up after so many `seconds`.
#[pyclass(frozen)]
struct Session {
    /// Where its home is, from any working directory.
    #[pyo3(get)]
    folder: PathBuf,
    home: Home,
    key: SigningKey,
    client: Client,
    threads: Threads,
    /// The jobs that it has put in the log. It gives up no other of its own accord.
    asked: Mutex<HashSet<JobId>>,
}

/// A runtime, which is of use only in the process that made it: its threads do not survive a fork.
struct Threads {
    runtime: Option<Runtime>,
    process: u32,
}

impl Threads {
    fn runtime(&self) -> PyResult<&Runtime> {
        let forked = || PyRuntimeError::new_err("this connection is the parent process's; connect again in this one");
        self.runtime.as_ref().filter(|_| self.process == std::process::id()).ok_or_else(forked)
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        if self.process != std::process::id() {
            // It would wait for threads that are not there.
            std::mem::forget(self.runtime.take());
        }
    }
}

#[pymethods]
impl Session {
    #[new]
    fn new(py: Python<'_>, folder: PathBuf, seconds: f64) -> PyResult<Self> {
        let home = Home::open(&folder).map_err(bad_file)?;
        let (key, runtime) = (SigningKey::new(&home.secret("analyst").map_err(bad_file)?), Runtime::new()?);
        let client = runtime.block_on(async { home.client(&key) });
        let threads = Threads { runtime: Some(runtime), process: std::process::id() };
        let session =
            Self { folder: std::path::absolute(folder)?, home, key, client, threads, asked: Mutex::default() };
        session.wait(py, seconds, session.client.ready(), || Ok(()))?;
        session.home.remember(&session.client);
        Ok(session)
    }

    /// The cities of a version, or else of now.
    fn cities(&self, py: Python<'_>, version: Option<u64>, seconds: f64) -> PyResult<Vec<String>> {
        Ok(self.wait(py, seconds, self.client.format(version.map(Position)), || Ok(()))?.schema().cities().into())
    }

    /// Puts a question in the log, and returns its job. Only a study has anything in its heading.
    fn ask(
        &self,
        py: Python<'_>,
        asked: (String, String, Option<String>),
        version: Option<u64>,
        without_lost: bool,
        seconds: f64,
    ) -> PyResult<String> {
        let (study, heading) = (serde_json::from_str(&asked.0), serde_json::from_str(&asked.1));
        let file = StudyFile { study: study.map_err(bad_input)?, heading: heading.map_err(bad_input)? };
        let placing = self.client.placed(file, version.map(Position), asked.2.as_deref().map(parse).transpose()?);
        let (question, version) = self.wait(py, seconds, placing, || Ok(()))?.map_err(|why| match why {
            ledgerline_client::Refused::Planned(mistake) => bad_input(mistake),
            other => refused(other),
        })?;
        let (scope, sent) = (ledgerline_client::Scope { version, without_lost }, OnceLock::new());
        let asking = self.client.ask_from(&self.home, &self.key, question, scope, |job| _ = sent.set(job));
        let job = match (self.wait(py, seconds, asking, || Ok(())), sent.get()) {
            (Err(late), Some(job)) if late.is_instance_of::<PyTimeoutError>(py) => {
                let advice = format!("job {job} has been sent, and may still run; `ledgerline result {job}` waits on");
                return Err(PyTimeoutError::new_err(format!("{}: {advice}", late.value(py))));
            }
            (asked, _) => asked?.map_err(refused)?,
        };
        lock(&self.asked).insert(job);
        Ok(job.to_string())
    }

    /// The latest version that can be named.
    fn last_version(&self, py: Python<'_>, seconds: f64) -> PyResult<u64> {
        Ok(self.wait(py, seconds, self.client.last_version(), || Ok(()))?.map_err(refused)?.0)
    }

    /// The last edition's answer to a job that waits for the next, if there is one.
    fn interim(&self, py: Python<'_>, job: &str, seconds: f64) -> PyResult<Option<String>> {
        self.wait(py, seconds, self.interim_of(parse(job)?), || Ok(()))
    }

    /// Waits until no decree can drop a job.
    fn secure(&self, py: Python<'_>, job: &str, seconds: f64) -> PyResult<()> {
        self.wait(py, seconds, self.client.await_lasting(parse(job)?), || Ok(()))?.map_err(refused)
    }

    /// Waits for a job's answer. `report` is told the share that is done, and the seconds left if known.
    /// `held` is told why the job is held, whenever that changes, and `interim` is given any interim answer.
    fn answer(
        &self,
        py: Python<'_>,
        job: &str,
        report: Bound<'_, PyAny>,
        held: Bound<'_, PyAny>,
        interim: Option<Bound<'_, PyAny>>,
        seconds: f64,
    ) -> PyResult<String> {
        let (job, client, (tell, headway)) = (parse(job)?, &self.client, watch::channel((0.0, None)));
        let (tell_hold, holds) = mpsc::channel();
        let (tell_postponed, mut postponed) = (tell_hold.clone(), Some(ledgerline_client::Holdup::Postponed));
        let answering = async {
            let Listed { question, is_interim, .. } =
                client.job(job).await.ok_or_else(|| bad_input("no job has this name"))?;
            if question.frame().is_some_and(|frame| frame.schedule().is_some()) {
                client.until_standing(job).await.map_err(refused)?;
                return series(client, job).await;
            }
            let version = client.admission(job).await.map_err(refused)?;
            let note = |headway| {
                if let Headway::Running { done, left, .. } = headway {
                    tell.send_replace((done, left.as_ref().map(Duration::as_secs_f64)));
                } else if let Some(reason) = postponed.take_if(|_| headway == Headway::Postponed) {
                    _ = tell_postponed.send(reason.to_string());
                }
            };
            let (answer, caveats) = client.answer_on(job, version, &question, note).await.map_err(refused)?;
            if let Err(why @ ledgerline_client::Refused::InFull(_)) = check_whole(&answer) {
                return Err(refused(why));
            }
            let mut found = found(job, &caveats.interim(is_interim), &answer);
            found["earlier"] = json!(client.earlier(&question, version, &answer).await);
            Ok(found.to_string())
        };
        let ((tell_interim, interims), wants_interim) = (mpsc::channel(), interim.is_some());
        let meanwhile = async move {
            if wants_interim && let Some(found) = self.interim_of(job).await {
                _ = tell_interim.send(found);
            }
            std::future::pending().await
        };
        let is_own = lock(&self.asked).contains(&job);
        let ended = async {
            let mut answering = pin!(answering);
            tokio::select! {
                ended = &mut answering => ended,
                never = meanwhile => never,
                never = client.report_holds(job, move |reason| _ = tell_hold.send(reason)) => match never {},
                // A job has one fate, so it is refused only once the log has cancelled it.
                stranded = client.outage(), if is_own => match client.give_up(&self.key, job).await {
                    true => Err(refused(format!("{stranded}. The job is cancelled, and only a decree could undo that"))),
                    false => answering.await,
                },
            }
        };
        self.wait(py, seconds, ended, || {
            holds.try_iter().try_for_each(|reason| held.call1((reason,)).map(drop))?;
            interim.iter().zip(interims.try_iter()).try_for_each(|(tell, found)| tell.call1((found,)).map(drop))?;
            report.call1(*headway.borrow()).map(drop)
        })?
    }

    /// A standing study's runs so far.
    fn series(&self, py: Python<'_>, job: &str, seconds: f64) -> PyResult<String> {
        self.wait(py, seconds, series(&self.client, parse(job)?), || Ok(()))?
    }

    fn cancel(&self, py: Python<'_>, job: &str, seconds: f64) -> PyResult<()> {
        self.wait(py, seconds, self.client.cancel(&self.key, parse(job)?), || Ok(()))?.map_err(refused)
    }

    /// The analyst's latest jobs, but for those that were asked only for interim answers.
    fn jobs(&self, py: Python<'_>, limit: usize, seconds: f64) -> PyResult<String> {
        let me = self.key.public();
        let listing = async {
            // A node that lags may lack the newest. A log that has stopped is listed as it stands.
            _ = tokio::time::timeout(std::time::Duration::from_secs_f64(seconds / 2.0), self.client.catch_up()).await;
            self.client.jobs(limit, |job| job.analyst == me && !job.is_interim).await
        };
        Ok(serde_json::Value::from_iter(self.wait(py, seconds, listing, || Ok(()))?.into_iter().map(fields))
            .to_string())
    }

    fn job(&self, py: Python<'_>, job: &str, seconds: f64) -> PyResult<String> {
        let listed = self.wait(py, seconds, self.client.job(parse(job)?), || Ok(()))?;
        Ok(fields(listed.ok_or_else(|| bad_input("no job has this name"))?).to_string())
    }

    /// The file that `ledgerline verify` checks.
    fn exhibit(&self, py: Python<'_>, job: &str, seconds: f64) -> PyResult<Vec<u8>> {
        self.wait(py, seconds, self.client.exhibit(parse(job)?), || Ok(()))?
            .ok_or_else(|| refused("the job has no answer"))?
            .map_err(refused)
    }
}

impl Session {
    async fn interim_of(&self, job: JobId) -> Option<String> {
        let analyst = lock(&self.asked).contains(&job).then_some(&self.key);
        let Interim { job, caveats, saved_by_ms, answer } = self.client.interim(analyst, job).await?;
        let mut found = found(job, &caveats, &answer);
        found["saved_by_ms"] = saved_by_ms.into();
        Some(found.to_string())
    }

    /// Runs `work` while other Python threads go on, and calls `between` a few times a second.
    fn wait<T: Send>(
        &self,
        py: Python<'_>,
        seconds: f64,
        work: impl Future<Output = T> + Send,
        between: impl Fn() -> PyResult<()>,
    ) -> PyResult<T> {
        let runtime = self.threads.runtime()?;
        let (mut work, began) = (pin!(work), Instant::now());
        while began.elapsed().as_secs_f64() < seconds {
            if let Ok(done) = py.detach(|| runtime.block_on(async { timeout(BREATH, &mut work).await })) {
                return Ok(done);
            }
            py.check_signals()?;
            between()?;
        }
        Err(PyTimeoutError::new_err(format!("gave up after {seconds} s")))
    }
}

async fn series(client: &Client, job: JobId) -> PyResult<String> {
    let unknown = || bad_input("this job is no standing study that has been approved");
    let SeriesSoFar { question, runs, prospect } = client.series(job).await.ok_or_else(unknown)?;
    let named = question.named_questions().iter().enumerate();
    let bases = serde_json::Map::from_iter(named.map(|(at, it)| (it.name.clone(), json!(bases(&runs, at)))));
    let run = |Run { job, question, answer }: Run| match answer {
        Ok((answer, caveats)) => json!({"question": question, "found": found(job, &caveats, &answer)}),
        Err(why) => json!({"question": question, "refused": why.to_string()}),
    };
    let runs = Vec::from_iter(runs.into_iter().map(run));
    Ok(json!({"job": job.to_string(), "question": question, "runs": runs, "bases": bases, "prospect": prospect})
        .to_string())
}

/// Those of a `Job`.
fn fields(job: Listed) -> serde_json::Value {
    let (is_open, version) = (matches!(job.standing, Standing::Open(_)), job.named.map(|it| it.0));
    json!({"id": job.id.to_string(), "question": job.question, "is_open": is_open, "version": version})
}

/// An answer, its caveats, and how to print it. It stays text, in which its terms keep their order and its integers every digit.
fn found(job: JobId, caveats: &Caveats, answer: &Answer) -> serde_json::Value {
    let mut found = json!(caveats);
    found["job"] = job.to_string().into();
    found["answer"] = serde_json::to_string(answer).expect("an answer's keys are text").into();
    found["printed"] = printed(caveats, answer, None);
    found
}

/// For a study it is a list, with null for each question that was refused.
fn printed(caveats: &Caveats, answer: &Answer, held_out: Option<&str>) -> serde_json::Value {
    match answer {
        Answer::Rows(rows) => json!({
            "table": printed_table(rows),
            "notes": caveats.notes(answer, held_out),
            "withheld_rows": rows.withheld_rows,
            "fractions": rows.fractions,
        }),
        Answer::Fit(_) => json!({"notes": caveats.notes(answer, held_out)}),
        Answer::Study(study) => {
            let answers = study.questions.iter().map(|it| it.answer.as_ref().ok());
            answers.map(|own| own.map(|own| printed(caveats, own, study.held_out))).collect()
        }
    }
}

fn parse(job: &str) -> PyResult<JobId> {
    hex::FromHex::from_hex(job).map(|bytes| JobId(Digest(bytes))).map_err(bad_input)
}

fn bad_input(why: impl ToString) -> PyErr {
    PyValueError::new_err(why.to_string())
}

fn bad_file(error: FileError) -> PyErr {
    bad_input(format!("{:#}", anyhow::Error::from(error)))
}

fn refused(why: impl ToString) -> PyErr {
    Refused::new_err(why.to_string())
}

/// The question that a study's file asks, and its heading.
#[pyfunction]
fn read_study(text: &str) -> PyResult<String> {
    let StudyFile { study, heading } = StudyFile::from_toml(text).map_err(bad_input)?;
    Ok(json!([study, heading]).to_string())
}

#[pymodule]
fn _native(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add("Refused", module.py().get_type::<Refused>())?;
    module.add_function(wrap_pyfunction!(read_study, module)?)?;
    module.add_class::<Session>()
}
