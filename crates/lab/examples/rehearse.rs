//! Answers questions in the simulator, and counts their traffic. Each line of input is a question as JSON, such as
//! `{"sql": "SELECT count(*) FROM trips"}`, and gets a line of output.

use std::io::stdin;
use std::path::PathBuf;

use clap::Parser;
use ledgerline_lab::rehearsal::Rehearsal;
use ledgerline_query::{Answer, Question, Refusal, Schema};
use ledgerline_trips::{Reader, cities, default_platforms, synthesize};
use serde_json::{Value, json};

#[derive(Parser)]
struct Options {
    /// Trips to read, in the synthetic cities and platforms [default: synthetic trips]
    file: Option<PathBuf>,
    /// How many synthetic trips
    #[arg(long, default_value_t = 10_000)]
    rows: u64,
    /// How many cities the charter lists
    #[arg(long, default_value_t = 32)]
    cities: usize,
    /// The committee's size
    #[arg(long, default_value_t = 4)]
    committee: usize,
    /// How many drivers a cell must have
    #[arg(long, default_value_t = 10)]
    min_drivers: usize,
    /// With any, questions that are not standard are audited
    #[arg(long, default_value_t = 0)]
    reviewers: u32,
    /// Count products, but run nothing
    // Off by default, since it runs nothing. Use it to compare two plans by their products. The time that it saves was
    // not measured. journal/keeping-rows-in-play.md has such counts.
    #[arg(long)]
    explain: bool,
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let schema = Schema::new(cities(options.cities), default_platforms())?;
    let mut pool = Rehearsal::new(&schema);
    (pool.committee, pool.min_drivers) = (options.committee, options.min_drivers);
    pool.reviewers = options.reviewers;
    match &options.file {
        Some(file) => Reader::open(file, &schema)?.try_for_each(|run| {
            let run = run?;
            anyhow::Ok(pool.contribute(&run.driver_id, &run.trips?)?)
        })?,
        None => {
            synthesize(&schema, options.rows, 1).try_for_each(|driver| pool.contribute(&driver.id, &driver.trips))?
        }
    }
    for line in stdin().lines() {
        let report = report(&pool, &serde_json::from_str(&line?)?, options.explain);
        println!("{}", report.unwrap_or_else(|refusal| json!({"refused": refusal.to_string()})));
    }
    Ok(())
}

fn report(pool: &Rehearsal, question: &Question, only_explain: bool) -> Result<Value, Refusal> {
    let job = pool.job(question)?;
    let mut report = json!({"padded_rows": pool.rows(), "cost": format!("{:?}", job.cost())});
    let estimate = pool.estimate(&job);
    report["estimate"] = json!({"products": estimate.products, "bytes": estimate.bytes, "masks": estimate.masks, "seconds": estimate.seconds});
    if only_explain {
        report["chunks"] = json!(format!("{:?}", job.limit()));
        report["plan"] = json!(job.plan().explain());
    } else {
        let outcome = pool.run(&job);
        report["bytes"] = json!({"partitions": outcome.partition_bytes, "home": outcome.home_bytes});
        report["steps"] = json!({"partitions": outcome.partition_steps, "home": outcome.home_steps});
        report["products"] = json!(outcome.products);
        report["rounds"] = json!(outcome.progress.len() + 1);
        match outcome.answer {
            Ok(answer) => {
                if let Answer::Rows(table) = &answer {
                    let printed = table.rows.iter().map(|row| Vec::from_iter(row.iter().map(|it| it.printed())));
                    report["printed"] = json!(Vec::from_iter(printed));
                }
                report["answer"] = json!(answer);
            }
            Err(refusal) => report = json!({"refused": refusal.to_string(), "ran": true}),
        }
    }
    Ok(report)
}
